"""The checker: from records to findings. It touches no cluster."""

import dataclasses
from collections.abc import Iterable

from .answers import check_copies, check_errors, check_storm, check_storms_left
from .contents import Contents
from .findings import Findings, Promise
from .history import History
from .ledger import Ledger
from .ownership import Ownership
from .record import EMPTY, TIDY, Command, Demand, Event, Fault, Shape, Storm, only
from .upkeep import check_holds, check_idle_disks

SKEW = 0.25  # Machines' clocks must agree within this.
DEMANDED_BY = {TIDY: Promise.LEFTOVERS, EMPTY: Promise.SPACE}


def judge(records: Iterable[list[Event]], machines: list[Event] | None = None) -> Findings:
    """With `machines`, what those recorded in Unix time while all the `records` were made."""
    findings = Findings()
    spans = []
    for events in records:
        shape = only(Shape, events)[0]
        history = History([*events, *_certain(only(Fault, machines or []), shape.epoch)])
        contents = Contents(history, findings)
        for lives in history.lives.values():
            ownership = Ownership(history, lives)
            ownership.check(findings)
            fences = ownership.fenced_at()
            for life in lives:
                contents.check(life, fences)
        check_errors(history, findings)
        check_copies(history, shape, findings)
        check_storms_left(only(Command, events), only(Storm, events), history.faults, findings)
        check_holds(history, findings)
        check_idle_disks(history, findings)
        Ledger(history).check(findings)
        _tally(events, findings)
        spans.append(history.commands[-1].end - history.commands[0].start)
    _tally(machines or [], findings)
    findings.seconds = max(spans) if machines else sum(spans)
    return findings


def _certain(faults: list[Fault], epoch: float) -> list[Fault]:
    """The part of each fault that surely held, on a clock that read zero at `epoch`."""
    return [dataclasses.replace(fault, start=fault.start - epoch + SKEW,
                                end=fault.end - epoch - SKEW) for fault in faults]


def _tally(events: list[Event], findings: Findings) -> None:
    for demand in only(Demand, events):
        promise = DEMANDED_BY.get(demand.what, Promise.PROGRESS)
        findings.check(promise, demand.met, "not met:", demand.what,
                       f"from {demand.start:.3f} to {demand.end:.3f}", demand.detail)
    for storm in only(Storm, events):
        check_storm(storm, only(Fault, events), findings)
    findings.faults.update(fault.kind for fault in only(Fault, events) if fault.kind != "absent")
