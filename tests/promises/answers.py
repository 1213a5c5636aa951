"""Holds errors and acknowledgements against the faults and commands of their time."""

import bisect

from .findings import Findings, Promise
from .history import History
from .record import DONE, ENDING, UNANSWERED, Shape
from .room import Room

BLOCK_SECTORS = 8


def check_errors(history: History, findings: Findings) -> None:
    """The only errors are a write's ENOSPC in a full pool, and any on a snapshot being removed.

    Zeroing a part of a block stores the rest of it, and so counts as a write.
    EPERM on a disk is for `Ownership` to judge.
    """
    room = Room(history.spoken)
    removals: dict[str, float] = {}
    for command in history.runs_of("snapshot", "rm"):
        removals.setdefault(command.words[2], command.start)
    for sent in history.requests:
        export = history.connections[sent.connection].export
        if sent.outcome == "ENOSPC":
            in_part = sent.first % BLOCK_SECTORS or sent.last % BLOCK_SECTORS
            if sent.kind != "write" and not (sent.changes and in_part):
                findings.broken(Promise.OVERLOAD, export, "refused", sent)
            elif room.was_ample(sent.start, sent.end):
                findings.broken(Promise.OVERLOAD, export, "had room for", sent)
        elif sent.outcome != UNANSWERED and (sent.outcome != "EPERM" or "@" in export):
            excused = sent.outcome == DONE or removals.get(export, sent.end) < sent.end
            findings.check(Promise.NO_ERRORS, excused, export, sent)


def check_copies(history: History, shape: Shape, findings: Findings) -> None:
    """No write is both sent and acknowledged while too few nodes run."""
    writes = sorted((sent for sent in history.requests if sent.changes),
                    key=lambda sent: sent.start)
    starts = [sent.start for sent in writes]
    outages = [(fault, node) for fault in history.faults
               if fault.kind in (*ENDING, "freeze", "absent")
               for node in fault.targets if node.startswith("node")]
    for start in {fault.start for fault, _ in outages}:
        ends = sorted(fault.end for fault, _ in outages if fault.start <= start < fault.end)
        too_many = shape.nodes - shape.copies + 1
        if len(ends) >= too_many:
            end = ends[-too_many]
            for sent in writes[bisect.bisect(starts, start) : bisect.bisect(starts, end)]:
                findings.check(Promise.COPIES, sent.outcome != DONE or sent.end >= end,
                               f"too few nodes ran from {start} to {end} for", sent)
