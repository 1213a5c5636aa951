"""The judging of idle VMs, on planted histories."""

import pytest

from .findings import Findings, Promise
from .record import Fault, Nap
from .upkeep import check_naps

RESTART = Fault("kill", ["host0"], 10, 12)
OTHERS = [Fault("kill", ["host1", "node0"], 95, 105), Fault("flip cache live", ["host0"], 95, 105),
          Fault("cut", ["host1", "from", "host0", "node1"], 95, 105),
          Fault("freeze", ["host0"], 103, 110)]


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
    check_naps([Nap("d", "host0", start, start + 1, forced, reset, wrote)], [RESTART, *OTHERS],
               findings)
    assert [promise for promise, _ in findings.violations] == ([] if kept else [Promise.HELD])
