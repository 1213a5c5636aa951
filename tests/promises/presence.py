"""Holds what commands said of who is up against when each process ran: promise 7c."""

import json
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from .echoes import Echoes
from .findings import Findings, Promise
from .outages import Outages
from .record import (AWAY, DONE, DRAINED, ENDING, NO_SOCKET, REFUSED, ROLL_CALLS, UNKNOWN,
                     UNREADABLE, Command, Fault)

FRESH = 0.5  # How old a heartbeat may be, for its sender to be called up.
GRACE = 3.0  # How long one that is back may take to be heard, once the managers work.


class Presence:
    """`faults` must surely have held. A process that is not AWAY must surely have run."""

    def __init__(self, commands: list[Command], faults: list[Fault], copies: int) -> None:
        self._commands, self._outages, self._copies = commands, Outages(faults, commands), copies
        self._away: dict[str, list[tuple[float, float]]] = defaultdict(list)
        self._echoes = Echoes(faults)
        self._removals = [fault for fault in faults if fault.kind == DRAINED]
        self._stopped: dict[str, list[Fault]] = defaultdict(list)
        for fault in faults:
            for name in fault.targets:
                if fault.kind == AWAY:
                    self._away[name].append((fault.start, self._heard(fault.end)))
                elif fault.kind in (*ENDING, "freeze"):
                    self._stopped[name].append(fault)
        # A blank pool cannot catch up while its partner's copies cannot be read.
        self._blank = [(name, wipe.start, self._heard(errors.end))
                       for errors in faults if errors.kind == UNREADABLE
                       for wipe in faults if wipe.kind == "wipe" for name in wipe.targets
                       if errors.start < wipe.start < errors.end and name not in errors.targets]

    def check(self, findings: Findings) -> None:
        known: dict[str, dict[str, float]] = {"node": {}, "host": {}}  # And since when.
        for command in sorted(self._commands, key=lambda command: command.end):
            if command.outcome == REFUSED and NO_SOCKET in command.output:
                findings.check(Promise.PRESENCE, all(self._was_away(host, command)
                                                     for host in known["host"]), command)
            if command.outcome != DONE or command.words not in ROLL_CALLS:
                continue
            answer = json.loads(command.output)
            if command.words[0] == "status":
                self._check_health(command, answer, findings)
            for role, entries in self._lists(command, answer):
                said = {_name(role, entry["name"]): entry["up"] for entry in entries}
                for name in said:
                    known[role].setdefault(name, command.end)
                for name, since in known[role].items():
                    if name in said or since < command.start:
                        self._check_one(command, name, said.get(name), findings)

    def _lists(self, command: Command, answer: Any) -> Iterator[tuple[str, list[Any]]]:
        """In an outage of etcd, `status` may say that it does not know."""
        if command.words[0] != "status":
            yield command.words[0], answer
        elif not (answer["health"] == "unavailable"
                  and any(UNKNOWN in str(problem.values()) for problem in answer["problems"])
                  and self._outages.unserved(command.start - GRACE, command.end)):
            yield from (("node", answer["nodes"]), ("host", answer["hosts"]))

    def _check_one(self, command: Command, name: str, up: bool | None, findings: Findings) -> None:
        kept = self._may_be_up(name, command) if up else self._was_away(name, command)
        kept |= up is False and any(_process(name) == blank and start < command.end
                                    and command.start < end for blank, start, end in self._blank)
        kept |= up is None and any(_process(name) in removal.targets and removal.start < command.end
                                   and command.start < removal.end + GRACE
                                   for removal in self._removals)
        findings.check(Promise.PRESENCE, kept, name,
                       {True: "was called up", False: "was called down", None: "was left out"}[up],
                       f"from {command.start:.3f} to {command.end:.3f} by", *command.words)

    def _check_health(self, command: Command, status: Any, findings: Findings) -> None:
        """`ok` means that one more node may stop, and that not every host is down."""
        if status["health"] == "ok":
            running = {_process(node["name"]) for node in status["nodes"]
                       if node["up"] and self._may_be_up(_name("node", node["name"]), command)}
            findings.check(Promise.PRESENCE, len(running) > self._copies,
                           "health was ok with only", running, "for", command)
            if status["hosts"]:
                findings.check(Promise.PRESENCE, any(host["up"] for host in status["hosts"]),
                               "health was ok with every host down for", command)

    def _may_be_up(self, name: str, command: Command) -> bool:
        name = _process(name)
        return all(self._echoes.explain(name, stop, command) for stop in self._stopped[name]
                   if stop.start < command.start - FRESH and command.end < stop.end)

    def _was_away(self, name: str, command: Command) -> bool:
        return any(start < command.end and command.start < end
                   for whose in {name, _process(name)} for start, end in self._away[whose])

    def _heard(self, back: float) -> float:
        """A process that starts needs the metadata."""
        while self._outages.unserved(back, back + GRACE):
            back += 0.25
        return back + GRACE


def _process(name: str) -> str:
    """A node's further drives are listed as `node0.1` and so on."""
    return name.partition(".")[0]


def _name(role: str, name: str) -> str:
    """As faults give it. A machine's node and host may have one name."""
    return name if role == "host" or name.startswith(role) else f"{role} {name}"
