"""One network namespace for each host, joined by a bridge that can drop their packets.

The bridge, its rules and the mounts belong to the caller's own namespaces. See `run-namespaces`.
"""

import itertools
import subprocess
from collections.abc import Iterable
from pathlib import Path

# Hosts are numbered: the validators by their indexes, the load hosts, the auditor, the host of
# an app that abandons its uploads, and that of the apps that lose a directory or exceed a quota.
VALIDATORS = range(100)
LOAD_HOSTS = range(VALIDATORS.stop, VALIDATORS.stop + 4)
AUDITOR = LOAD_HOSTS.stop
ABANDONING_HOST = AUDITOR + 1
APP_FAULT_HOST = ABANDONING_HOST + 1
HOSTS = range(APP_FAULT_HOST + 1)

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


class PacketFilter:
    """Silently drops the packets of each (sources, destinations) pair, until it is removed."""

    def __init__(self, *directions: tuple[Iterable[int], Iterable[int]]) -> None:
        self._table = f"bridge filter{next(_table_ids)}"
        lines = [
            f"table {self._table} {{",
            "chain forward {",
            "type filter hook forward priority 0",
        ]
        for direction in directions:
            sources, destinations = (",".join(map(get_address, hosts)) for hosts in direction)
            lines.append(f"ip saddr {{ {sources} }} ip daddr {{ {destinations} }} drop")
        run_command("nft", "-f", "-", script="\n".join([*lines, "}", "}", ""]))

    def remove_rules(self) -> None:
        run_command("nft", f"delete table {self._table}")


def destroy_sockets(host: int) -> None:
    """Otherwise the kernel retransmits the FIN of a killed process until it gets through."""
    run_command(*get_host_command(host, "ss", "--kill", "--tcp", "--numeric"))
