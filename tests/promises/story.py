"""Made-up records, in which tests of the checker plant violations."""

import itertools
import json

import pytest

from .findings import Promise
from .record import DONE, Command, Connection, Event, Request, Shape
from .stamp import ZERO
from .verdict import judge


class Story:
    """A record in which each step takes one second, and begins when the last has ended."""

    def __init__(self) -> None:
        self.events: list[Event] = [Shape(copies=2, nodes=3)]
        self.untold = {Promise.ADMITTED}  # It leaves out how its clients got their names.
        self._clock = itertools.count()
        self.command("disk create a --size 4096")
        self.vm = self.open("a", "host0")

    def now(self) -> int:
        return next(self._clock)

    def command(self, line: str, outcome: str = DONE, output: str = "") -> Command:
        command = Command(line.split(), self.now(), self.now(), outcome, output)
        self.events.append(command)
        return command

    def open(self, export: str, host: str, sectors: int = 8, token: str = "") -> Connection:
        link = Connection(self.now(), export, host, self.now(), self.now(), 1e9, sectors=sectors,
                          token=token, proxied=bool(token))
        self.events.append(link)
        return link

    def write(self, link: Connection, stamp: int, outcome: str = DONE, at: int = 0) -> Request:
        kind = "trim" if stamp == ZERO else "write"
        self.events.append(
            sent := Request(link.id, kind, at, at + 1, stamp, self.now(), self.now(), outcome))
        return sent

    def read(self, link: Connection, *stamps: int) -> Request:
        runs = [(at, at + 1, stamp) for at, stamp in enumerate(stamps)]
        self.events.append(
            sent := Request(link.id, "read", 0, len(runs), 0, self.now(), self.now(), DONE, runs))
        return sent

    def snapshot(self, name: str, *stamps: int) -> Command:
        command = self.command(f"snapshot create {name}")
        self.read(self.open(name, "host2"), *stamps)
        return command

    def status(self, at: float, *fills: float, kept_back: int = 0) -> None:
        """It names a node for each."""
        nodes = [{"name": f"node{n}", "domain": f"rack{n}", "up": True, "draining": False,
                  "log": {"used_bytes": 0},
                  "pool": {"used_bytes": fill * 100, "capacity_bytes": 100}}
                 for n, fill in enumerate(fills)]
        answer = {"health": "degraded", "problems": [], "nodes": nodes, "hosts": [],
                  "kept_back_bytes": kept_back, "log": {"used_bytes": 0},
                  "pool": {"used_bytes": sum(fills) * 100,
                           "capacity_bytes": len(fills) * 100 - kept_back}}
        self.events.append(Command(["status", "--json"], at, at, DONE, json.dumps(answer)))

    def expect(self, promise: Promise, planted: bool) -> None:
        found = {broken for broken, _ in judge([self.events]).violations} - self.untold
        assert found == ({promise} if planted else set())


both = pytest.mark.parametrize("planted", [False, True])
