"""Runs one machine's share of the schedule of `run-namespaces`. Needs root, and sets the clock.

Give every machine the same options, except for --machine-index.
"""

import argparse
import socket
import sys
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass, field
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from .one_machine.injector import Injector
from .one_machine.plan import Plan, add_plan_options, raise_file_limit
from .one_machine.topology import (
    ABANDONING_HOST,
    APP_FAULT_HOST,
    AUDITOR,
    LOAD_HOSTS,
    VALIDATORS,
    Topology,
    run_command,
)
from .one_machine.usage import record_usage

AMENDMENTS_PORT = 9001
OTHER_HOSTS = (AUDITOR, ABANDONING_HOST, APP_FAULT_HOST)


@dataclass
class HostTopology(Topology):
    addresses: dict[int, list[str]] = field(default_factory=dict)

    def get_command(self, host: int, *command: str | Path) -> list[str | Path]:
        return list(command)

    def get_addresses(self, host: int) -> list[str]:
        return self.addresses.get(host, [])

    def format_table(self, incoming_rules: str, outgoing_rules: str) -> tuple[str, str]:
        chains = (
            f"chain {hook} {{\ntype filter hook {hook} priority 0\n{rules}}}\n"
            for hook, rules in (("input", incoming_rules), ("output", outgoing_rules))
        )
        return "ip", "".join(chains)


class AmendmentServer(ThreadingHTTPServer):
    """Serves the drafts and the amended network files. All validators' hosts ask at once."""

    request_queue_size = 256


def assign_hosts(machine_count: int, validator_count: int) -> list[int]:
    """Returns the schedule's host for each machine."""
    count, remainder = divmod(machine_count - validator_count - len(OTHER_HOSTS), len(LOAD_HOSTS))
    if count < 1 or remainder:
        raise ValueError(
            f"expected {validator_count} validators, a multiple of {len(LOAD_HOSTS)} load machines "
            f"and {len(OTHER_HOSTS)} others, but got {machine_count} machines"
        )
    load_hosts = [host for host in LOAD_HOSTS for _ in range(count)]
    return [*range(validator_count), *load_hosts, *OTHER_HOSTS]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for keys, disks, records and logs")
    parser.add_argument(
        "--machines",
        type=Path,
        required=True,
        help="one name a line: the validators, the load machines, the auditor, the machine that "
        "abandons uploads, and the app-fault machine",
    )
    action = parser.add_mutually_exclusive_group(required=True)
    action.add_argument("--prepare", action="store_true", help="create the directory, to be copied")
    action.add_argument("--machine-index", type=int, help="run as this line of --machines, from 0")
    parser.add_argument("--start-ms", type=int, help="Unix time of the first write")
    add_plan_options(parser, default_app_count=300)
    arguments = parser.parse_args()
    if not arguments.prepare and arguments.start_ms is None:
        parser.error("--machine-index requires --start-ms")
    return arguments


def run_machine(plan: Plan, names: list[str], hosts: list[int], index: int, start_ms: int) -> int:
    """Returns the number of failed tasks. The run continues without them, for its record."""
    host, directory = hosts[index], plan.directory
    url = f"http://{names[hosts.index(AUDITOR)]}:{AMENDMENTS_PORT}"
    topology = HostTopology(url, [host], is_one_machine=False)
    for name, item in zip(names, hosts, strict=True):
        topology.addresses.setdefault(item, []).append(socket.gethostbyname(name))
    validators = [plan.create_validator(topology, host)] if host in VALIDATORS else []
    for validator in validators:
        validator.create_disk(plan.compute_disk_mib())
        validator.start_process()
    if host == AUDITOR:
        handler = partial(QuietHandler, directory=str(directory / "amendments"))
        server = AmendmentServer(("", AMENDMENTS_PORT), handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
    threading.Thread(target=record_usage, args=(directory, Path("/proc")), daemon=True).start()
    injector = Injector(topology, validators, directory, plan.certda, plan.apps)
    pool = ThreadPoolExecutor(len(plan.schedule.steps) + 1)
    tasks = [pool.submit(injector.run_step, step, start_ms) for step in plan.schedule.steps]
    if host not in (*VALIDATORS, ABANDONING_HOST):
        recorder = plan.get_recorder(host, start_ms, index - hosts.index(host))
        tasks.append(pool.submit(run_command, *recorder))
    failure_count = 0
    for task in as_completed(tasks):
        if error := task.exception():
            traceback.print_exception(error)
            failure_count += 1
    return failure_count


class QuietHandler(SimpleHTTPRequestHandler):
    def log_message(self, format: str, *args: object) -> None:
        """Each host polls for a file that does not exist yet."""


def main() -> int:
    arguments = parse_arguments()
    names = arguments.machines.read_text().split()
    hosts = assign_hosts(len(names), arguments.validator_count)
    plan = Plan(arguments, hosts.count(LOAD_HOSTS[0]))
    if arguments.prepare:
        plan.create_network(names[: plan.validator_count])
        return 0
    raise_file_limit()
    failure_count = run_machine(plan, names, hosts, arguments.machine_index, arguments.start_ms)
    # A validator keeps running, since the recorders on other machines finish later.
    print(f"finished with {failure_count} failed tasks", flush=True)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
