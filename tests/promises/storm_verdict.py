"""Holds how storms ended, and what they left, against the outages of their time: promise 9."""

import json
import re
from operator import itemgetter

from .findings import Findings, Promise
from .outages import RESTART, Outages
from .record import (DONE, NO_ETCD, NO_HOST, NO_MANAGER, NO_SPACE, STORM_NAME, STORMS, Command,
                     Storm)

WRONG = "wrong bytes"  # A storm that is cut short says so only on its standard error.
LOOKING = 3.0  # The longest that a manager takes to say who is up.
TRYING = 20.0  # For how long a command tries to reach a manager.


def check_storm(storm: Storm, outages: Outages, findings: Findings) -> None:
    findings.storms.append(storm)
    findings.checked[Promise.STORM] += storm.requests
    for wrong in storm.wrong or [remark for remark in storm.remarks if WRONG in remark]:
        findings.broken(Promise.STORM, wrong)
    for failure in storm.failures:
        if not _is_excused(storm, failure, outages):
            findings.broken(Promise.STORM, f"from {storm.start:.3f} to {storm.stopped:.3f}",
                            failure)


def _is_excused(storm: Storm, failure: str, outages: Outages) -> bool:
    """ENOSPC may end it. An outage may keep it from booting, or fail its clones and snapshots."""
    def since(seconds: float) -> tuple[float, float]:
        return max(storm.start, storm.stopped - seconds), storm.stopped

    unserved = NO_MANAGER in failure or NO_ETCD in failure
    if failure.endswith(NO_SPACE):
        return True
    if storm.booted:
        return (unserved and failure.startswith(("clone", "snapshot "))
                and outages.no_manager(storm.booted, storm.stopped))
    if NO_HOST in failure:
        return outages.no_host(storm.hosts, *since(LOOKING))
    return unserved and outages.no_manager(*since(TRYING))


def check_storms_left(commands: list[Command], storms: list[Storm], outages: Outages,
                      epoch: float, findings: Findings) -> None:
    """Disks stay only of a storm that found wrong bytes, or ended in an outage.

    A storm that never said its name is known by when its first disk was made.
    """
    left = {}
    for command in commands:
        if command.words[:3] != ["disk", "ls", STORMS] or command.outcome != DONE:
            continue
        made: dict[str, float] = {}
        for disk in sorted(json.loads(command.output), key=itemgetter("created")):
            made.setdefault(re.findall(STORM_NAME, disk["name"])[0], disk["created"] - epoch)
        for name, second in made.items():
            makers = [storm for storm in storms if storm.name == name] or [
                storm for storm in storms
                if not storm.name and storm.start < second + 1 and second < storm.stopped]
            if not any(storm.wrong or command.start < storm.end
                       or outages.unserved(storm.end - RESTART, storm.end) for storm in makers):
                left[name] = makers
    for name, makers in left.items():
        findings.broken(Promise.SPACE, name, "was left behind by", makers)
