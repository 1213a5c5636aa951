"""Whether faults had taken out enough of a cluster to explain a refusal."""

import bisect
import itertools
import math
from collections.abc import Iterator

from .record import DONE, ENDING, Command, Fault

RESTART = 2.0  # A role that is started again does not serve at once.


class Moment:
    """Which processes could work together, under these faults. A cut one way parts both ways."""

    def __init__(self, faults: list[Fault], everyone: set[str]) -> None:
        self._out = {name for fault in faults if fault.kind in (*ENDING, "freeze")
                     for name in fault.targets}
        self._parted = {frozenset(pair) for fault in faults for pair in _parted(fault)}
        self._managers = [name for name in everyone if name.startswith("manager")]
        self._members = [name for name in everyone if name.startswith("etcd")]

    def has_manager(self) -> bool:
        """One that reaches a majority of etcd's members, through any of them."""
        majorities = itertools.combinations(self._members, len(self._members) // 2 + 1)
        voters = {name for members in majorities if self._together(*members) for name in members}
        return any(self._together(manager, voter) for manager in self._managers for voter in voters)

    def has_host(self, hosts: list[str]) -> bool:
        """One that runs, and is not cut off from every manager that does."""
        managers = [name for name in self._managers if name not in self._out]
        return any(any(self._together(host, manager) for manager in managers) if managers
                   else host not in self._out for host in hosts)

    def _together(self, *names: str) -> bool:
        return self._out.isdisjoint(names) and self._parted.isdisjoint(
            map(frozenset, itertools.combinations(names, 2)))


class Outages:
    """A process that no fault names is not known, and one of each role stands for all such."""

    def __init__(self, faults: list[Fault], commands: list[Command]) -> None:
        self._faults = faults
        self._served = sorted((command.start, command.end) for command in commands
                              if command.words[0] == "disk" and command.outcome == DONE)
        self._everyone = {name for fault in faults for name in fault.targets}
        self._everyone |= {role for role in ("manager", "etcd")
                           if not any(name.startswith(role) for name in self._everyone)}

    def no_host(self, hosts: list[str], start: float, end: float) -> bool:
        return not all(moment.has_host(hosts) for moment in self._moments(start, end))

    def no_manager(self, start: float, end: float) -> bool:
        return not all(moment.has_manager() for moment in self._moments(start, end))

    def unserved(self, start: float, end: float) -> bool:
        """Whether no command shows an outage to have ended by `start`, or one began by `end`.

        Nothing bounds how long etcd takes to find its quorum again.
        """
        return self.no_manager(max((began for began, ended in self._served if ended < start),
                                   default=-math.inf), end)

    def next_served(self, time: float) -> float:
        """By when the managers had shown that they work, after `time`."""
        later = self._served[bisect.bisect(self._served, (time,)) :]
        return min((end for _, end in later), default=time)

    def _moments(self, start: float, end: float) -> Iterator[Moment]:
        near = [fault for fault in self._faults
                if fault.start <= end and start < fault.end + RESTART]
        for instant in {max(start, fault.start) for fault in near}:
            yield Moment([fault for fault in near if fault.start <= instant < fault.end + RESTART],
                         self._everyone)


def _parted(fault: Fault) -> Iterator[tuple[str, str]]:
    if "from" in fault.targets:
        at = fault.targets.index("from")
        yield from itertools.product(fault.targets[:at], fault.targets[at + 1 :])
