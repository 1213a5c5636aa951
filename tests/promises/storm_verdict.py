"""Holds how storms ended, and what they left, against the outages of their time: promise 9."""

import json
import math
import re

from .findings import Findings, Promise
from .outages import RESTART, Outages
from .record import (DONE, NO_ETCD, NO_HOST, NO_MANAGER, NO_SPACE, NO_STORE, STORM_NAME, STORMS,
                     Command, Storm)
from .room import Room

WRONG = "wrong bytes"  # A storm that is cut short says so only on its standard error.
HOST_DOWN = re.compile(r"snapshot \S+ host (\S+) is down;")
LOOKING = 3.0  # The longest that a manager takes to say who is up.
TRYING = 20.0  # For how long a command tries to reach a manager.


def check_storm(storm: Storm, outages: Outages, room: Room, findings: Findings) -> None:
    findings.storms.append(storm)
    findings.checked[Promise.STORM] += storm.requests
    for wrong in storm.wrong or [remark for remark in storm.remarks if WRONG in remark]:
        findings.broken(Promise.STORM, wrong)
    for failure in storm.failures:
        if not _is_excused(storm, failure, outages, room):
            findings.broken(Promise.STORM, f"from {storm.start:.3f} to {storm.stopped:.3f}",
                            failure)
    for start, end, error in storm.lapses:
        if not _is_explained(storm, start, end, error, outages):
            findings.broken(Promise.STORM, f"from {start:.3f} to {end:.3f}", error)


def _is_excused(storm: Storm, failure: str, outages: Outages, room: Room) -> bool:
    """A full pool may end it, and an outage may keep it from booting."""
    def since(seconds: float) -> float:
        return max(storm.start, storm.stopped - seconds)

    if failure.endswith(NO_SPACE):
        return room.was_full(since(LOOKING), storm.stopped)
    if storm.booted:
        return False
    if NO_HOST in failure:
        return outages.no_host(storm.hosts, since(LOOKING), storm.stopped)
    return _blames_an_outage(failure, since(TRYING), storm.stopped, outages)


def _is_explained(storm: Storm, start: float, end: float, error: str, outages: Outages) -> bool:
    """A clone or a snapshot may fail only in an outage that it met."""
    if down := HOST_DOWN.match(error):
        return down[1] in storm.hosts and outages.no_host(storm.hosts, start - LOOKING, end)
    if NO_HOST in error:
        return outages.no_host(storm.hosts, start - LOOKING, end)
    return (_blames_an_outage(error, start, end, outages)
            or (NO_MANAGER in error or NO_ETCD in error) and outages.recovering(start, end))


def _blames_an_outage(error: str, start: float, end: float, outages: Outages) -> bool:
    return (NO_MANAGER in error and outages.no_manager(start, end)
            or NO_ETCD in error and outages.no_etcd(start, end))


def check_storms_left(commands: list[Command], storms: list[Storm], outages: Outages,
                      epoch: float, findings: Findings) -> None:
    """A storm that never said its name is known by when its first disk was made."""
    made: dict[str, float] = {}
    seen: dict[str, float] = {}
    for command in commands:
        if " ".join(command.words).startswith(f"disk ls {STORMS}") and command.outcome == DONE:
            for disk in json.loads(command.output):
                name = re.findall(STORM_NAME, disk["name"])[0]
                made[name] = min(made.get(name, math.inf), disk["created"] - epoch)
                seen[name] = max(seen.get(name, -math.inf), command.start)
    nameless = [storm for storm in storms if not storm.name]
    for name in sorted(made, key=seen.__getitem__, reverse=True):
        makers = [storm for storm in storms if storm.name == name] or [
            storm for storm in nameless if storm.start - 1 < made[name] < storm.stopped]
        excused = [storm for storm in makers
                   if seen[name] < storm.end or _may_leave_disks(storm, outages)]
        if excused:
            spent = min(excused, key=lambda storm: _may_leave_disks(storm, outages))
            nameless = [storm for storm in nameless if storm is not spent]
        else:
            findings.broken(Promise.SPACE, name, "was left behind by", makers)


def _may_leave_disks(storm: Storm, outages: Outages) -> bool:
    """If it found wrong bytes, or ended in an outage and said so."""
    said = " ".join(remark for remark in storm.remarks
                    if remark.startswith(("storm: disks remain", "millpond:")))
    lately = storm.end - RESTART, storm.end
    recovering = outages.recovering(*lately, storm.booted)
    return (bool(storm.wrong) or NO_MANAGER in said and (recovering or outages.no_manager(*lately))
            or (NO_ETCD in said or NO_STORE in said) and (recovering or outages.no_etcd(*lately)))
