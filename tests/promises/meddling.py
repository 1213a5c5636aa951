"""Killing, interrupting and freezing a command while it runs."""

import contextlib
import os
import random
import signal
import subprocess
import time
from dataclasses import dataclass

from .record import Fault

KINDS = {signal.SIGKILL: "killed", signal.SIGTERM: "interrupted", signal.SIGSTOP: "frozen"}


@dataclass
class Meddling:
    how: signal.Signals
    after: float
    whole_group: bool  # Or else the programs that it has started go on.
    pause: float  # Of a freeze.

    def strike(self, child: "subprocess.Popen[str]") -> Fault | None:
        """`child` leads its own process group. Does nothing if it has ended by then."""
        time.sleep(self.after)
        if child.poll() is not None:
            return None
        start, send = time.monotonic(), os.killpg if self.whole_group else os.kill
        with contextlib.suppress(ProcessLookupError):
            send(child.pid, self.how)
            if self.how == signal.SIGSTOP:
                time.sleep(self.pause)
                send(child.pid, signal.SIGCONT)
        return Fault(f"command {KINDS[self.how]}", [], start, time.monotonic())

    def statuses(self) -> list[int]:
        """With which the command may end, besides its usual ones."""
        return [-self.how, 128 + self.how]


def draw(rng: random.Random, deadline: float) -> Meddling | None:
    """For two commands in five. No freeze lasts past `deadline`."""
    if rng.random() < 0.6:
        return None
    return Meddling(rng.choice([signal.SIGKILL, *KINDS]), rng.expovariate(1 / 0.08),
                    rng.random() < 0.5,
                    min(rng.choice([1, 1, 5, 5, 25, 45]), max(0, deadline - time.monotonic())))
