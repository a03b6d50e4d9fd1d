"""Records the load and the faults of up to 100 validators. Start it through `run-namespaces`."""

import argparse
import os
import resource
import sys
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from ..records import get_time_ms
from ..settings import assign_apps
from .injector import Injector
from .schedule import (
    PARTS,
    RETENTION_SECONDS,
    VALIDATOR_COUNTS,
    Schedule,
    join_parts,
    scale_schedule,
)
from .topology import (
    APP_FAULT_HOST,
    AUDITOR,
    LOAD_HOSTS,
    create_hosts,
    get_address,
    get_host_command,
    run_command,
)
from .usage import record_usage
from .validator import Validator

VALIDATOR_PORT = 9000
# Deletion by whole segments needs up to 1.3. A refill that outlives its retention needs over 2.
DISK_SIZE_FACTOR = 1.8
MIN_DISK_MIB = 320
DISHONEST_APP_PERIOD_SECONDS = 7
START_DELAY_MS = 10_000
# The recorders drain their writes, read every retained block again, and audit.
FINISH_TIMEOUT_SECONDS = 600


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="run-namespaces", description=__doc__)
    parser.add_argument("directory", type=Path, help="for records and logs; must not exist")
    parser.add_argument("--certda", default="certda")
    parser.add_argument("--testkit", default="certda-testkit")
    parser.add_argument("--openssl", default="openssl")
    parser.add_argument("--host-proc", type=Path, required=True, help=argparse.SUPPRESS)
    parser.add_argument("--parts", type=int, nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--warm-up-seconds", type=int, default=5, help="load before the faults")
    parser.add_argument("--validator-count", type=int, choices=VALIDATOR_COUNTS, default=100)
    parser.add_argument("--app-count", type=int, default=20, help="honest apps")
    parser.add_argument("--block-size", type=int, default=512 * 1024, help="in bytes")
    parser.add_argument("--disk-mib", type=int, help="each validator's tmpfs; default: by load")
    return parser.parse_args()


def compute_disk_mib(arguments: argparse.Namespace) -> int:
    """Scales the write rate of docs/operations.md over the retention."""
    data_count = arguments.validator_count - 2 * ((arguments.validator_count - 1) // 3)
    bytes_per_second = arguments.app_count * (arguments.block_size / data_count + 1024)
    return max(MIN_DISK_MIB, int(DISK_SIZE_FACTOR * bytes_per_second * RETENTION_SECONDS / 2**20))


def start_validators(arguments: argparse.Namespace, app_count: int) -> list[Validator]:
    directory, indexes = arguments.directory, range(arguments.validator_count)
    hosts_file = directory / "hosts.txt"
    hosts_file.write_text("".join(f"{get_address(host)}:{VALIDATOR_PORT}\n" for host in indexes))
    options = [f"--dir={directory}/net", f"--hosts={hosts_file}", f"--apps={app_count}"]
    run_command(
        arguments.certda, "network", "generate", *options, f"--retention={RETENTION_SECONDS}s"
    )
    validators = [
        Validator(index, directory, arguments.certda, arguments.testkit) for index in indexes
    ]
    for validator in validators:
        validator.create_disk(arguments.disk_mib or compute_disk_mib(arguments))
    for validator in validators:
        validator.start_process()
    return validators


def record_run(arguments: argparse.Namespace, schedule: Schedule) -> None:
    directory = arguments.directory
    dishonest_app_count = schedule.duration_seconds // DISHONEST_APP_PERIOD_SECONDS
    recorded_app_count = assign_apps(
        arguments.app_count,
        dishonest_app_count,
        len(schedule.large_blob_seconds),
        len(LOAD_HOSTS),
        len(schedule.overload_seconds),
    ).revoked.stop
    directory.mkdir()
    create_hosts()
    validators = start_validators(arguments, recorded_app_count + 1)
    threading.Thread(
        target=record_usage, args=(directory, arguments.host_proc), daemon=True
    ).start()

    start_ms = get_time_ms() + START_DELAY_MS
    print(f"{schedule.duration_seconds} s of load start at {start_ms}", flush=True)
    recorder = [
        *(sys.executable, "-m", "promise_check.record"),
        f"--network-directory={directory}/net",
        f"--certda={arguments.certda}",
        f"--testkit={arguments.testkit}",
        f"--openssl={arguments.openssl}",
        f"--host-count={len(LOAD_HOSTS)}",
        f"--app-count={arguments.app_count}",
        f"--dishonest-app-count={dishonest_app_count}",
        f"--block-size={arguments.block_size}",
        f"--start-ms={start_ms}",
        f"--duration-seconds={schedule.duration_seconds}",
        *("--large-blob-seconds", *map(str, schedule.large_blob_seconds)),
        *("--overload-seconds", *map(str, schedule.overload_seconds)),
    ]
    roles = {AUDITOR: ["--auditor", f"--work-directory={directory}/auditor"]}
    roles[APP_FAULT_HOST] = ["--app-faults", f"--work-directory={directory}/app-faults"]
    for index, host in enumerate(LOAD_HOSTS):
        roles[host] = [f"--host-index={index}", f"--work-directory={directory}/load-{index}"]

    post_command = [
        *(arguments.certda, "post", "-"),
        f"--network={directory}/net/network.toml",
        f"--app-dir={directory}/net/apps/app-{recorded_app_count}",
    ]
    injector = Injector(validators, directory, arguments.certda, post_command)
    pool = ThreadPoolExecutor(len(roles) + len(schedule.steps))
    tasks = [
        pool.submit(run_command, *get_host_command(host, *recorder, *role))
        for host, role in roles.items()
    ]
    tasks += [pool.submit(injector.run_step, step, start_ms) for step in schedule.steps]
    for task in as_completed(tasks, schedule.duration_seconds + FINISH_TIMEOUT_SECONDS):
        task.result()
    for validator in validators:
        validator.kill_process()


def main() -> None:
    arguments = parse_arguments()
    if os.getpid() != 1:
        sys.exit(f"expected to be process 1 of new namespaces, but the pid is {os.getpid()}")
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    schedule = join_parts(arguments.parts, arguments.warm_up_seconds)
    try:
        record_run(arguments, scale_schedule(schedule, arguments.validator_count))
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
        # A normal exit would wait for the threads of the remaining steps.
        os._exit(1)


if __name__ == "__main__":
    main()
