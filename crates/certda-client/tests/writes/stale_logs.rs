//! Logs that lack a signed header, which only an unreachable validator holds.

use crate::IS_SINGLE_ROUND_TRIP;
use crate::cluster::*;
use crate::validator::Fault;
use certda_client::*;
use futures::future::join;
use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;
use tokio::time::{sleep, timeout};

/// Posts other bytes, while the holder of the lost header at `sequence` is unreachable. That header
/// is finished first if it has an intent, and replaced otherwise.
async fn post_rival_block(cluster: &Cluster, writer: Writer, sequence: u64) {
    cluster.set_fault(0..1, Fault::Unreachable);
    let expected = sequence + u64::from(!IS_SINGLE_ROUND_TRIP);
    assert_eq!(get_header(post_block(&writer, 99).await).sequence, expected);
}

async fn open_directory(cluster: &Arc<Cluster>, path: &Path) -> Writer {
    let writer = Writer::open(cluster.create_client(), path).await;
    writer.unwrap().with_single_round_trip(IS_SINGLE_ROUND_TRIP)
}

/// Applies `damage` to the latest record, and returns that record's offset.
pub fn damage_latest_record(log: &mut MemoryLog, damage: impl Fn(&mut [u8])) -> u64 {
    let mut records = Vec::new();
    for slot in [LogSlot::First, LogSlot::Second] {
        for offset in (0..8).map(|page_index| page_index * 4096) {
            let bytes = log.read_slot(slot, offset, usize::MAX).unwrap();
            if let Some(record) = LogRecord::decode_slot(bytes.clone().into()).unwrap() {
                records.push((record.generation, slot, offset, bytes));
            }
        }
    }
    let (_, slot, offset, mut bytes) = records.into_iter().max_by_key(|record| record.0).unwrap();
    damage(&mut bytes);
    log.write_slot(slot, offset, &[&bytes]).unwrap();
    offset
}

/// Kills a writer whose headers, each in a record of its own, have reached only validator 0.
async fn crash_with_records(cluster: &Arc<Cluster>, record_count: u8) -> MemoryLog {
    let log = MemoryLog::default();
    let writer = start_writer_with_one_state(cluster, &log).await;
    cluster.set_fault(1..7, Fault::DropsStates);
    let post_successors = async {
        for block_number in 2..=record_count {
            sleep(ROUND_TRIP).await;
            let post = post_block(&writer, block_number);
            timeout(ROUND_TRIP, post).await.unwrap_err();
        }
    };
    let posts = join(post_block(&writer, 1), post_successors);
    timeout(10 * ROUND_TRIP, posts).await.unwrap_err();
    cluster.kill_writers();
    cluster.clear_faults();
    assert_eq!(
        cluster.list_signed_headers().len(),
        usize::from(record_count) + 1
    );
    log
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_in_the_latest_record_causes_no_equivocation() {
    for (record_count, is_appended, byte_index) in
        [(1, false, 0), (1, false, 2000), (3, true, 2000)]
    {
        let cluster = Cluster::new();
        let mut log = crash_with_records(&cluster, record_count).await;
        let offset = damage_latest_record(&mut log, |bytes| bytes[byte_index] ^= 1);
        assert_eq!(offset > 0, is_appended);
        post_rival_block(&cluster, cluster.open_writer(&log), record_count.into()).await;
        cluster.assert_no_fork_attempt();
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_or_incomplete_app_directory_causes_no_equivocation() {
    let replace_file = |backup: &Path, path: &Path| fs::rename(backup, path).unwrap();
    let overwrite_file = |backup: &Path, path: &Path| {
        fs::copy(backup, path).unwrap();
        File::open(path).unwrap().set_modified(UNIX_EPOCH).unwrap();
    };
    let remove_changed_file = |backup: &Path, path: &Path| {
        if fs::read(backup).unwrap() != fs::read(path).unwrap() {
            fs::remove_file(path).unwrap();
        }
    };
    for change_file in [replace_file, overwrite_file, remove_changed_file] {
        let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
        cluster.write_app_directory(directory.path());
        let open_writer = || open_directory(&cluster, directory.path());
        let writer = open_writer().await;
        post_block(&writer, 0).await.unwrap();
        writer.flush().await;
        let paths = LOG_FILES
            .map(|name| [&format!("{name}.backup"), name].map(|name| directory.path().join(name)));
        for [backup, path] in &paths {
            fs::copy(path, backup).unwrap();
        }
        crash_during_posts(&cluster, writer, 1..2, 0..1).await;
        for [backup, path] in &paths {
            change_file(backup, path);
        }
        post_rival_block(&cluster, open_writer().await, 1).await;
        cluster.assert_no_fork_attempt();
    }
}

#[tokio::test(start_paused = true)]
async fn a_renamed_app_directory_keeps_its_log_and_needs_no_denials() {
    let (cluster, root) = (Cluster::new(), tempfile::tempdir().unwrap());
    let get_path = |index: u8| root.path().join(index.to_string());
    cluster.write_app_directory(&get_path(0));
    for index in 0..3 {
        let (old_path, new_path) = (get_path(index), get_path(index + 1));
        let writer = Writer::open(cluster.create_client(), &old_path)
            .await
            .unwrap();
        fs::rename(&old_path, new_path).unwrap();
        fs::create_dir(&old_path).unwrap();
        let post = writer.post_block(create_block(index), ROOT, Some(index.into()));
        post.await.unwrap();
        assert_eq!(fs::read_dir(old_path).unwrap().count(), 0);
    }
    let proposals = cluster.get_validator(0).list_state_proposals();
    assert!(proposals.iter().all(|sent| sent.denials.is_none()));
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_lost_during_the_first_state_causes_no_equivocation() {
    let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
    cluster.write_app_directory(directory.path());
    let open_writer = || open_directory(&cluster, directory.path());
    let writer = open_writer().await;
    writer.synchronize().await.unwrap();
    crash_during_posts(&cluster, writer, 0..1, 0..1).await;
    assert_eq!(
        cluster.get_validator(0).list_state_proposals()[0].denials,
        None
    );
    for name in LOG_FILES {
        fs::remove_file(directory.path().join(name)).unwrap();
    }
    post_rival_block(&cluster, open_writer().await, 0).await;
    assert_eq!(cluster.list_signed_headers().len(), 2);
    cluster.assert_no_fork_attempt();
}

/// Without intents, the writer has no sign of this loss. So each test crate has its own assertion.
pub async fn post_after_snapshot_rollback() -> Arc<Cluster> {
    let (cluster, log) = (Cluster::new(), MemoryLog::default());
    let writer = start_writer_with_one_state(&cluster, &log).await;
    let snapshot = log.create_copy();
    crash_during_posts(&cluster, writer, 1..2, 0..1).await;
    post_rival_block(&cluster, cluster.open_writer(&snapshot), 1).await;
    cluster
}

/// Like [`post_after_snapshot_rollback`], for an appended record.
pub async fn post_after_loss_of_record_magic() -> Arc<Cluster> {
    let cluster = Cluster::new();
    let mut log = crash_with_records(&cluster, 3).await;
    assert_ne!(
        damage_latest_record(&mut log, |bytes| bytes[..512].fill(0)),
        0
    );
    post_rival_block(&cluster, cluster.open_writer(&log), 3).await;
    cluster
}
