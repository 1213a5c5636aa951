"""Holds what commands said, and what listings showed, against each other: promise 7.

Each fact, such as whether a name exists or a disk's size, is a register that commands write.
"""

import json
import math
import re
from collections import defaultdict
from typing import Any

from .findings import Findings, Promise
from .history import History, first_name, latest_effect
from .record import (
    DONE, MISSING, REFUSED, TAKEN, TEMPORARY, UNANSWERED, Command, Connection, upgraded_at)
from .register import Register, Span
from .stamp import SECTOR

NO_DISK = re.compile(rf"{MISSING} disk named (\S+);")
NO_LIMITS = (1, 0)

Fact = tuple[str, str]  # What of which name.


class Ledger:
    def __init__(self, history: History) -> None:
        self._history = history
        self._writes: dict[Fact, list[Span]] = defaultdict(list)
        self._reads: dict[Fact, list[Span]] = defaultdict(list)
        self._temporaries: dict[tuple[str, str], list[Command]] = defaultdict(list)
        self._codes: dict[object, int] = {}
        self._opened = [link for link in history.connections.values() if link.opened is not None]
        self._sizes = {link.export: link.sectors * SECTOR
                       for link in self._opened if "@" in link.export}
        self._retried: set[tuple[str, ...]] = set()
        for command in history.spoken:
            self._note_command(command)
            if command.outcome == UNANSWERED:
                self._retried.add(tuple(command.words))
        for command in sorted(history.spoken, key=lambda each: each.start):
            match command.words:
                case ["clone", parent, name] if command.outcome != REFUSED:
                    self._inherit_limits(command, parent.partition("@")[0], name)
        self._names = [name for what, name in self._writes if what == "existence"]
        for command in history.spoken:
            self._note_answer(command)
        for link in self._opened:
            self._note_size(link)

    def check(self, findings: Findings) -> None:
        absent, unknown = self._code(False), self._code(...)
        values = list(self._codes)
        for fact, reads in self._reads.items():
            writes = self._writes[fact]
            done = [span for span in writes
                    if isinstance(span.source, Command) and span.source.outcome == DONE]
            known = min((span.end for span in done), default=math.inf)
            if fact[0] == "existence":
                known = -math.inf
                writes = [*writes, Span(known, known, absent, "the start")]
            if any(span.stamp == unknown for span in writes):
                continue  # A size that no reader saw, in a run that was cut short.
            reads = [read for read in reads if read.start > known]
            register = Register(writes, done + reads)
            for read in reads:
                write = register.source(read)
                hider = write and register.hider(write, read)
                findings.check(Promise.COMMANDS, bool(write and not hider), " of ".join(fact),
                               "was", values[read.stamp], "for", read.source,
                               "after", hider and hider.source)
        self._check_growth(findings)
        self._check_temporaries(findings)

    def _check_temporaries(self, findings: Findings) -> None:
        """One import or export must span every sighting of a temporary name.

        An import that succeeds has renamed its own. Any other's may stay until all is tidy.
        """
        def end(run: Command) -> float:
            renamed = run.outcome == DONE and run.words[1] == "import"
            return run.end if renamed else self._history.tidy

        for (verb, name), sightings in self._temporaries.items():
            runs = [run for word in (verb, f"{verb}-diff")
                    for run in self._history.runs_of("disk", word)]
            spanned = any(all(run.start < seen.end and seen.start < end(run) for seen in sightings)
                          for run in runs)
            findings.check(Promise.LEFTOVERS, spanned, name, "was left behind, for", sightings[-1])

    def _check_growth(self, findings: Findings) -> None:
        for command in self._history.runs_of("disk", "resize"):
            if command.outcome == DONE:
                life = self._history.life(command.words[2], command.start)
                size = max((link.sectors * SECTOR for link in life.connections
                            if link.opened and link.opened < command.start), default=0)
                findings.check(Promise.COMMANDS, int(command.words[4]) >= size,
                               command, "shrank a disk of", size)

    def _note_command(self, command: Command) -> None:
        def put(what: str, name: str, value: object) -> None:
            self._add(self._writes, command, what, name, value, latest_effect(command))

        def make(name: str, size: object) -> None:
            put("size", name, size)
            self._flip(command, name, True)

        if command.outcome == REFUSED:
            return
        match command.words:
            case ["disk", "create", name, "--size", size]:
                make(name, int(size))
                put("limits", name, NO_LIMITS)
            case ["clone", parent, name]:
                make(name, self._size_of(parent))
            case ["disk", "import" | "import-diff", name, file, *_]:
                put("size", name, self._size_of(self._history.files[file]))
                put("existence", name, True)
                if snapshot := self._history.imported_snapshot(command):
                    put("existence", snapshot, True)
            case ["snapshot", "create", *names]:
                for name in names:
                    self._flip(command, name, True)
            case ["disk" | "snapshot", "rm", name] | ["snapshot", "rm", name, "--force"]:
                self._flip(command, name, False)
            case ["trash", "restore", name]:
                self._flip(command, name, True)
            case ["disk", "rename", old, new]:
                self._flip(command, old, False)
                self._flip(command, new, True)
            case ["disk", "resize", name, "--size", size]:
                put("size", name, int(size))
            case ["disk", "rollback", snapshot]:
                put("size", snapshot.partition("@")[0], self._size_of(snapshot))
            case ["disk", "reset", name, "--to", snapshot, *_]:
                put("size", name, self._size_of(snapshot))
            case ["disk", "limit", name, "--weight", weight, "--iops", iops]:
                put("limits", name, (int(weight), int(iops)))
            case ["disk", "attach", name, "--host", host, *_] if command.start > self._history.calm:
                put("owner", name, host)
            case ["disk", "detach", name] if command.start > self._history.calm:
                put("owner", name, None)

    def _inherit_limits(self, clone: Command, parent: str, name: str) -> None:
        """A clone starts with limits that its image's disk had at some moment of the command."""
        end = latest_effect(clone)
        spans = [span for span in self._writes["limits", first_name(parent)] if span.start < end]
        horizon = max((span.start for span in spans if span.end < clone.start
                       and isinstance(span.source, Command) and span.source.outcome == DONE),
                      default=-math.inf)
        stamps = {span.stamp for span in spans if span.end >= horizon}
        if horizon == -math.inf or clone.start < upgraded_at(self._history.faults):
            stamps.add(self._code(NO_LIMITS))  # As a manager before 0.9.0 always makes it.
        self._writes["limits", first_name(name)] += [
            Span(clone.start, end, stamp, clone) for stamp in stamps]

    def _flip(self, command: Command, name: str, exists: bool) -> None:
        """A first try that succeeds also says that the name was not yet so."""
        self._add(self._writes, command, "existence", name, exists, latest_effect(command))
        if command.outcome == DONE and tuple(command.words) not in self._retried:
            self._saw(command, "existence", name, not exists)

    def _note_answer(self, command: Command) -> None:
        match command.outcome, command.words:
            case "done", ["disk", "ls", *prefix, "--json"]:
                disks = json.loads(command.output)
                self._note_listing(command, "", [disk["name"] for disk in disks], *prefix)
                for disk in disks:
                    self._note_disk(command, disk)
            case "done", ["disk", "info", name, "--json"]:
                self._saw(command, "existence", name, True)
                self._note_disk(command, json.loads(command.output))
            case "done", ["snapshot", "ls", disk, "--json"]:
                self._note_listing(command, first_name(disk), [
                    f"{first_name(disk)}@{entry['name']}" for entry in json.loads(command.output)])
            case "done", ["disk", "rm", disk]:
                self._note_listing(command, first_name(disk), [])
            case "refused", (["disk", "create", name, *_] | ["clone", _, name]
                             | ["snapshot", "create", name]) if TAKEN in command.output:
                self._saw(command, "existence", name, True)
            case "refused", _ if found := NO_DISK.search(command.output):
                self._saw(command, "existence", found[1], False)

    def _note_listing(self, command: Command, disk: str, listed: list[str],
                      prefix: str = "") -> None:
        """Of a disk's snapshots, or else of the disks."""
        known = [name for name in self._names
                 if name.rpartition("@")[0] == disk and name.startswith(prefix)]
        for name in {*known, *listed}:
            self._saw(command, "existence", name, name in listed)

    def _note_disk(self, command: Command, disk: dict[str, Any]) -> None:
        name, limits = disk["name"], disk["limits"]
        self._saw(command, "size", name, disk["size"])
        self._saw(command, "limits", name, (limits["weight"], limits["iops"] or 0))
        self._saw(command, "owner", name, disk["owner"])

    def _note_size(self, link: Connection) -> None:
        assert link.opened is not None
        cut = self._history.cuts.get(link.export)
        start, end = (cut.start, cut.end) if cut else (link.start, link.opened)
        self._reads["size", link.export.partition("@")[0]].append(
            Span(start, end, self._code(link.sectors * SECTOR), link))

    def _saw(self, command: Command, what: str, name: str, value: object) -> None:
        if not (temporary := TEMPORARY.search(name)):
            self._add(self._reads, command, what, name, value, command.end)
        elif what == "existence" and value:
            self._temporaries[temporary[1], name].append(command)

    def _add(self, spans: dict[Fact, list[Span]], command: Command, what: str, name: str,
             value: object, end: float) -> None:
        """Only a disk's existence goes by the name that it has at the time."""
        name = name if what == "existence" and "@" not in name else first_name(name)
        spans[what, name].append(Span(command.start, end, self._code(value), command))

    def _size_of(self, snapshot: str) -> object:
        return self._sizes.get(first_name(snapshot), ...)

    def _code(self, value: object) -> int:
        return self._codes.setdefault(value, len(self._codes))
