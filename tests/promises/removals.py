"""Holds each removal of a snapshot against its readers: promise 4d."""

import math
from collections import defaultdict

from .findings import Findings, Promise
from .history import History
from .record import DONE, IN_USE, MISSING, REFUSED, Command, Connection, upgraded_at
from .upkeep import may_be_silent


def check_removals(history: History, findings: Findings) -> None:
    """Not in an upgrade, since no record shows from when on its hosts note their readers."""
    if upgraded_at(history.faults) > -math.inf:
        return
    removals: dict[str, list[Command]] = defaultdict(list)
    for command in history.runs_of("snapshot", "rm"):
        removals[command.words[2]].append(command)
    links: dict[str, list[Connection]] = defaultdict(list)
    for link in history.connections.values():
        links[link.export].append(link)
    last_sent: dict[int, float] = defaultdict(lambda: -math.inf)
    for sent in history.requests:
        last_sent[sent.connection] = max(last_sent[sent.connection], sent.start)

    for snapshot, commands in removals.items():
        findings.checked[Promise.READ] += sum(IN_USE in command.output for command in commands)
        gone = min((command.end for command in commands
                    if command.outcome == DONE or MISSING in command.output), default=-math.inf)
        causes = [command for command in commands
                  if command.outcome != REFUSED and command.start < gone]
        if not causes or any("--force" in command.words for command in causes):
            continue
        # Whoever has opened it did so before it was removed.
        for link in (link for link in links[snapshot] if link.opened is not None):
            if max(last_sent[link.id], _awaited_until(link, links[snapshot])) > gone:
                findings.check(Promise.READ,
                               may_be_silent(link.host, causes[0].start, gone, history.faults),
                               causes[-1], "removed it under", link)


def _awaited_until(link: Connection, links: list[Connection]) -> float:
    """A reader that its host has cut off keeps the snapshot, until it connects there again."""
    if link.left or not link.dropped:
        return -math.inf
    return min((other.start for other in links if other is not link and other.host == link.host
                and other.end > link.start), default=math.inf)
