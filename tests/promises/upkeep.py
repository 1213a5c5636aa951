"""Holds listings and refusals against what may, and must, happen with no command to cause it."""

import json
import math
from collections import defaultdict

from .findings import Findings, Promise
from .history import History, latest_effect, printed_names
from .outages import parted
from .record import AWAY, DONE, ENDING, Command, Fault, Nap

SILENCE_LINGERS = 5.0  # After a fault, for so long a host may still count as silent.
NOTED_LATE = 1.0  # A fault may have begun so long before it is known to hold.
UNUSED_STAY = 60.0  # For so long after its last client, a host keeps a disk.


def check_naps(naps: list[Nap], faults: list[Fault], findings: Findings) -> None:
    """Only force or a fault of its host or of nodes takes a VM's disk, for good."""
    for nap in naps:
        silenced = may_be_silent(nap.host, nap.start, nap.end, faults)
        findings.check(Promise.HELD, not nap.reset or nap.forced or silenced,
                       "was in use:", nap)
        findings.check(Promise.HELD, not (nap.reset and nap.wrote), "its old VM came back:", nap)


def may_be_silent(host: str, start: float, end: float, faults: list[Fault]) -> bool:
    """Whether the host was out then, or cut from a manager or a node; or several nodes were out."""
    start, end = start - SILENCE_LINGERS, end + NOTED_LATE
    near = [fault for fault in faults if fault.start < end and start < fault.end]
    out = {name for fault in near if fault.kind in (*ENDING, "freeze", AWAY)
           for name in fault.targets}
    cut = {name for fault in near for pair in parted(fault) if host in pair for name in pair}
    return (host in out or any(name.startswith(("node", "manager")) for name in cut)
            or sum(name.startswith("node") for name in out) > 1)


def check_idle_disks(history: History, findings: Findings) -> None:
    """A disk loses its owner only while a command or an opening can still take effect on it,
    or once it has had no client, and awaited none, for a minute."""
    causes: dict[str, list[tuple[float, float]]] = defaultdict(list)
    uses: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for link in history.connections.values():
        causes[link.export].append(
            (link.start, link.opened or (link.end if link.refused else math.inf)))
        if link.opened:
            uses[link.export].append((link.start, link.end or math.inf))
    tokens = {""}
    for command, disk, _, token in printed_names(history.commands):
        if token not in tokens:
            uses[disk].append((command.start, command.start))
        tokens.add(token)
    for command in history.commands:
        names_snapshot = command.words[1:2] == ["attach"] and "@" in command.words[2]
        if command.words[1:2] not in (["info"], ["ls"], ["disconnect"]) and not names_snapshot:
            for word in command.words:
                causes[word.partition("@")[0]].append((command.start, latest_effect(command)))
    owned: dict[str, Command] = {}
    for command in history.runs_of("disk", "info"):
        disk = command.words[2]
        if command.outcome != DONE:
            continue
        has_owner = bool(json.loads(command.output)["owner"])
        if (before := owned.get(disk)) and before.end < command.start:
            ends = [end for start, end in uses[disk] if start < command.end]
            is_unused = max(ends, default=math.inf) + UNUSED_STAY <= command.end
            if not is_unused and not any(start < command.end and before.start < end
                                         for start, end in causes[disk]):
                findings.check(Promise.IDLE, has_owner, disk, "lost its owner between", before,
                               "and", command)
        if has_owner:
            owned[disk] = command
        else:
            owned.pop(disk, None)
