"""Holds the waits in each drill against the promises about time: 10 and 11."""

from collections.abc import Iterator

from .findings import Findings, Promise
from .history import History
from .record import AWAY, DONE, DRILL, Fault

LONGEST_PAUSE = 0.1
LONGEST_FAILOVER = 3.0


def check_drills(history: History, findings: Findings) -> None:
    for drill in history.faults:
        for role, check in (("node", _check_pauses), ("host", _check_failover)):
            if drill.kind != DRILL or not any(name.startswith(role) for name in drill.targets):
                continue
            harms = sorted({fault.kind for fault in history.faults
                            if drill.start < fault.start < drill.end and fault.kind != AWAY})
            if waits := list(check(history, drill, findings)):
                kind = f"drills of {role}s ({', '.join(harms)})"
                findings.waits.setdefault(kind, []).append(max(waits))


def _stranded_disks(history: History, drill: Fault) -> set[str]:
    return {link.export for link in history.connections.values() if link.host in drill.targets
            and link.opened and link.opened < drill.start < link.end}


def _check_pauses(history: History, drill: Fault, findings: Findings) -> Iterator[float]:
    stranded = _stranded_disks(history, drill)
    for sent in history.requests:
        if (sent.start < drill.end and drill.start < sent.end
                and history.connections[sent.connection].export not in stranded):
            findings.check(Promise.PAUSE, sent.end - sent.start <= LONGEST_PAUSE,
                           f"{sent.end - sent.start:.3f} s for", sent, "in", drill)
            yield sent.end - sent.start


def _check_failover(history: History, drill: Fault, findings: Findings) -> Iterator[float]:
    links = history.connections
    for disk in _stranded_disks(history, drill):
        served = min((sent.end for sent in history.requests
                      if sent.outcome == DONE and sent.changes and sent.start > drill.start
                      and links[sent.connection].export == disk
                      and links[sent.connection].host not in drill.targets), default=drill.end)
        findings.check(Promise.FAILOVER, served - drill.start <= LONGEST_FAILOVER, disk,
                       f"took no write for {served - drill.start:.3f} s in", drill)
        yield served - drill.start
