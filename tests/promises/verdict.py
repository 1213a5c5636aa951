"""The checker: from records to findings. It touches no cluster."""

from collections.abc import Iterable

from .answers import check_copies, check_errors, check_names
from .contents import Contents
from .findings import Findings, Promise
from .history import History
from .ownership import Ownership
from .record import Demand, Event, Shape, only


def judge(records: Iterable[list[Event]]) -> Findings:
    findings = Findings()
    for events in records:
        history = History(events)
        contents = Contents(history, findings)
        for life in history.lives:
            ownership = Ownership(history, life)
            ownership.check(findings)
            contents.check(life, ownership.fenced_at())
        check_errors(history, findings)
        check_copies(history, only(Shape, events)[0], findings)
        check_names(history, findings)
        for demand in only(Demand, events):
            findings.check(Promise.PROGRESS, demand.met, "not met:", demand.what,
                           f"from {demand.start:.3f} to {demand.end:.3f}", demand.detail)
        findings.faults.update(fault.kind for fault in history.faults)
        findings.seconds += history.commands[-1].end - history.commands[0].start
    return findings
