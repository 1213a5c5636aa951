"""The judging of idle VMs, on planted histories."""

import pytest

from .findings import Findings, Promise
from .record import Fault, Nap
from .upkeep import check_naps

RESTART = Fault("kill", ["host0"], 10, 12)
OTHER = Fault("kill", ["host1", "node0"], 95, 105)


@pytest.mark.parametrize("start, forced, reset, wrote, kept", [
    (100, False, False, True, True),
    (100, False, True, False, False),
    (11, False, True, False, True),
    (11, False, True, True, False),
    (100, True, True, False, True),
    (100, True, True, True, False),
])
def test_a_nap(start: float, forced: bool, reset: bool, wrote: bool, kept: bool) -> None:
    findings = Findings()
    check_naps([Nap("d", "host0", start, start + 1, forced, reset, wrote)], [RESTART, OTHER],
               findings)
    assert [promise for promise, _ in findings.violations] == ([] if kept else [Promise.HELD])
