"""A short run of real processes under faults."""

import subprocess
import sys
from pathlib import Path

from .findings import Promise
from .record import load
from .verdict import judge


def test_promises_hold_under_faults(tmp_path: Path) -> None:
    # In a process of its own, since it leaves the machine's network.
    result = subprocess.run(
        [sys.executable, "-m", "tests.promises", "--seconds", "45", "--dir", str(tmp_path)],
        cwd=Path(__file__).parents[2])

    findings = judge([load(tmp_path / "record.jsonl")])
    assert not findings.violations, "\n".join(
        f"promise {promise.value}: {evidence}" for promise, evidence in findings.violations[:5])
    assert result.returncode == 0
    assert findings.faults
    for promise in (Promise.DURABLE, Promise.FRESH, Promise.INTACT, Promise.STATUS,
                    Promise.ONE_WRITER, Promise.SNAPSHOT, Promise.CLONES, Promise.NO_ERRORS,
                    Promise.COMMANDS, Promise.PRESENCE, Promise.PROGRESS, Promise.BARRED,
                    Promise.ADMITTED, Promise.SINGLE):
        assert findings.checked[promise] > 0
