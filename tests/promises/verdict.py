"""The checker: from records to findings. It touches no cluster."""

import dataclasses
from collections.abc import Iterable

from .answers import check_copies, check_errors, with_idle_zeroings_as_reads
from .attachments import Attachments, check_admissions
from .contents import Contents
from .findings import Findings, Promise
from .history import History
from .holds import check_holds
from .ledger import Ledger
from .outages import Outages
from .ownership import Ownership
from .presence import Presence
from .privacy import check_cache_files
from .record import (AWAY, CLEARED, DRILL, EMPTY, SKEW, TIDY, Cached, Command, Demand, Event, Fault,
                     Nap, Shape, Sighting, Storm, only)
from .removals import check_removals
from .room import Room
from .storm_verdict import check_storm, check_storms_left
from .timing import check_drills
from .tokens import check_tokens
from .upkeep import check_idle_disks, check_naps

DEMANDED_BY = {TIDY: Promise.LEFTOVERS, EMPTY: Promise.SPACE, CLEARED: Promise.SPACE}


def judge(records: Iterable[list[Event]], machines: list[Event] | None = None) -> Findings:
    """With `machines`, what those recorded in Unix time while all the `records` were made."""
    findings = Findings()
    spans = []
    commands: list[Command] = []  # In Unix time.
    for events in records:
        shape = only(Shape, events)[0]
        history = History(with_idle_zeroings_as_reads(
            [*events, *_shifted(only(Fault, machines or []), shape.epoch)], shape))
        contents = Contents(history, findings)
        for lives in history.lives.values():
            ownership = Ownership(history, lives)
            ownership.check(findings)
            check_tokens(lives, findings)
            Attachments(history, lives).check(findings)
            fences = ownership.fenced_at()
            for life in lives:
                contents.check(life, fences)
        check_admissions(history, findings)
        check_errors(history, shape, findings)
        check_cache_files(history, only(Cached, events), findings)
        check_drills(history, findings)
        check_copies(history, shape, findings)
        Presence(history.spoken, history.faults, shape.copies).check(findings)
        check_holds(history, findings)
        check_removals(history, findings)
        check_naps(only(Nap, events), history.faults, findings)
        check_idle_disks(history, findings)
        Ledger(history).check(findings)
        _tally(events, history.spoken, shape, findings)
        commands += [dataclasses.replace(command, start=command.start + shape.epoch,
                                         end=command.end + shape.epoch)
                     for command in history.spoken if machines]
        spans.append(history.commands[-1].end - history.commands[0].start)
    _tally(machines or [], commands, dataclasses.replace(shape, epoch=0.0), findings)
    findings.seconds = max(spans) if machines else sum(spans)
    return findings


def _shifted(faults: list[Fault], epoch: float) -> list[Fault]:
    """On a clock that read zero at `epoch`: the part that surely held, or all that may be AWAY."""
    return [dataclasses.replace(fault, start=fault.start - epoch + skew,
                                end=fault.end - epoch - skew)
            for fault in faults for skew in [-SKEW if fault.kind == AWAY else SKEW]]


def _tally(events: list[Event], commands: list[Command], shape: Shape, findings: Findings) -> None:
    for demand in only(Demand, events):
        promise = DEMANDED_BY.get(demand.what, Promise.PROGRESS)
        findings.check(promise, demand.met, "not met:", demand.what,
                       f"from {demand.start:.3f} to {demand.end:.3f}", demand.detail)
    faults, storms = only(Fault, events), only(Storm, events)
    outages, room = Outages(faults, commands), Room(commands, shape.copies)
    for storm in storms:
        check_storm(storm, outages, room, findings)
    check_storms_left(only(Command, events), storms, outages, shape.epoch, findings)
    harms = [fault for fault in faults if fault.kind not in ("absent", AWAY, DRILL)]
    findings.faults.update(fault.kind for fault in harms)
    findings.faults_in_boots += sum(
        any(storm.booted and storm.booted < fault.end and fault.start < storm.stopped
            for storm in storms) for fault in harms)
    for sighting in only(Sighting, events):
        findings.sightings[sighting.what] += sighting.count
