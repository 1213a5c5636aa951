"""Holds the waits in each drill against the promises about time: 10 and 11."""

from collections.abc import Iterator

from .findings import Findings, Promise
from .history import History
from .record import AWAY, DONE, DRILL, Fault

LONGEST_PAUSE = 0.1
LONGEST_FAILOVER = 3.0


def check_drills(history: History, findings: Findings) -> None:
    for drill in history.faults:
        if drill.kind == DRILL:
            check = _check_pauses if drill.targets[0].startswith("node") else _check_failover
            harms = sorted({fault.kind for fault in history.faults
                            if drill.start < fault.start < drill.end and fault.kind != AWAY})
            role = "nodes" if check is _check_pauses else "hosts"
            if waits := list(check(history, drill, findings)):
                kind = f"drills of {role} ({', '.join(harms)})"
                findings.waits.setdefault(kind, []).append(max(waits))


def _check_pauses(history: History, drill: Fault, findings: Findings) -> Iterator[float]:
    for sent in history.requests:
        if sent.start < drill.end and drill.start < sent.end:
            findings.check(Promise.PAUSE, sent.end - sent.start <= LONGEST_PAUSE,
                           f"{sent.end - sent.start:.3f} s for", sent, "in", drill)
            yield sent.end - sent.start


def _check_failover(history: History, drill: Fault, findings: Findings) -> Iterator[float]:
    links = history.connections
    for disk in {link.export for link in links.values() if link.host in drill.targets
                 and link.opened and link.opened < drill.start < link.end}:
        served = min((sent.end for sent in history.requests
                      if sent.outcome == DONE and sent.changes and sent.start > drill.start
                      and links[sent.connection].export == disk
                      and links[sent.connection].host not in drill.targets), default=drill.end)
        findings.check(Promise.FAILOVER, served - drill.start <= LONGEST_FAILOVER, disk,
                       f"took no write for {served - drill.start:.3f} s in", drill)
        yield served - drill.start
