"""Waiting for what must come about once faults are healed, and recording whether it did."""

import json
import time
from collections.abc import Callable

from .pond import Pond
from .record import DONE, Demand

PATIENCE = 120.0


class Stuck(Exception):
    """A demand was not met, so that further faults could exceed what the design survives."""


def demand(pond: Pond, what: str, attempt: Callable[[], bool]) -> None:
    start = time.monotonic()
    while not (met := attempt()) and time.monotonic() < start + PATIENCE:
        time.sleep(0.3)
    detail = "" if met else pond.command("status").output
    pond.recorder.add(Demand(what, start, time.monotonic(), met, detail))
    if not met:
        raise Stuck(what)


def demand_health(pond: Pond) -> None:
    def healthy() -> bool:
        status = pond.command("status", "--json")
        return status.outcome == DONE and json.loads(status.output)["health"] == "ok"

    demand(pond, "every member of etcd votes", pond.etcd_is_whole)
    demand(pond, "health is ok", healthy)


def demand_clean_check(pond: Pond) -> None:
    demand(pond, "check finds nothing wrong", lambda: pond.command("check").outcome == DONE)
