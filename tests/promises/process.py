"""Signals to processes that are not this one's children, and waiting for their effect."""

import contextlib
import os
import signal
import time
from pathlib import Path

LIMIT = 120.0
STATES_AFTER = {signal.SIGSTOP: "T", signal.SIGCONT: "RSDTI"}  # After any other, it is gone.


def thread_states(pid: int) -> set[str]:
    states = set()
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
            if not name.startswith("iou-"):  # The kernel's own workers.
                states.add(rest.split()[0])
    return states - {"Z", "X"}


def deliver(how: signal.Signals, pids: list[int]) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, how)
    deadline = time.monotonic() + LIMIT
    while any(thread_states(pid) - set(STATES_AFTER.get(how, "")) for pid in pids):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{pids} did not obey {how.name}")
        time.sleep(0.005)
