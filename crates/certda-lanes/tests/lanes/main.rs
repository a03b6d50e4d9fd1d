//! Tests of all backends. Those of the lanes are reported as ignored on a CPU without them.

mod crafted;
mod differential;
mod edwards;
mod inputs;
mod key_secrecy;

use certda_lanes::{BLST_BACKEND, Backend, DISABLE_AVX2_VARIABLE, DISABLE_IFMA_VARIABLE};
use libtest_mimic::{Arguments, Trial};

type BackendTest = (&'static str, fn(&'static dyn Backend));

macro_rules! list_tests {
    ($($module:ident::$name:ident,)*) => { &[$((stringify!($name), $module::$name)),*] };
}

const COMMON_TESTS: &[BackendTest] = list_tests![
    differential::signatures_equal_those_of_blst,
    differential::exceptional_keys_sign_as_in_blst,
    differential::exceptional_inputs_map_as_in_blst,
    differential::subgroup_checks_equal_those_of_blst,
    differential::decompression_equals_that_of_blst,
    differential::weighted_sums_equal_those_of_blst,
    differential::checked_sums_refuse_points_outside_the_subgroup,
    differential::subset_sums_equal_those_of_blst,
    differential::pairings_equal_those_of_blst,
    differential::pairings_with_normalized_lines_equal_those_of_blst,
    crafted::crafted_hints_change_no_signature_in_any_lane,
    crafted::every_bit_of_a_weight_takes_part_in_the_subgroup_check,
    key_secrecy::signing_leaves_nothing_on_the_stack_that_depends_on_the_key,
];
const LANE_TESTS: &[BackendTest] = list_tests![
    self::lanes_pass_the_self_test_and_are_selected_unless_disabled,
    edwards::commitments_equal_those_of_dalek,
    edwards::only_canonical_encodings_of_points_have_tables,
];
/// These take minutes: run them with `cargo test --release -p certda-lanes -- --ignored`.
const LONG_TESTS: &[BackendTest] = list_tests![
    differential::millions_of_signatures_equal_those_of_blst,
    differential::many_pairings_equal_those_of_blst,
    edwards::millions_of_commitments_equal_those_of_dalek,
    key_secrecy::signing_time_does_not_depend_on_the_key,
];

fn lanes_pass_the_self_test_and_are_selected_unless_disabled(_: &dyn Backend) {
    let is_enabled = |variable| std::env::var(variable).as_deref() != Ok("1");
    let expected = (certda_lanes::detect_ifma_backend())
        .filter(|_| is_enabled(DISABLE_IFMA_VARIABLE))
        .or(certda_lanes::detect_avx2_backend().filter(|_| is_enabled(DISABLE_AVX2_VARIABLE)));
    let expected_name = expected.unwrap_or(BLST_BACKEND).get_name();
    assert_eq!(certda_lanes::get_backend().get_name(), expected_name);
    let has_reason = certda_lanes::get_fallback_reason().is_some();
    assert_eq!(has_reason, expected_name != "AVX-512 IFMA");
}

fn main() {
    let ifma = certda_lanes::detect_ifma_backend();
    let avx2 = certda_lanes::detect_avx2_backend();
    let suites = [
        ("blst", Some(BLST_BACKEND), COMMON_TESTS, false),
        ("ifma", ifma, COMMON_TESTS, false),
        ("ifma", ifma, LANE_TESTS, false),
        ("ifma", ifma, LONG_TESTS, true),
        ("avx2", avx2, COMMON_TESTS, false),
        ("avx2", avx2, LANE_TESTS, false),
        ("avx2", avx2, LONG_TESTS, true),
    ];
    let mut trials = Vec::new();
    for (backend_name, backend, tests, is_long) in suites {
        trials.extend(tests.iter().map(|&(name, run_test)| {
            let trial = Trial::test(format!("{backend_name}::{name}"), move || {
                run_test(backend.ok_or("the CPU lacks the backend's instructions")?);
                Ok(())
            });
            trial.with_ignored_flag(is_long || backend.is_none())
        }));
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}
