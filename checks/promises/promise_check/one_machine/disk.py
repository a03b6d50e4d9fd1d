"""A validator's disk: ext4 on a loop device, so it can lose power, hang, fail and roll back."""

import errno
import fcntl
import os
import random
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from .topology import run_command

# The journal, the inodes, and the blocks that ext4 keeps for itself.
OVERHEAD_MIB = 33
FORMAT_OPTIONS = ("-q", "-m0", "-b4096", "-N4096", "-Jsize=16", "-O^resize_inode")
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
BIT_FLIP_COUNT = 40
# A checkpoint has then saved the segment's locks, so that the damage is no lock loss.
MIN_DAMAGED_SEGMENT_AGE_SECONDS = 25


class Disk:
    def __init__(self, mount_point: Path, image_directory: Path) -> None:
        self.mount_point = mount_point
        self._image_file = image_directory / "disk.img"
        self._snapshot_file = image_directory / "snapshot.img"
        self._filler_file = mount_point / "filler"

    def create_file_system(self, size_mib: int) -> None:
        self.mount_point.mkdir()
        run_command("truncate", f"--size={size_mib + OVERHEAD_MIB}M", self._image_file)
        run_command("mkfs.ext4", *FORMAT_OPTIONS, self._image_file)
        self._mount_image()

    def _mount_image(self) -> None:
        run_command("mount", "--no-mtab", "-o", "loop,discard", self._image_file, self.mount_point)
        command: list[str | Path] = ["findmnt", "--noheadings", "--output=SOURCE", self.mount_point]
        device = subprocess.check_output(command, text=True).strip()
        # An image on a tmpfs may not support this, and has no second page cache to avoid.
        subprocess.run(["losetup", "--direct-io=on", device], capture_output=True, check=False)

    def fail_file_system(self) -> None:
        """Drops the unsynced writes. All I/O then fails with EIO, until `remount_image`."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)

    def _unmount_image(self) -> None:
        """The sampler of the usage, or a process between fork and exec, may hold the mount."""
        for _ in range(50):
            if not subprocess.run(["umount", "--no-mtab", self.mount_point]).returncode:
                return
            time.sleep(0.1)
        raise RuntimeError(f"{self.mount_point} stays busy")

    def remount_image(self) -> None:
        self._unmount_image()
        self._mount_image()

    @contextmanager
    def freeze_file_system(self) -> Iterator[None]:
        """Every write blocks. `restore_snapshot` later returns to this state."""
        run_command("fsfreeze", "--freeze", self.mount_point)
        try:
            with subprocess.Popen(["cp", "--sparse=always", self._image_file, self._snapshot_file]):
                yield
        finally:
            run_command("fsfreeze", "--unfreeze", self.mount_point)

    def thaw_file_system(self) -> None:
        """A process that waits for a frozen file system would survive SIGKILL."""
        subprocess.run(["fsfreeze", "--unfreeze", self.mount_point], capture_output=True)

    def restore_snapshot(self) -> None:
        """Inodes and birth times stay, so the validator cannot detect this."""
        self._unmount_image()
        self._snapshot_file.replace(self._image_file)
        self._mount_image()

    def flip_bits(self) -> None:
        """Changes random bytes of the closed segments that are not zero, so are no padding."""
        latest_time = time.time() - MIN_DAMAGED_SEGMENT_AGE_SECONDS
        segments = sorted(self.mount_point.glob("data/segment-*.log"))[:-1]
        paths = []
        for path in segments:
            with suppress(FileNotFoundError):
                paths += [path] * (path.stat().st_mtime < latest_time)
        if not paths:
            raise RuntimeError(
                f"{self.mount_point} has no closed segment from before {latest_time}"
            )
        flip_count = 0
        while flip_count < BIT_FLIP_COUNT:
            with suppress(FileNotFoundError), random.choice(paths).open("r+b") as segment:
                offset = random.randrange(os.fstat(segment.fileno()).st_size)
                if value := os.pread(segment.fileno(), 1, offset)[0]:
                    os.pwrite(segment.fileno(), bytes([value ^ 1 << random.randrange(8)]), offset)
                    flip_count += 1

    def fill_space(self) -> None:
        with self._filler_file.open("wb", buffering=0) as filler:
            size = 0
            for step in 2**26, 2**20, 2**12:
                try:
                    while True:
                        os.posix_fallocate(filler.fileno(), size, step)
                        size += step
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
            os.fsync(filler.fileno())

    def free_space(self) -> None:
        self._filler_file.unlink()
