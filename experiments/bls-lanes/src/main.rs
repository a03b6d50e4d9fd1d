//! Prints thread CPU time in microseconds for each item. Every case runs once in each round, so
//! that all see the same noise. An argument selects the cases whose name contains it.

mod signers;

use blst::min_sig::{SecretKey, Signature};
use certda_lanes::{BLST_BACKEND, Backend, Lines, detect_avx2_backend, detect_ifma_backend};
use rustix::time::{ClockId, clock_gettime};
use std::hint::black_box;

const DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const BATCH_LENGTHS: [usize; 11] = [1, 2, 3, 4, 5, 6, 7, 8, 16, 64, 256];
const ROUND_COUNT: usize = 31;
const MIN_ITEMS_PER_ROUND: usize = 16;

/// A name, and a function that processes a batch of the given length.
type Case<'a> = (String, Box<dyn Fn(usize) + 'a>);

fn create_case<'a, T>(name: String, run_batch: impl Fn(usize) -> T + 'a) -> Case<'a> {
    (name, Box::new(move |n| drop(black_box(run_batch(n)))))
}

fn get_cpu_time_us() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn print_times(cases: &[Case]) {
    let mut samples = vec![BATCH_LENGTHS.map(|_| Vec::new()); cases.len()];
    for _ in 0..ROUND_COUNT {
        for ((_, run_batch), samples) in cases.iter().zip(&mut samples) {
            for (length, samples) in BATCH_LENGTHS.into_iter().zip(samples) {
                let (batch_count, start) =
                    (MIN_ITEMS_PER_ROUND.div_ceil(length), get_cpu_time_us());
                (0..batch_count).for_each(|_| run_batch(length));
                samples.push((get_cpu_time_us() - start) / (batch_count * length) as f64);
            }
        }
    }
    for (title, rank) in [("minimum", 0), ("median", ROUND_COUNT / 2)] {
        let lengths = BATCH_LENGTHS.map(|length| format!("{length:7}"));
        println!("\n{title:36}{}", lengths.concat());
        for ((name, _), samples) in cases.iter().zip(&mut samples) {
            let cells = samples.each_mut().map(|samples| {
                samples.sort_by(f64::total_cmp);
                format!("{:7.1}", samples[rank])
            });
            println!("{name:36}{}", cells.concat());
        }
    }
}

fn main() {
    let lanes = detect_ifma_backend().expect("the CPU lacks AVX-512 IFMA");
    let key = &SecretKey::key_gen(&[7; 32], &[]).expect("the seed has 32 bytes");
    let buffers: Vec<_> = (0..=u8::MAX).map(|byte| [byte; 120]).collect();
    let messages = &Vec::from_iter(buffers.iter().map(|buffer| buffer.as_slice()));
    let unhinted = &Vec::from_iter(messages.iter().map(|message| (*message, None)));
    let compute_hint = |message: &[u8]| certda_lanes::compute_root_hint(message, DOMAIN);
    let hinted = &Vec::from_iter(messages.iter().map(|m| (*m, Some(compute_hint(m)))));
    let points = &signers::sign_singly(messages, DOMAIN, key);
    let sign_in_blst = |n| signers::sign_with_key_in_blst(lanes, &messages[..n], DOMAIN, key);
    assert_eq!(&sign_in_blst(messages.len()), points);
    let encodings = &Vec::from_iter(points.iter().map(|p| Signature::from(*p).compress()));
    let weights = (1_u128..).map(|n| n.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835));
    let terms = &Vec::from_iter(weights.zip(points.iter().copied()));

    let public_key = &key.sk_to_pk().into();
    let lines = Lines::new(public_key);
    let factors = &Vec::from_iter(points.iter().map(|point| (*point, &lines)));

    let mut cases = vec![
        create_case("lines of a key, blst".into(), |n| {
            Vec::from_iter((0..n).map(|_| Lines::new(public_key)))
        }),
        create_case("sign, singly in blst".into(), |n| {
            signers::sign_singly(&messages[..n], DOMAIN, key)
        }),
        create_case("signing hint, blst".into(), |n| {
            Vec::from_iter(messages[..n].iter().copied().map(compute_hint))
        }),
        create_case("sign, key inside blst".into(), sign_in_blst),
    ];
    let avx2 = detect_avx2_backend().expect("the CPU lacks AVX2");
    let backends: [(_, &dyn Backend); 3] =
        [("blst", BLST_BACKEND), ("avx2", avx2), ("lanes", lanes)];
    for (name, backend) in backends {
        cases.extend([
            create_case(format!("product of pairings, {name}"), move |n| {
                backend.multiply_pairings(&factors[..n])
            }),
            create_case(format!("sign, {name}"), move |n| {
                backend.sign_messages(&unhinted[..n], DOMAIN, key)
            }),
            create_case(format!("sign with hints, {name}"), move |n| {
                backend.sign_messages(&hinted[..n], DOMAIN, key)
            }),
            create_case(format!("hash, {name}"), move |n| {
                backend.hash_messages(&messages[..n], DOMAIN)
            }),
            create_case(format!("decompress, {name}"), move |n| {
                backend.decompress_points(&encodings[..n])
            }),
            create_case(format!("subgroup check, {name}"), move |n| {
                backend.check_subgroup(&points[..n])
            }),
            create_case(format!("one weighted sum, {name}"), move |n| {
                backend.sum_weighted(&[&terms[..n]])
            }),
            create_case(format!("weighted sum and subgroup, {name}"), move |n| {
                backend.sum_and_check_subgroup(&terms[..n])
            }),
            create_case(format!("weighted points, {name}"), move |n| {
                backend.sum_weighted(&Vec::from_iter(terms[..n].chunks(1)))
            }),
        ]);
    }
    let filter = std::env::args().nth(1).unwrap_or_default();
    cases.retain(|case| case.0.contains(&filter));
    cases.sort_by(|left, right| left.0.cmp(&right.0));
    print_times(&cases);
}
