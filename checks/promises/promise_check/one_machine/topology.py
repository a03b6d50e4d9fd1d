"""One network namespace for each host, joined by a bridge that can drop their packets.

The bridge, its rules and the mounts belong to the caller's own namespaces. See `run-namespaces`.
"""

import itertools
import subprocess
from collections.abc import Container, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

# Hosts are numbered: the validators by their indexes, the load hosts, the auditor, the host of
# an app that abandons its uploads, and that of the apps that lose a directory or exceed a quota.
VALIDATORS = range(100)
LOAD_HOSTS = range(VALIDATORS.stop, VALIDATORS.stop + 4)
AUDITOR = LOAD_HOSTS.stop
ABANDONING_HOST = AUDITOR + 1
APP_FAULT_HOST = ABANDONING_HOST + 1
HOSTS = range(APP_FAULT_HOST + 1)
VALIDATOR_PORT = 9000
# A narrow link drops what exceeds 10 Mbit/s, in each direction.
NARROW_LINK_RULE = "limit rate over 1250000 bytes/second burst 256000 bytes drop"

# The sources and the destinations of packets.
Direction = tuple[Iterable[int], Iterable[int]]

_table_ids = itertools.count()


def run_command(*command: str | Path, script: str = "") -> None:
    subprocess.run(command, input=script, text=True, check=True, stdout=subprocess.DEVNULL)


def mount_tmpfs(directory: Path, size_mib: int) -> None:
    directory.mkdir(exist_ok=True)
    run_command("mount", "--no-mtab", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory)


def get_address(host: int) -> str:
    return f"10.0.0.{host + 1}"


def get_mac_address(host: int) -> str:
    return f"02:00:00:00:00:{host + 1:02x}"


def get_host_command(host: int, *command: str | Path) -> list[str | Path]:
    """Both programs replace themselves with `command`, so signals reach that process.

    With the scheduler's autogroups, its own session gives each host an equal share of the cores.
    """
    return ["setsid", "nsenter", f"--net=/run/netns/host{host}", *command]


def create_hosts() -> None:
    """Neighbor entries are static, so a partition cannot show as a failed ARP request."""
    # `ip netns` keeps its names in /run, which must not be the machine's.
    mount_tmpfs(Path("/run"), 1)
    commands = ["link add name switch up type bridge"]
    for host in HOSTS:
        peer = f"name eth0 address {get_mac_address(host)} netns host{host}"
        commands += [
            f"netns add host{host}",
            f"link add name port{host} up master switch type veth peer {peer}",
        ]
    run_command("ip", "-batch", "-", script="\n".join(commands))
    for host in HOSTS:
        commands = [
            f"address add {get_address(host)}/24 dev eth0",
            "link set lo up",
            "link set eth0 up",
            *(
                f"neighbor add {get_address(peer)} lladdr {get_mac_address(peer)} dev eth0"
                for peer in HOSTS
                if peer != host
            ),
        ]
        run_command(*get_host_command(host, "ip", "-batch", "-"), script="\n".join(commands))


@dataclass
class Topology:
    """This process controls all hosts. `several_hosts.HostTopology` controls only its own."""

    # The URL of the directory in which the auditor's host publishes amendments.
    amendments_url: str
    local_hosts: Container[int] = HOSTS
    is_one_machine: bool = True

    def get_command(self, host: int, *command: str | Path) -> list[str | Path]:
        return get_host_command(host, *command)

    def get_addresses(self, host: int) -> list[str]:
        return [get_address(host)]

    def format_table(self, incoming_rules: str, outgoing_rules: str) -> tuple[str, str]:
        """Returns the family and the chains of an nftables table."""
        rules = f"type filter hook forward priority 0\n{incoming_rules}{outgoing_rules}"
        return "bridge", f"chain forward {{\n{rules}}}\n"

    def _format_rules(self, directions: Iterable[Direction], verdict: str) -> str:
        rules = ""
        for direction in directions:
            sources, destinations = (
                ",".join(address for host in hosts for address in self.get_addresses(host))
                for hosts in direction
            )
            rules += f"ip saddr {{ {sources} }} ip daddr {{ {destinations} }} "
            rules += f"ip protocol tcp {verdict}\n"
        return rules

    @contextmanager
    def filter_packets(
        self,
        incoming: Sequence[Direction] = (),
        outgoing: Sequence[Direction] = (),
        verdict: str = "drop",
    ) -> Iterator[None]:
        """Filters TCP between the run's hosts, at the packets' destinations or sources."""
        family, chains = self.format_table(
            self._format_rules(incoming, verdict), self._format_rules(outgoing, verdict)
        )
        table = f"{family} filter{next(_table_ids)}"
        run_command("nft", "-f", "-", script=f"table {table} {{\n{chains}}}\n")
        try:
            yield
        finally:
            run_command("nft", f"delete table {table}")

    def destroy_sockets(self, host: int) -> None:
        """Otherwise the kernel retransmits the FIN of a killed process until it gets through."""
        ports = f"sport = :{VALIDATOR_PORT} or dport = :{VALIDATOR_PORT}"
        run_command(*self.get_command(host, "ss", "--kill", "--tcp", "--numeric", ports))
