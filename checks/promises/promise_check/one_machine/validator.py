"""One validator's process and its files."""

import shutil
import signal
import subprocess
from pathlib import Path

from ..records import get_time_ms
from .disk import Disk
from .topology import VALIDATOR_PORT, Topology, mount_tmpfs, run_command

RETIREMENT_TIMEOUT_SECONDS = 30
CONFIGURATION = """\
network = "../../net/network.toml"
key = "../../net/validators/{index}/validator.key"
data_directory = "disk/data"
listen = "0.0.0.0:{port}"
metrics_listen = "127.0.0.1:9100"
worker_threads = 2
"""


class Validator:
    def __init__(
        self, topology: Topology, index: int, run_directory: Path, certda: str, testkit: str
    ) -> None:
        self._topology = topology
        self.index = index
        self.behavior = ""
        self.launch_ms = 0
        # The latest launch on an empty, restored or rolled-back disk.
        self.disk_loss_ms = 0
        self._certda, self._testkit = certda, testkit
        self._directory = run_directory / "validators" / str(index)
        self.configuration_file = self._directory / "validator.toml"
        self.key_file = run_directory / "net" / "validators" / str(index) / "validator.key"
        self._data_directory = self._directory / "disk" / "data"
        self._backup_directory = self._directory / "images" / "backup"
        self.disk = Disk(self._data_directory.parent, self._backup_directory.parent)

    def create_disk(self, size_mib: int) -> None:
        self._backup_directory.parent.mkdir(parents=True)
        if self._topology.is_one_machine:
            # For the image, and for a snapshot or a backup. One shared disk would be too slow.
            mount_tmpfs(self._backup_directory.parent, 3 * size_mib)
        self.disk.create_file_system(size_mib)
        self.configuration_file.write_text(
            CONFIGURATION.format(index=self.index, port=VALIDATOR_PORT)
        )
        run_command(self._certda, "validator", "--config", self.configuration_file, "--init")

    def start_process(self, *options: str) -> None:
        program = [self._certda, "validator"]
        if self.behavior:
            program = [self._testkit, "validator", f"--behavior={self.behavior}"]
        command = self._topology.get_command(
            self.index, *program, "--config", self.configuration_file
        )
        self.launch_ms = get_time_ms()
        with (self._directory / "validator.log").open("a") as log:
            self._process = subprocess.Popen([*command, *options], stdout=log, stderr=log)

    def send_signal(self, number: signal.Signals) -> None:
        self._process.send_signal(number)

    def kill_process(self) -> None:
        """An earlier exit fails the run, since a restart could hide it from the checker."""
        self._process.kill()
        if (exit_code := self._process.wait()) != -signal.SIGKILL:
            raise RuntimeError(f"validator {self.index} exited by itself with {exit_code}")

    def wait_for_retirement(self) -> None:
        if exit_code := self._process.wait(RETIREMENT_TIMEOUT_SECONDS):
            raise RuntimeError(f"validator {self.index} lost its seat, and exited with {exit_code}")

    def wipe_disk(self) -> None:
        shutil.rmtree(self._data_directory)

    def create_backup(self) -> None:
        """The validator is running, so `cp` may report files that vanished."""
        subprocess.run(["cp", "-a", self._data_directory, self._backup_directory], check=False)

    def restore_backup(self) -> None:
        self.wipe_disk()
        run_command("mv", self._backup_directory, self._data_directory)
