"""Waiting for what must come about once faults are healed, and recording whether it did."""

import time
from collections.abc import Callable

from .pond import Pond
from .record import DONE, REFUSED, Demand

PATIENCE = 120.0


class Stuck(Exception):
    """A demand was not met, so that further faults could exceed what the design survives."""


def patience(pond: Pond) -> float:
    """The time by which what is asked for now must have come about."""
    return max(time.monotonic(), pond.faults_end) + PATIENCE


def demand(pond: Pond, what: str, attempt: Callable[[], bool]) -> None:
    start, deadline = time.monotonic(), patience(pond)
    while not (met := attempt()) and time.monotonic() < deadline:
        time.sleep(0.3)
    detail = "" if met else pond.command("status").output
    pond.recorder.add(Demand(what, start, time.monotonic(), met, detail))
    if not met:
        raise Stuck(what)


def demand_health(pond: Pond) -> None:
    demand(pond, "every member of etcd votes", pond.etcd_is_whole)
    demand(pond, "health is ok", pond.is_healthy)


def demand_clean_check(pond: Pond) -> None:
    """One copy of everything is sound, so its first answer must be that all is well.

    If not, it is repeated all the same: no more may be damaged until this has been mended.
    """
    def clean() -> bool:
        check = pond.command("check")
        if check.answered and check.outcome == REFUSED:
            pond.recorder.add(Demand("check reports no fault", check.start, check.end, False,
                                     check.output))
        return check.outcome == DONE

    demand(pond, "check mends everything", clean)
