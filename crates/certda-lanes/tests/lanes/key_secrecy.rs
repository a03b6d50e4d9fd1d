//! What signing reveals about the key through its time and its stack.

use crate::inputs::{DOMAIN, generate_key, parse_key};
use blst::min_sig::SecretKey;
use certda_lanes::{Backend, HintedMessage, compute_root_hint};
use fastrand::Rng;
use std::hint::black_box;
use std::time::Instant;

/// One batch length for each layout.
const BATCH_LENGTHS: [usize; 2] = [1, 8];
const INSPECTED_STACK_WORDS: usize = 64 << 10;
const SAMPLE_COUNT: usize = 200_000;
/// The threshold that dudect uses for a probable leak.
const MAX_T_STATISTIC: f64 = 4.5;

/// With hints, so that even a single message is signed in the lanes.
fn create_messages(length: usize) -> Vec<HintedMessage<'static>> {
    vec![(b"message", Some(compute_root_hint(b"message", DOMAIN))); length]
}

/// Copies the unused stack below the caller's frame into `copy`, then zeroes it.
#[inline(never)]
fn take_unused_stack(copy: &mut [u64]) {
    let mut frame = std::mem::MaybeUninit::<[u64; INSPECTED_STACK_WORDS]>::uninit();
    // After the barrier, the compiler must assume that the frame is initialized.
    let words = black_box(frame.as_mut_ptr()).cast::<u64>();
    for (index, word) in copy[..INSPECTED_STACK_WORDS].iter_mut().enumerate() {
        // SAFETY: `index` is within `frame`.
        unsafe {
            *word = words.add(index).read_volatile();
            words.add(index).write_volatile(0);
        }
    }
}

pub fn signing_leaves_nothing_on_the_stack_that_depends_on_the_key(backend: &dyn Backend) {
    let random = &mut Rng::with_seed(5);
    let keys = [generate_key(random), generate_key(random)];
    // A writer that omits its hint may select other code.
    let unhinted = BATCH_LENGTHS.map(|length| vec![(&b"message"[..], None); length]);
    for messages in BATCH_LENGTHS
        .map(create_messages)
        .into_iter()
        .chain(unhinted)
    {
        let (length, is_hinted) = (messages.len(), messages[0].1.is_some());
        // Both keys sign from one address, since half of an address looks like a secret.
        let mut key = Box::new(keys[0].clone());
        let stacks = [0, 1, 1, 0].map(|key_index| {
            *key = keys[key_index].clone();
            let mut stack = vec![0; INSPECTED_STACK_WORDS];
            take_unused_stack(&mut stack);
            black_box(backend.sign_messages(&messages, DOMAIN, &key));
            take_unused_stack(&mut stack);
            stack
        });
        // Lengths and addresses may differ too. Limbs and digits are seldom in their ranges.
        let is_secret = |word: u64| word >> 20 != 0 && !(1 << 32..1 << 47).contains(&word);
        let differences: Vec<_> = (0..INSPECTED_STACK_WORDS)
            .filter(|index| stacks[0][*index] != stacks[1][*index])
            // Half of a heap address can look like a secret, but does not follow the key.
            .filter(|index| stacks[0][*index] == stacks[3][*index])
            .filter(|index| stacks[1][*index] == stacks[2][*index])
            .filter(|index| stacks.iter().any(|stack| is_secret(stack[*index])))
            .map(|index| format!("{index}: {:x} and {:x}", stacks[0][index], stacks[1][index]))
            .collect();
        assert_eq!(
            differences, [""; 0],
            "batch of {length}, hinted: {is_hinted}"
        );
    }
}

/// Welch's t statistic of two classes of durations.
fn compute_t_statistic(samples: &[(f64, bool)]) -> f64 {
    let [first, second] = [false, true].map(|class| {
        let durations = || (samples.iter().filter(|sample| sample.1 == class)).map(|s| s.0);
        let count = durations().count() as f64;
        let mean = durations().sum::<f64>() / count;
        let variance = durations().map(|x| (x - mean).powi(2)).sum::<f64>() / count;
        (mean, variance / count)
    });
    (first.0 - second.0) / (first.1 + second.1).sqrt()
}

/// Times `operation` with the key 1, whose digits are nearly all zero, against random keys. Returns
/// the largest statistic over several cutoffs for slow samples, which are mostly preemptions.
fn measure_t_statistic(operation: impl Fn(&SecretKey)) -> f64 {
    let random = &mut Rng::with_seed(6);
    let inputs: Vec<_> = (0..SAMPLE_COUNT)
        .map(|_| match random.bool() {
            true => (parse_key("1"), true),
            false => (generate_key(random), false),
        })
        .collect();
    let mut samples: Vec<_> = (inputs.iter())
        .map(|(key, class)| {
            let started_at = Instant::now();
            operation(black_box(key));
            (started_at.elapsed().as_secs_f64(), *class)
        })
        .collect();
    samples.sort_by(|left, right| left.0.total_cmp(&right.0));
    let statistics = [10, 50, 90].map(|percent| &samples[..SAMPLE_COUNT * percent / 100]);
    (statistics.map(compute_t_statistic).into_iter()).fold(0.0, |max, t| t.abs().max(max))
}

pub fn signing_time_does_not_depend_on_the_key(backend: &dyn Backend) {
    for length in BATCH_LENGTHS {
        let messages = create_messages(length);
        let sign_batch = |key: &_| drop(black_box(backend.sign_messages(&messages, DOMAIN, key)));
        let statistic = measure_t_statistic(sign_batch);
        // The control shows that this machine's noise does not hide a leak of about a microsecond.
        let control = measure_t_statistic(|key| {
            sign_batch(key);
            let bit_count: u32 = key.to_bytes().iter().map(|byte| byte.count_ones()).sum();
            (0..20 * bit_count).for_each(|index| _ = black_box(index));
        });
        println!("batch of {length}: t = {statistic:.2}, with a deliberate leak {control:.2}");
        assert!(statistic < MAX_T_STATISTIC && control > MAX_T_STATISTIC);
    }
}
