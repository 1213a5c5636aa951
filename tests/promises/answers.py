"""Holds errors, acknowledgements and listings against the faults and commands of their time."""

import bisect
import json

from .findings import Findings, Promise
from .history import History
from .record import DONE, ENDING, REFUSED, UNANSWERED, Shape


def check_errors(history: History, findings: Findings) -> None:
    """The only errors are a write's ENOSPC, and any on a snapshot that is being removed.

    EPERM on a disk is for `Ownership` to judge.
    """
    removals: dict[str, float] = {}
    for command in history.runs_of("snapshot", "rm"):
        removals.setdefault(command.words[2], command.start)
    for sent in history.requests:
        export = history.connections[sent.connection].export
        if sent.outcome == "ENOSPC":
            if sent.kind != "write":
                findings.broken(Promise.OVERLOAD, export, "refused", sent)
        elif sent.outcome != UNANSWERED and (sent.outcome != "EPERM" or "@" in export):
            excused = sent.outcome == DONE or removals.get(export, sent.end) < sent.end
            findings.check(Promise.NO_ERRORS, excused, export, sent)


def check_copies(history: History, shape: Shape, findings: Findings) -> None:
    """No write is both sent and acknowledged while too few nodes run."""
    writes = sorted((sent for sent in history.requests if sent.kind != "read"),
                    key=lambda sent: sent.start)
    starts = [sent.start for sent in writes]
    outages = [(fault, node) for fault in history.faults if fault.kind in (*ENDING, "freeze")
               for node in fault.targets if node.startswith("node")]
    for start in {fault.start for fault, _ in outages}:
        ends = sorted(fault.end for fault, _ in outages if fault.start <= start < fault.end)
        too_many = shape.nodes - shape.copies + 1
        if len(ends) >= too_many:
            end = ends[-too_many]
            for sent in writes[bisect.bisect(starts, start) : bisect.bisect(starts, end)]:
                findings.check(Promise.COPIES, sent.outcome != DONE or sent.end >= end,
                               f"too few nodes ran from {start} to {end} for", sent)


def check_names(history: History, shape: Shape, findings: Findings) -> None:
    """A listing has what was made and not removed, and nothing that was refused or removed."""
    made: dict[str, set[str]] = {}
    removed: dict[str, set[str]] = {}
    for command in history.commands:
        match command.words:
            case ["disk", "create", name, *_] | ["clone", _, name]:
                made.setdefault(name, set()).add(command.outcome)
            case ["snapshot", "create", *names]:
                for name in names:
                    made.setdefault(name, set()).add(command.outcome)
            case ["disk" | "snapshot", "rm", name]:
                removed.setdefault(name, set()).add(command.outcome)
            case ["disk", "ls", "--json"] if command.outcome == DONE:
                listed = {disk["name"] for disk in json.loads(command.output)
                          if disk["name"].startswith(shape.prefix)}
                _compare(listed, {name for name in made if "@" not in name},
                         made, removed, findings)
            case ["snapshot", "ls", disk, "--json"] if command.outcome == DONE:
                listed = {f"{disk}@{entry['name']}" for entry in json.loads(command.output)}
                _compare(listed, {name for name in made if name.startswith(f"{disk}@")},
                         made, removed, findings)


def _compare(listed: set[str], known: set[str], made: dict[str, set[str]],
             removed: dict[str, set[str]], findings: Findings) -> None:
    for name in listed | known:
        creations, removals = made.get(name, set()), removed.get(name, set())
        must = DONE in creations and removals <= {REFUSED}
        may = not creations <= {REFUSED} and DONE not in removals
        findings.check(Promise.NAMES, may if name in listed else not must, name,
                       "is listed" if name in listed else "is not listed",
                       "after creations", creations, "and removals", removals)
