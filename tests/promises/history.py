"""A record, sorted into connections, commands and the lives of disks."""

import json
import math
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import PurePath

from .record import (CALM, DONE, OPEN, REFUSED, STILL_OPEN, STORMS, TAKEN, TIDY, UNANSWERED,
                     Command, Connection, Demand, Event, Fault, Request, only)


@dataclass
class Cut:
    """The time within which a snapshot was taken, and the whole reads of it.

    A disk's export counts as a snapshot, named after its file.
    """

    name: str
    start: float
    end: float
    exported: bool = False
    reads: list[Request] = field(default_factory=list)


@dataclass
class Life:
    """A disk from its creation, rewinding or restoring to the next.

    It starts as `parent`, or as zeros. `cause` is the command that ended the life before.
    """

    disk: str
    start: float
    parent: str | None
    cause: Command | None = None
    restored: bool = False
    connections: list[Connection] = field(default_factory=list)
    requests: list[Request] = field(default_factory=list)
    cuts: list[Cut] = field(default_factory=list)

    @property
    def is_clone(self) -> bool:
        return self.parent is not None and self.cause is None


class History:
    """Relies on no connection opening during a rollback, and on the removal of a disk having
    succeeded, with no command about it left open, before its name is used again.

    Everything but `spoken` calls a disk by its first name. Storms' disks are left out.
    """

    def __init__(self, events: list[Event]) -> None:
        self.connections = {link.id: replace(link, export=first_name(link.export))
                            for link in only(Connection, events)}
        self.requests = [request for request in only(Request, events)
                         if request.connection in self.connections]
        self.spoken = sorted((_in_plain_words(command) for command in only(Command, events)
                              if not any(word.startswith(STORMS) for word in command.words)),
                             key=lambda command: command.start)
        self.commands = [replace(command, words=list(map(first_name, command.words)))
                         for command in self.spoken]
        ends = {demand.what: demand.end for demand in only(Demand, events)}
        self.calm, self.tidy = ends.get(CALM, math.inf), ends.get(TIDY, math.inf)
        self.faults = only(Fault, events)
        self.cuts: dict[str, Cut] = {}
        self.lives: dict[str, list[Life]] = defaultdict(list)
        self.files: dict[str, str] = {}  # The snapshot that each exported file holds.
        self._removed: set[str] = set()
        for command in self.commands:
            self._note(command)
        for link in self.connections.values():
            if "@" not in link.export:
                self.life(link.export, link.start).connections.append(link)
        for request in self.requests:
            link = self.connections[request.connection]
            if "@" not in link.export:
                self.life(link.export, link.start).requests.append(request)
            elif request.outcome == DONE:
                self.cuts[link.export].reads.append(request)

    def runs_of(self, *words: str) -> list[Command]:
        return [command for command in self.commands if tuple(command.words[: len(words)]) == words]

    def imported_snapshot(self, command: Command) -> str | None:
        _, verb, disk, file, *_ = command.words
        return f"{disk}@{self.files[file].partition('@')[2]}" if verb == "import-diff" else None

    def _note(self, command: Command) -> None:
        match command.words:
            case ["disk", "create", disk, *_] if disk not in self.lives:
                self.lives[disk].append(Life(disk, -math.inf, None))
            case ["clone", parent, disk] if disk not in self.lives:
                self.lives[disk].append(Life(disk, -math.inf, parent))
            case ["disk", "rm", disk] if command.outcome == DONE:
                self._removed.add(disk)
            case ["trash", "restore", disk] if command.outcome != REFUSED:
                self._removed.discard(disk)
            case ["disk", "create", disk, *_] | ["clone", _, disk] if (
                    disk in self._removed and command.outcome != REFUSED):
                self._removed.remove(disk)
                origin = command.words[1] if command.words[0] == "clone" else None
                self.lives[disk].append(Life(disk, command.start, origin))
            case ["disk", "rollback", snapshot] if command.outcome == DONE:
                disk = snapshot.partition("@")[0]
                self.lives[disk].append(Life(disk, command.start, snapshot, command))
            case ["disk", "reset", disk, "--to", snapshot, *_] if command.outcome == DONE:
                self.lives[disk].append(Life(disk, command.start, snapshot, command))
            case ["disk", "export", disk, file, *_] if "@" not in disk:
                name = f"{disk}@{PurePath(file).name}"
                self.cuts[name] = Cut(name, command.start, command.end, exported=True)
                self.life(disk, command.start).cuts.append(self.cuts[name])
            case ["disk", "export" | "export-diff", snapshot, file, *_]:
                self.files[file] = snapshot
            case ["disk", "import" | "import-diff", disk, file, *_] if command.outcome != REFUSED:
                life = Life(disk, command.start, self.files[file], command, restored=True)
                self.lives[disk].append(life)
                if copy := self.imported_snapshot(command):
                    self.cuts[copy] = Cut(copy, command.end, latest_effect(command))
                    life.cuts.append(self.cuts[copy])
            case ["snapshot", "create", *names] if (command.outcome != REFUSED
                                                    or TAKEN in command.output):
                for name in names:
                    if name not in self.cuts:
                        self.cuts[name] = Cut(name, command.start, command.end)
                        life = self.life(name.partition("@")[0], command.start)
                        life.cuts.append(self.cuts[name])
                    if command.outcome != REFUSED:
                        self.cuts[name].end = command.end

    def life(self, disk: str, time: float) -> Life:
        return [life for life in self.lives[disk] if life.start <= time][-1]


def _in_plain_words(command: Command) -> Command:
    """For one disk, `snapshot create-each` promises all that `snapshot create` does."""
    match command.words:
        case ["snapshot", "create-each", name, disk]:
            return replace(command, words=["snapshot", "create", f"{disk}@{name}"])
    return command


def printed_names(commands: list[Command]) -> Iterator[tuple[Command, str, str, str]]:
    """Each with its export, host and token."""
    for command in commands:
        if (command.words[:2] in (["disk", "attach"], ["disk", "migrate"])
                and command.words[-1] == "--json" and command.outcome == DONE):
            for entry in json.loads(command.output):
                export, _, token = entry["export"].partition("~")
                yield command, first_name(export), entry["host"], token


def first_name(name: str) -> str:
    """A disk is renamed by giving it another ending: `.r0`, `.r1` and so on."""
    return re.sub(r"\.r\d+", "", name)


def latest_effect(command: Command) -> float:
    """One that hung or crashed has promised nothing."""
    late = STILL_OPEN in command.output or OPEN not in command.output
    return math.inf if command.outcome == UNANSWERED and late else command.end
