"""Holds errors and acknowledgements against the faults and commands of their time."""

import bisect
import re

from .findings import Findings, Promise
from .history import History
from .outages import no_host, no_manager
from .record import (DONE, ENDING, NO_HOST, NO_MANAGER, NO_SPACE, STORMS, UNANSWERED, Command,
                     Fault, Shape, Storm)

WRONG = "wrong bytes"  # A storm that is cut short says so only on its standard error.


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


def check_storm(storm: Storm, faults: list[Fault], findings: Findings) -> None:
    """Faults may keep it from booting, or fail its clones and snapshots. ENOSPC may end it."""
    findings.storms.append(storm)
    findings.checked[Promise.STORM] += storm.requests
    for wrong in storm.wrong or [remark for remark in storm.remarks if WRONG in remark]:
        findings.broken(Promise.STORM, wrong)
    booted = any(remark.startswith("storm: booting") for remark in storm.remarks)
    excuses = [words for words, lost in ((NO_HOST, no_host), (NO_MANAGER, no_manager))
               if not booted and lost(faults, storm.start, storm.end)]
    for failure in storm.failures:
        if not (failure.startswith(("clone", "snapshot ")) or failure.endswith(NO_SPACE)
                or any(words in failure for words in excuses)):
            findings.broken(Promise.STORM, f"from {storm.start:.3f} to {storm.end:.3f}", failure)


def check_storms_left(commands: list[Command], storms: list[Storm], faults: list[Fault],
                      findings: Findings) -> None:
    """No more storms have left their disks than found wrong bytes, or ended in an outage."""
    left = {name for command in commands if command.words[:3] == ["disk", "ls", STORMS]
            for name in re.findall(rf"{STORMS}\w+", command.output)}
    excused = sum(bool(storm.wrong) or no_manager(faults, storm.end, storm.end) for storm in storms)
    if len(left) > excused:
        findings.broken(Promise.SPACE, left, "were left, and only", excused, "had a reason")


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
