//! Temporary files beside the log.

use crate::fixture::*;

#[test]
fn a_scratch_file_returns_its_parts_and_a_start_removes_it() {
    for fixture in Fixture::on_each_medium(None) {
        let parts = [vec![1; 100], vec![2; 4096], vec![3; 3 << 20], vec![4; 4097]];
        let store = fixture.open_intact();
        let mut file = store.create_scratch_file(4 << 20).unwrap().unwrap();
        parts
            .iter()
            .for_each(|part| file.append_part(part).unwrap());
        maintain_at(&store, 1);
        assert!(file.read_parts().unwrap() == parts);
        drop(store);
        let has_file = || (fixture.open_disk().list_files().unwrap()).contains(&"scratch-0".into());
        assert!(has_file());
        drop(fixture.open_intact());
        assert!(!has_file());
    }
}

#[test]
fn scratch_files_leave_half_of_the_writable_bytes() {
    let (fixture, disk) = Fixture::in_memory(None);
    disk.set_capacity(Some(1 << 20));
    let store = fixture.open_intact();
    let create_files =
        || Vec::from_iter((0..9).map_while(|_| store.create_scratch_file(100 << 10).unwrap()));
    assert_eq!(create_files().len(), 4);
    assert_eq!(create_files().len(), 0);
    maintain_at(&store, 1);
    assert_eq!(create_files().len(), 4);
}
