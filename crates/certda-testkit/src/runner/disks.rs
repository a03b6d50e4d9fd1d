//! Faults of a validator's data directory.

use crate::trace::FaultAction;
use anyhow::{Context, Result, ensure};
use certda::localnet::ValidatorLayout;
use certda_net::get_system_environment;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use tokio::process::Command;
use tokio::task::spawn_blocking;

const SMALL_DISK_BYTES: u64 = 64 << 20;
const FILLER_FILE: &str = "filler";
const FLIPPED_BIT_COUNT: usize = 8;
/// Bits flip within this prefix of the first segment.
const CORRUPTED_PREFIX_BYTES: u64 = 4 << 20;

pub(super) async fn change_disk(action: FaultAction, layout: &ValidatorLayout) -> Result<()> {
    let (data, snapshot) = (layout.data_directory(), layout.directory().join("snapshot"));
    let context = format!("cannot apply {action:?} to {}", data.display());
    match action {
        FaultAction::Snapshot => replace_directory(&data, &snapshot).await,
        FaultAction::Restore => replace_directory(&snapshot, &data).await,
        FaultAction::Corrupt => spawn_blocking(move || flip_bits(&data)).await?,
        FaultAction::FillDisk => spawn_blocking(move || fill_disk(&data)).await?,
        FaultAction::FreeDisk => Ok(std::fs::remove_file(data.join(FILLER_FILE))?),
        _ => Ok(()),
    }
    .context(context)
}

/// Copies as an operator would, with times and modes preserved.
pub(super) async fn replace_directory(source: &Path, target: &Path) -> Result<()> {
    if target.exists() {
        std::fs::remove_dir_all(target)?;
    }
    run_program(Command::new("cp").arg("-a").args([source, target])).await
}

pub(super) async fn mount_small_disk(layout: &ValidatorLayout) -> Result<()> {
    let (directory, size) = (layout.data_directory(), format!("size={SMALL_DISK_BYTES}"));
    run_program(
        Command::new("mount")
            .args(["-t", "tmpfs", "-o", &size, "tmpfs"])
            .arg(&directory),
    )
    .await
    .with_context(|| {
        format!(
            "cannot mount a tmpfs on {}, which fill_disk needs",
            directory.display()
        )
    })
}

pub(super) async fn unmount_disk(directory: &Path) -> Result<()> {
    run_program(Command::new("umount").arg("--lazy").arg(directory)).await
}

async fn run_program(command: &mut Command) -> Result<()> {
    let output = command.kill_on_drop(true).output().await?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{:?} failed: {}",
        command.as_std(),
        message.trim()
    );
    Ok(())
}

fn fill_disk(directory: &Path) -> Result<()> {
    let mut filler = File::options()
        .create(true)
        .append(true)
        .open(directory.join(FILLER_FILE))?;
    match io::copy(&mut io::repeat(1).take(SMALL_DISK_BYTES), &mut filler) {
        Err(error) if error.kind() != ErrorKind::StorageFull => Err(error.into()),
        _ => Ok(()),
    }
}

fn flip_bits(directory: &Path) -> Result<()> {
    let paths = std::fs::read_dir(directory)?
        .map(|entry| Ok(entry?.path()))
        .collect::<io::Result<Vec<_>>>()?;
    let segment_path = paths
        .into_iter()
        .filter(|path| path.extension() == Some("log".as_ref()))
        .min();
    let file = File::options()
        .read(true)
        .write(true)
        .open(segment_path.context("there is no segment")?)?;
    let mut bytes = Vec::new();
    (&file)
        .take(CORRUPTED_PREFIX_BYTES)
        .read_to_end(&mut bytes)?;
    // Zeros are padding or preallocated space, and the validator may still rewrite the end.
    let mut offsets: Vec<_> = (0..bytes.len())
        .filter(|offset| bytes[*offset] != 0)
        .collect();
    offsets.truncate(offsets.len() / 2);
    ensure!(!offsets.is_empty(), "the segment is empty");
    let mut random = fastrand::Rng::with_seed(get_system_environment().now().0);
    for offset in random.choose_multiple(offsets, FLIPPED_BIT_COUNT) {
        file.write_all_at(&[bytes[offset] ^ (1 << random.u8(0..8))], offset as u64)?;
    }
    Ok(file.sync_data()?)
}
