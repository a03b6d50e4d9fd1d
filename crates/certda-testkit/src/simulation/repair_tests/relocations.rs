//! Relocation on validators whose repair has mixed old and new records.

use super::*;
use crate::simulation::disk_check::find_absent_fragment;
use certda_store::Disk;

const MIXED_SEGMENT: &str = "segment-0000000001.log";

async fn post_large_blobs(writer: &Writer, seeds: std::ops::Range<u8>) {
    for seed in seeds {
        writer.post_blob(vec![seed; 4000].into()).await.unwrap();
    }
    writer.flush().await;
}

#[tokio::test(start_paused = true)]
async fn a_relocation_keeps_the_live_fragments_without_repair() {
    for is_disk_full in [false, true] {
        let world = start_custom_network(4, &[], RETENTION).await;
        let (_process, writer) = create_writer(&world);
        let disk = world.cluster.lock().get_node(TARGET).disk.clone();
        post_large_blobs(&writer, 0..40).await;
        sleep(Duration::from_secs(250)).await;
        replace_disk(&world, TARGET).await;
        post_large_blobs(&writer, 40..42).await;
        // The segment closes after 50 s, and its first 40 blobs are deletable 38 s after they expire.
        sleep(Duration::from_secs(60)).await;
        if is_disk_full {
            let space = disk.get_space().unwrap();
            disk.set_capacity(Some(space.total_bytes - space.free_bytes + 24_000));
        }
        sleep(Duration::from_secs(2)).await;
        let status = get_status(&world).unwrap();
        assert_eq!(status.accepts_writes, !is_disk_full);
        assert!(disk.get_file_content(MIXED_SEGMENT).is_some());
        sleep(Duration::from_secs(60)).await;
        assert!(disk.get_file_content(MIXED_SEGMENT).is_none());
        assert_eq!(find_absent_fragment(&world, TARGET), Ok(None));
        let later_status = get_status(&world).unwrap();
        assert!(later_status.accepts_writes);
        assert_eq!(
            later_status.repaired_fragment_count,
            status.repaired_fragment_count
        );
        finish_test(&world);
    }
}
