"""Holds each refusal of a disk as in use against the clients that it had had: promise 3b."""

import json
import math
import re

from .findings import Findings, Promise
from .history import History
from .outages import ROLL_CALL
from .record import DONE, ENDING, HOLD, IN_USE, Command, Connection

WHERE = re.compile(rf"{IN_USE} on (\w+)")
VERBS = ("attach", "detach", "rm", "rename", "reset", "rollback")
LETTING_GO = 3.0  # With no fault, a host has recorded by then that a client has closed its disk.


def check_holds(history: History, findings: Findings) -> None:
    for command in history.runs_of("disk"):
        if command.words[1] not in VERBS:
            continue
        disk = command.words[2].partition("@")[0]
        links = [link for life in history.lives[disk] for link in life.connections
                 if not link.second_process]
        attach = command.words[1] == "attach"
        # A disk with no recorded connection is QEMU's, which `check_naps` judges.
        if IN_USE in command.output and (links or attach):
            findings.check(Promise.VANISHED, _is_transferred(disk, command, history)
                           or any(_may_hold(link, command, history)
                                  for link in _latest(links, command)),
                           "long after its last client", command)
        elif command.outcome == DONE and attach:
            findings.checked[Promise.VANISHED] += any(link.vanished and link.end < command.start
                                                      for link in links)


def _is_transferred(disk: str, refusal: Command, history: History) -> bool:
    """An import is a client too."""
    return any(run.start < refusal.end and refusal.start < _recorded(run.end, history)
               for run in history.runs_of("disk", "import-diff", disk))


def _latest(links: list[Connection], refusal: Command) -> list[Connection]:
    """A client that has come back holds the disk by its new connection, and not by the old."""
    back: dict[tuple[str, str], float] = {}
    for link in sorted(links, key=lambda link: link.start):
        if link.opened is not None and link.opened < refusal.start:
            back[link.host, link.token] = link.start
    return [link for link in links
            if _recorded_end(link) >= back.get((link.host, link.token), -math.inf)]


def _recorded_end(link: Connection) -> float:
    """A host may see a connection for longer than its client does."""
    return link.end + (HOLD if link.vanished else LETTING_GO)


def _may_hold(link: Connection, refusal: Command, history: History) -> bool:
    """Soon after its end. Or until force, if the host that is named never saw its client go."""
    if link.start > refusal.end:
        return False
    due = link.end + HOLD if link.vanished or link.dropped else _recorded(link.end, history)
    if refusal.start < due:
        return True
    return (link.host in WHERE.findall(refusal.output)
            and (link.dropped or _hung_up(link) or _restarted(link, due, history)
                 or link.vanished and _moved(link, due, history))
            and refusal.start < _forced(link, history))


def released_at(link: Connection, history: History) -> float:
    """When its host had surely recorded that its client had closed the disk, if ever."""
    due = _recorded(link.end, history)
    stays = link.dropped or link.vanished or _hung_up(link) or _restarted(link, due, history)
    return math.inf if stays else due


def _hung_up(link: Connection) -> bool:
    """Relayed, and with no goodbye, which may be the doing of a proxy."""
    return link.relayed and not (link.let_go or link.vanished or link.refused)


def _recorded(closed: float, history: History) -> float:
    """The time by which a host has recorded a close. Each fault until then puts it off."""
    due = closed + LETTING_GO
    for fault in sorted(history.faults, key=lambda fault: fault.start):
        if fault.targets and fault.kind != "absent" and fault.start < due:
            of_etcd = any(name.startswith("etcd") for name in fault.targets)
            due = max(due, fault.end + LETTING_GO + ROLL_CALL * of_etcd)
    return min(due, closed + HOLD)


def _restarted(link: Connection, due: float, history: History) -> bool:
    return any(fault.kind in ENDING and link.host in fault.targets
               and link.start < fault.end and fault.start < due for fault in history.faults)


def _moved(link: Connection, due: float, history: History) -> bool:
    """Whether its host was seen to have lost the disk before TCP gave up."""
    answers = [info for info in history.runs_of("disk", "info", link.export)
               if info.outcome == DONE and info.start > link.start]
    last = next((info.start for info in answers if info.start > due), math.inf)
    return any(json.loads(info.output)["owner"] != link.host
               for info in answers if info.start <= last)


def _forced(link: Connection, history: History) -> float:
    """An attach spares, on its own host, the process that runs it."""
    own = ["attach", link.export, "--host", link.host]
    return min((command.end for command in history.runs_of("disk")
                if command.words[2:3] == [link.export] and "--force" in command.words
                and command.outcome == DONE and command.start > link.end
                and (link.relayed or command.words[1:5] != own)), default=math.inf)
