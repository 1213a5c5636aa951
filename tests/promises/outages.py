"""Whether faults had taken out enough of a cluster to explain a refusal."""

import bisect
import dataclasses
import itertools
import math
from collections.abc import Iterator

from .record import AWAY, DONE, EMPTIED, ENDING, Command, Fault

RESTART = 2.0  # A role that is started again does not serve at once.
ROLL_CALL = 20.0  # The longest that etcd may take to find its quorum again.


class Moment:
    """Which processes could work together, under these faults. A cut one way parts both ways."""

    def __init__(self, faults: list[Fault], everyone: set[str]) -> None:
        self._out = {name for fault in faults if fault.kind in (*ENDING, "freeze", EMPTIED)
                     for name in fault.targets}
        self._parted = {frozenset(pair) for fault in faults for pair in parted(fault)}
        self.managers = [name for name in everyone - self._out if name.startswith("manager")]
        members = [name for name in everyone if name.startswith("etcd")]
        self.voters = {name for majority in itertools.combinations(members, len(members) // 2 + 1)
                       if self._together(*majority) for name in majority}

    def has_manager(self) -> bool:
        """One that reaches a majority of etcd's members, through any of them."""
        return any(self._together(*pair) for pair in itertools.product(self.managers, self.voters))

    def has_host(self, hosts: list[str]) -> bool:
        """One that runs, and is not cut off from every manager that does."""
        if not self.managers:
            return not self._out.issuperset(hosts)
        return any(self._together(*pair) for pair in itertools.product(hosts, self.managers))

    def _together(self, *names: str) -> bool:
        return self._out.isdisjoint(names) and self._parted.isdisjoint(
            map(frozenset, itertools.combinations(names, 2)))


class Outages:
    """A process that no fault names is not known, and one of each role stands for all such."""

    def __init__(self, faults: list[Fault], commands: list[Command]) -> None:
        self._faults = [_from_its_signal(fault, faults) for fault in faults]
        self._everyone = {name for fault in faults for name in fault.targets}
        self._everyone |= {role for role in ("manager", "etcd")
                           if not any(name.startswith(role) for name in self._everyone)}
        served = sorted((command.end, command.start) for command in commands
                        if command.words[0] in ("disk", "snapshot", "clone")
                        and command.outcome == DONE)
        self._ends = [end for end, _ in served]
        self._latest_starts = list(
            itertools.accumulate((start for _, start in served), max, initial=-math.inf))

    def no_host(self, hosts: list[str], start: float, end: float) -> bool:
        """A host's open connection outlasts a cut of new ones."""
        return not all(moment.has_host(hosts) for moment in self._moments(start, end, "cut new"))

    def no_manager(self, start: float, end: float) -> bool:
        return not all(moment.has_manager() for moment in self._moments(start, end))

    def no_etcd(self, start: float, end: float) -> bool:
        return any(not moment.voters or (moment.managers and not moment.has_manager())
                   for moment in self._moments(start, end))

    def unserved(self, start: float, end: float) -> bool:
        return self.no_manager(start, end) or self.recovering(start, end)

    def recovering(self, start: float, end: float, worked: float = -math.inf) -> bool:
        """Whether etcd had lately lost its quorum, and nothing had been served since.

        `worked` is a time at which the caller knows that it had one.
        """
        since = max(worked, start - ROLL_CALL,
                    self._latest_starts[bisect.bisect_left(self._ends, start)])
        return not all(moment.voters for moment in self._moments(since, end))

    def _moments(self, start: float, end: float, ignored: str = "") -> Iterator[Moment]:
        near = [fault for fault in self._faults
                if fault.start <= end and start < fault.end + RESTART and fault.kind != ignored]
        for instant in {max(start, fault.start) for fault in near}:
            yield Moment([fault for fault in near if fault.start <= instant < fault.end + RESTART],
                         self._everyone)


def _from_its_signal(fault: Fault, faults: list[Fault]) -> Fault:
    """A member of etcd stops serving at SIGTERM, and may take seconds more to exit."""
    if fault.kind != "stop" or not fault.targets[0].startswith("etcd"):
        return fault
    return dataclasses.replace(fault, start=min(
        (away.start for away in faults if away.kind == AWAY and away.targets == fault.targets[:1]
         and away.start < fault.start < away.end), default=fault.start))


def parted(fault: Fault) -> Iterator[tuple[str, str]]:
    if "from" in fault.targets:
        at = fault.targets.index("from")
        yield from itertools.product(fault.targets[:at], fault.targets[at + 1 :])
