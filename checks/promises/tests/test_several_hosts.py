"""Each machine of a run finds its role from its index."""

import pytest

from promise_check.one_machine.topology import ABANDONING_HOST, APP_FAULT_HOST, AUDITOR
from promise_check.several_hosts import assign_hosts


def test_consecutive_load_machines_share_a_host_of_the_schedule() -> None:
    load_hosts = [100, 100, 101, 101, 102, 102, 103, 103]
    expected_hosts = [*range(10), *load_hosts, AUDITOR, ABANDONING_HOST, APP_FAULT_HOST]
    assert assign_hosts(21, validator_count=10) == expected_hosts


@pytest.mark.parametrize("machine_count", [13, 18])
def test_refuses_unequal_load_hosts(machine_count: int) -> None:
    with pytest.raises(ValueError, match=f"got {machine_count} machines"):
        assign_hosts(machine_count, validator_count=10)
