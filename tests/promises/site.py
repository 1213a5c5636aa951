"""What a run's operators share."""

import itertools
import random
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

from .guest import sweep
from .pond import Pond
from .record import DONE, MISSING, REFUSED, TAKEN, TENANT, Command

_numbers = itertools.count()


def any_of(names: list[str], rng: random.Random) -> list[str]:
    """One of a list that other threads change, if it has any."""
    names = names.copy()
    return rng.sample(names, min(1, len(names)))


@dataclass
class Site:
    """Disks and snapshots are listed while their contents can be known."""

    pond: Pond
    edges: list[int]
    prefix: str  # Of its disks. Others share the cluster.
    folder: Path  # For exported files.
    end: float  # Of the faults.
    disks: list[str] = field(default_factory=list)
    snapshots: list[str] = field(default_factory=list)
    has_tenant: bool = False
    calm: threading.Event = field(default_factory=threading.Event)  # Start nothing new.
    over: threading.Event = field(default_factory=threading.Event)  # Give up what was started.

    def prefixes(self) -> list[str]:
        """Of its disks in every tenant that it has made."""
        return [self.prefix, *[f"{TENANT}:{self.prefix}"] * self.has_tenant]

    def insist(self, *words: str) -> Command:
        """Repeats a command until it is answered."""
        while not (command := self.pond.command(*words)).answered and not self.over.wait(0.2):
            pass
        return command

    def make(self, *words: str) -> bool:
        """Whether the new name exists, through this command or an unanswered try of it."""
        command = self.insist(*words)
        return command.outcome == DONE or (
            command.outcome == REFUSED and TAKEN in command.output)

    def unmake(self, *words: str) -> bool:
        """Whether the old name is gone, through this command or an unanswered try of it."""
        command = self.insist(*words)
        return command.outcome == DONE or (command.outcome == REFUSED and MISSING in command.output)

    def destages(self, host: str) -> bool:
        """Whether a new disk can be written there, and detached."""
        disk, deadline = f"{self.prefix}probe-{next(_numbers)}", time.monotonic() + 30
        if not self.make("disk", "create", disk, "--size", "65536"):
            return False
        written = sweep(self.pond, disk, host, "write", lambda: time.monotonic() > deadline)
        return (self.pond.command("disk", "detach", disk, "--force").outcome == DONE
                and self.pond.command("disk", "rm", disk).outcome == written == DONE)

    def read_whole(self, export: str, host: str, patience: float) -> bool:
        deadline = time.monotonic() + patience
        return DONE == sweep(self.pond, export, host, "read",
                             lambda: self.over.is_set() or time.monotonic() > deadline)
