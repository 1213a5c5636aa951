"""Holds errors and acknowledgements against the faults and commands of their time."""

import bisect
from collections.abc import Iterator
from dataclasses import replace

from .findings import Findings, Promise
from .history import History
from .record import DONE, ENDING, REFUSED, UNANSWERED, Event, Fault, Request, Shape, only
from .room import Room
from .stamp import ZERO

BLOCK_SECTORS = 8
ZEROING_WAITS = 180.0  # For the cleaner, before even a part of a disk's own block is refused.


def check_errors(history: History, shape: Shape, findings: Findings) -> None:
    """The only errors are a write's ENOSPC in a full pool, and any on a snapshot being removed.

    EPERM on a disk is for `Ownership` to judge.
    """
    room = Room(history.spoken, shape.copies)
    removals: dict[str, float] = {}
    for command in history.runs_of("snapshot", "rm"):
        if command.outcome != REFUSED:
            removals.setdefault(command.words[2], command.start)
    for sent in history.requests:
        export = history.connections[sent.connection].export
        if sent.outcome == "ENOSPC":
            if not _needs_room(history, export, sent):
                findings.broken(Promise.OVERLOAD, export, "refused", sent)
            elif not room.was_full(sent.start, sent.end):
                findings.broken(Promise.OVERLOAD, export, "had room for", sent)
        elif sent.outcome != UNANSWERED and (sent.outcome != "EPERM" or "@" in export):
            excused = sent.outcome == DONE or removals.get(export, sent.end) < sent.end
            findings.check(Promise.NO_ERRORS, excused, export, sent)


def _needs_room(history: History, disk: str, sent: Request) -> bool:
    """Zeroing a part of a block stores the rest of it, and frees nothing if a snapshot has it."""
    if sent.kind == "write":
        return True
    if not (sent.changes and (sent.first % BLOCK_SECTORS or sent.last % BLOCK_SECTORS)):
        return False
    life = history.life(disk, history.connections[sent.connection].start)
    return (life.parent is not None or any(cut.start < sent.end for cut in life.cuts)
            or sent.end - sent.start >= ZEROING_WAITS)


def check_copies(history: History, shape: Shape, findings: Findings) -> None:
    """No write is both sent and acknowledged while too few nodes run."""
    for sent, start, end in _sent_to_too_few(history.requests, history.faults, shape):
        findings.check(Promise.COPIES, sent.outcome != DONE or sent.end >= end,
                       f"too few nodes ran from {start} to {end} for", sent)


def with_idle_zeroings_as_reads(events: list[Event], shape: Shape) -> list[Event]:
    """One that too few nodes could have stored must have found zeros, and can change nothing."""
    idle = {id(sent) for sent, _, end in
            _sent_to_too_few(only(Request, events), only(Fault, events), shape)
            if sent.kind != "write" and sent.outcome == DONE and sent.end < end}
    return [replace(event, kind="read", runs=[(event.first, event.last, ZERO)])
            if isinstance(event, Request) and id(event) in idle else event for event in events]


def _sent_to_too_few(requests: list[Request], faults: list[Fault],
                     shape: Shape) -> Iterator[tuple[Request, float, float]]:
    """Each change that was sent while too few nodes ran, and from when until when that was."""
    writes = sorted((sent for sent in requests if sent.changes), key=lambda sent: sent.start)
    starts = [sent.start for sent in writes]
    outages = [(fault, node) for fault in faults if fault.kind in (*ENDING, "freeze", "absent")
               for node in fault.targets if node.startswith("node")]
    for start in {fault.start for fault, _ in outages}:
        ends = sorted(fault.end for fault, _ in outages if fault.start <= start < fault.end)
        too_many = shape.nodes - shape.copies + 1
        if len(ends) >= too_many:
            end = ends[-too_many]
            for sent in writes[bisect.bisect(starts, start) : bisect.bisect(starts, end)]:
                yield sent, start, end
