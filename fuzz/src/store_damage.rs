//! Damaged segments and marks, with their checksums left as they were: the store returns nothing
//! that it was not given, and a flipped byte never loses a lock silently (S10).

use crate::disk_fixture::{exercise_store, list_records, open_store, read_files, reset_disk};
use crate::edit::{create_edit_seeds, parse_edits};
use crate::fixture::FIXTURE;
use certda_core::AppState;

pub fn check_input(input: &[u8]) {
    let disk = reset_disk();
    let (edits, mut files) = (parse_edits(input), read_files(&disk));
    for edit in &edits {
        let (name, bytes) = edit.select_file(&mut files);
        edit.apply_to(bytes);
        disk.set_file_content(name, bytes.clone());
    }
    let opened = open_store(&disk).unwrap();
    assert!(!edits.is_empty() || opened.lock_loss.is_none());
    if opened.lock_loss.is_none() && edits.iter().all(|edit| edit.is_bit_flip()) {
        let mut expected = AppState::default();
        (list_records().iter()).for_each(|record| expected.apply_record(record));
        let actual = &opened.apps[&FIXTURE.grant.app_id];
        if !edits.is_empty() {
            // Their records are not locks, so damage may drop them without a lock loss.
            (expected.fence, expected.unresolved) = (actual.fence, actual.unresolved.clone());
        }
        assert_eq!(*actual, expected);
    }
    exercise_store(&disk, opened.store, true);
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    create_edit_seeds(read_files(&reset_disk()).len())
}
