"""Waiting for what must come about once faults are healed, and recording whether it did."""

import json
import time
from collections.abc import Callable

from .pond import Pond
from .record import DONE, EMPTY, LITTER_LIFE, REFUSED, STORMS, TEMPORARY, TIDY, Demand

PATIENCE = 120.0
REFUSING = 30.0


class Stuck(Exception):
    """A demand was not met, so that further faults could exceed what the design survives."""


def patience(pond: Pond) -> float:
    """The time by which what is asked for now must have come about."""
    return max(time.monotonic(), pond.faults_end) + PATIENCE


def demand(pond: Pond, what: str, attempt: Callable[[], bool], deadline: float = 0.0) -> None:
    """The last attempt begins after the deadline."""
    start, deadline = time.monotonic(), deadline or patience(pond)
    while True:
        last = time.monotonic() > deadline
        if (met := attempt()) or last:
            break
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


def demand_tidy(pond: Pond, prefixes: list[str], since: float) -> None:
    """Every command had ended, in a healthy cluster, by the time `since`."""
    def tidy() -> bool:
        listings = [_list(pond, prefix) for prefix in prefixes]
        return all(names is not None and not any(map(TEMPORARY.search, names))
                   for names in listings)

    demand(pond, TIDY, tidy, since + LITTER_LIFE)


def demand_empty(pond: Pond, prefixes: list[str]) -> None:
    """A host that stopped may have left a hold. The judge sees the refusals before the force."""
    forcing = time.monotonic() + REFUSING

    def empty() -> bool:
        for prefix in prefixes:
            remove_all(pond, prefix, force=prefix != STORMS and time.monotonic() > forcing)
        status = pond.command("status", "--json")
        return status.outcome == DONE and not json.loads(status.output)["pool"]["used_bytes"]

    demand(pond, EMPTY, empty)


def remove_all(pond: Pond, prefix: str, force: bool = False) -> bool:
    """One try. Returns whether there was nothing to remove."""
    names = _list(pond, prefix)
    for name in names or []:
        if force and "@" not in name:
            pond.command("disk", "detach", name, "--force")
        forced = ["--force"] if force and "@" in name else []
        pond.command("snapshot" if "@" in name else "disk", "rm", name, *forced)
    return names == []


def _list(pond: Pond, prefix: str) -> list[str] | None:
    """The disks whose names start so, each after its snapshots. None if a listing fails."""
    disks = pond.command("disk", "ls", prefix, "--json")
    if disks.outcome != DONE:
        return None
    names = []
    for disk in json.loads(disks.output):
        snapshots = pond.command("snapshot", "ls", disk["name"], "--json")
        if snapshots.outcome != DONE:
            return None
        names += [f"{disk['name']}@{entry['name']}" for entry in json.loads(snapshots.output)]
        names.append(disk["name"])
    return names
