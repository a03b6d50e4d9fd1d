//! One module for each fuzz target: `check_input` panics on a fault, and `create_seeds` returns
//! valid inputs to start from.

mod disk_fixture;
mod edit;
mod fixture;

pub mod artifacts;
pub mod audit_export;
pub mod fragments;
pub mod frames;
pub mod gateway_parsers;
pub mod index_files;
pub mod network_file;
pub mod range_proofs;
pub mod requests;
pub mod responses;
pub mod store_damage;
pub mod store_index;
pub mod store_records;
pub mod text_files;
pub mod trace;
pub mod write_ahead_log;

use std::{env, fs, path::Path};

/// Names the corpus directory, into which a target writes its seeds before libFuzzer reads it.
const SEED_DIRECTORY_VARIABLE: &str = "CERTDA_FUZZ_SEED_DIRECTORY";

pub fn write_seeds(create_seeds: fn() -> Vec<Vec<u8>>) {
    let Some(directory) = env::var_os(SEED_DIRECTORY_VARIABLE) else {
        return;
    };
    for (index, seed) in create_seeds().iter().enumerate() {
        fs::write(Path::new(&directory).join(format!("seed-{index}")), seed).unwrap();
    }
}

#[macro_export]
macro_rules! define_target {
    ($module:ident) => {
        libfuzzer_sys::fuzz_target!(
            init: $crate::write_seeds($crate::$module::create_seeds),
            |input: &[u8]| $crate::$module::check_input(input)
        );
    };
}
