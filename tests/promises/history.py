"""A record, sorted into connections, commands and the lives of disks."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from .record import DONE, UNANSWERED, Command, Connection, Event, Fault, Request, only


@dataclass
class Cut:
    """The time within which a snapshot was taken, and the whole reads of it."""

    name: str
    start: float
    end: float
    reads: list[Request] = field(default_factory=list)


@dataclass
class Life:
    """A disk from its creation or rewinding to the next. It starts as `parent`, or as zeros."""

    disk: str
    start: float
    parent: str | None
    connections: list[Connection] = field(default_factory=list)
    requests: list[Request] = field(default_factory=list)
    cuts: list[Cut] = field(default_factory=list)


class History:
    """Relies on names never being reused, and on a disk being left alone during its rollback."""

    def __init__(self, events: list[Event]) -> None:
        self.connections = {link.id: link for link in only(Connection, events)}
        self.requests = [request for request in only(Request, events)
                         if request.connection in self.connections]
        self.commands = sorted(only(Command, events), key=lambda command: command.start)
        self.faults = only(Fault, events)
        self.cuts: dict[str, Cut] = {}
        self._lives: dict[str, list[Life]] = defaultdict(list)
        for command in self.commands:
            self._note(command)
        for link in self.connections.values():
            if "@" not in link.export:
                self._life(link.export, link.start).connections.append(link)
        for request in self.requests:
            link = self.connections[request.connection]
            if "@" not in link.export:
                self._life(link.export, link.start).requests.append(request)
            elif request.outcome == DONE:
                self.cuts[link.export].reads.append(request)
        self.lives = [life for lives in self._lives.values() for life in lives]

    def runs_of(self, *words: str) -> list[Command]:
        return [command for command in self.commands if tuple(command.words[: len(words)]) == words]

    def _note(self, command: Command) -> None:
        match command.words:
            case ["disk", "create", disk, *_] if disk not in self._lives:
                self._lives[disk].append(Life(disk, -math.inf, None))
            case ["clone", parent, disk] if disk not in self._lives:
                self._lives[disk].append(Life(disk, -math.inf, parent))
            case ["disk", "rollback", snapshot] if command.outcome == DONE:
                disk = snapshot.partition("@")[0]
                self._lives[disk].append(Life(disk, command.start, snapshot))
            case ["disk", "reset", disk, "--to", snapshot] if command.outcome == DONE:
                self._lives[disk].append(Life(disk, command.start, snapshot))
            case ["snapshot", "create", *names]:
                for name in names:
                    if name not in self.cuts:
                        self.cuts[name] = Cut(name, command.start, command.end)
                        life = self._life(name.partition("@")[0], command.start)
                        life.cuts.append(self.cuts[name])
                    self.cuts[name].end = latest_effect(command)

    def _life(self, disk: str, time: float) -> Life:
        return [life for life in self._lives[disk] if life.start <= time][-1]


def latest_effect(command: Command) -> float:
    return math.inf if command.outcome == UNANSWERED else command.end
