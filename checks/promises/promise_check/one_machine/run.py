"""Records the load and the faults of up to 100 validators. Start it through `run-namespaces`."""

import argparse
import os
import sys
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from ..records import get_time_ms
from .injector import Injector
from .plan import Plan, add_plan_options, raise_file_limit
from .topology import (
    APP_FAULT_HOST,
    AUDITOR,
    LOAD_HOSTS,
    Topology,
    create_hosts,
    get_address,
    run_command,
)
from .usage import record_usage
from .validator import Validator

START_DELAY_MS = 10_000
# The recorders drain their writes, read every retained block again, and audit.
FINISH_TIMEOUT_SECONDS = 600


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="run-namespaces", description=__doc__)
    parser.add_argument("directory", type=Path, help="for records and logs; must not exist")
    parser.add_argument("--host-proc", type=Path, required=True, help=argparse.SUPPRESS)
    add_plan_options(parser, default_app_count=20)
    return parser.parse_args()


def record_run(plan: Plan, topology: Topology, validators: list[Validator], proc: Path) -> None:
    schedule = plan.schedule
    plan.create_network([get_address(validator.index) for validator in validators])
    create_hosts()
    for validator in validators:
        validator.create_disk(plan.compute_disk_mib())
    for validator in validators:
        validator.start_process()
    threading.Thread(target=record_usage, args=(plan.directory, proc), daemon=True).start()

    start_ms = get_time_ms() + START_DELAY_MS
    print(f"{schedule.duration_seconds} s of load start at {start_ms}", flush=True)
    injector = Injector(topology, validators, plan.directory, plan.certda, plan.apps)
    hosts = [*LOAD_HOSTS, AUDITOR, APP_FAULT_HOST]
    pool = ThreadPoolExecutor(len(hosts) + len(schedule.steps))
    tasks = [
        pool.submit(run_command, *topology.get_command(host, *plan.get_recorder(host, start_ms)))
        for host in hosts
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
    raise_file_limit()
    plan = Plan(arguments, machines_per_load_host=1)
    topology = Topology((plan.directory / "amendments").as_uri())
    validators = [plan.create_validator(topology, index) for index in range(plan.validator_count)]
    try:
        record_run(plan, topology, validators, arguments.host_proc)
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
        for validator in validators:
            validator.disk.thaw_file_system()
        # A normal exit would wait for the threads of the remaining steps.
        os._exit(1)


if __name__ == "__main__":
    main()
