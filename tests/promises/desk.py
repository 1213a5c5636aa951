"""One desktop and its operator, who snapshots, clones, rolls back, moves and removes its disk."""

import itertools
import random
import threading
import time
from dataclasses import dataclass, field

from .guest import DISK_SECTORS, Guest, sweep
from .pond import Pond
from .record import DONE, REFUSED, UNANSWERED, Command
from .stamp import SECTOR

STALL = 1.0
ZOMBIE_LIFE = 8.0


@dataclass
class Site:
    """What desks share. Disks and snapshots are listed while their contents can be known."""

    pond: Pond
    edges: list[int]
    prefix: str = ""
    disks: list[str] = field(default_factory=list)
    snapshots: list[str] = field(default_factory=list)
    desks: list["Desk"] = field(default_factory=list)
    calm: threading.Event = field(default_factory=threading.Event)  # Start nothing new.
    over: threading.Event = field(default_factory=threading.Event)  # Give up what was started.

    def insist(self, *words: str) -> Command:
        """Repeats a command until it is answered."""
        while (command := self.pond.command(*words)).outcome == UNANSWERED:
            if self.over.wait(0.2):
                break
        return command

    def make(self, *words: str) -> bool:
        """Whether the new name exists, through this command or an unanswered try of it."""
        command = self.insist(*words)
        return command.outcome == DONE or (
            command.outcome == REFUSED and "exists" in command.output)

    def read_whole(self, export: str, host: str, patience: float) -> bool:
        deadline = time.monotonic() + patience
        return DONE == sweep(self.pond, export, host, "read",
                             lambda: self.over.is_set() or time.monotonic() > deadline)


class Desk(threading.Thread):
    """Runs one command at a time on its own disk, beside its guests. No name is used twice."""

    def __init__(self, site: Site, name: str, seed: float) -> None:
        super().__init__(daemon=True, name=name)
        self._site, self._pond, self._rng = site, site.pond, random.Random(seed)
        self._names = (f"{name}-{number}" for number in itertools.count())
        self._disk = ""
        self._snapshots: list[str] = []
        self._unread: set[str] = set()
        self._litter: list[str] = []
        self._turn = threading.Lock()  # Another desk holds it while it snapshots this one's disk.
        self.guests: list[Guest] = []  # The last is the VM, and the others are its zombies.

    def run(self) -> None:
        actions = {self._snapshot: 6, self._read_snapshot: 4, self._drop_snapshot: 2,
                   self._move: 2, self._force: 2, self._start_twice: 1, self._detach: 1,
                   self._roll_back: 1, self._reset: 1, self._replace: 1, self._migrate: 2}
        with self._turn:
            self._replace()
        while not self._site.calm.wait(self._rng.uniform(0.1, 1.2)):
            with self._turn:
                self._tend()
                if self._rng.random() < 0.6:
                    self._rng.choices(list(actions), list(actions.values()))[0]()
        with self._turn:
            self._kill_guests(spare=1)
            for snapshot in list(self._unread):
                self._learn(snapshot)

    def stop(self) -> None:
        self._kill_guests()

    def revive(self) -> None:
        """Starts the VM afresh, with the attach that its host may need."""
        self._kill_guests()
        self._boot(self._host(), "--force")

    def _tend(self) -> None:
        now, vm = time.monotonic(), self.guests[-1]
        if len(self.guests) > 3 or now - vm.born > ZOMBIE_LIFE:
            self._kill_guests(spare=1)
        if now - vm.last_answer > STALL and self._rng.random() < 0.4:
            if vm.connected or self._rng.random() < 0.5:
                self._start_guest(self._host(but=vm.host))
            else:
                self._boot(self._host(), "--force")
        if self._litter:
            self._site.insist("disk", "detach", self._litter[0], "--force")
            command = self._site.insist("disk", "rm", self._litter[0])
            if command.outcome == DONE or self._rng.random() < 0.2:
                self._litter.pop(0)

    def _snapshot(self) -> None:
        """Sometimes with other desks' disks, at one instant."""
        while len(self._snapshots) >= 3:
            self._drop_snapshot()
        others = self._rng.sample(self._site.desks, self._rng.choice([0, 0, 0, 3]))
        others = [desk for desk in others if desk._disk and desk._turn.acquire(blocking=False)]
        name = next(self._names)
        snapshots = {desk: f"{desk._disk}@{name}" for desk in [self, *others]}
        if self._site.make("snapshot", "create", *snapshots.values()):
            for desk, snapshot in snapshots.items():
                desk._snapshots.append(snapshot)
                desk._unread.add(snapshot)
                self._site.snapshots.append(snapshot)
        for desk in others:
            desk._turn.release()

    def _read_snapshot(self) -> None:
        for snapshot in self._any(self._site.snapshots):
            if self._site.read_whole(snapshot, self._host(), 3):
                self._unread.discard(snapshot)

    def _learn(self, snapshot: str) -> None:
        """Clones are judged against their snapshot's contents, so it is read before it goes."""
        while snapshot in self._unread and not self._site.over.is_set():
            if self._site.read_whole(snapshot, self._host(), 10):
                self._unread.remove(snapshot)
            else:
                time.sleep(0.2)

    def _drop_snapshot(self) -> None:
        for snapshot in self._any(self._snapshots):
            self._learn(snapshot)
            self._snapshots.remove(snapshot)
            self._site.snapshots.remove(snapshot)
            self._site.insist("snapshot", "rm", snapshot)

    def _move(self) -> None:
        """The VM stops and starts elsewhere. Its zombies get a moment alone with the disk."""
        self.guests.pop().kill()
        time.sleep(self._rng.choice([0, 0, 0.6]))
        self._boot(self._host())

    def _migrate(self) -> None:
        """The destination reads beside the source, and then writes or is cancelled."""
        host = self._host(but=self.guests[-1].host)
        if self._pond.command("disk", "migrate", self._disk, "--to", host).outcome == DONE:
            destination = self._start_guest(host, writing=False)
            time.sleep(self._rng.uniform(0, 1.5))
            if self._rng.random() < 0.2:
                self.guests.pop().kill()
            else:
                destination.writing = True
                time.sleep(self._rng.uniform(0, 1.5))
        self._site.insist("disk", "migrate", self._disk, "--cancel")

    def _force(self) -> None:
        self._boot(self._host(but=self.guests[-1].host), "--force")

    def _start_twice(self) -> None:
        self._start_guest(self._host())
        self.guests.insert(0, self.guests.pop())

    def _detach(self) -> None:
        self._site.insist("disk", "detach", self._disk, "--force")

    def _roll_back(self) -> None:
        for snapshot in self._any(self._snapshots):
            self._rewind("rollback", snapshot)

    def _reset(self) -> None:
        for snapshot in self._any(self._site.snapshots):
            self._rewind("reset", self._disk, "--to", snapshot)

    def _rewind(self, *words: str) -> None:
        self._kill_guests()
        if self._pond.command("disk", *words).outcome == UNANSWERED:
            self._replace()  # It may yet happen, at any time.
        else:
            self._boot(self._host())

    def _replace(self) -> None:
        """Goes on to a new disk, mostly a clone, and removes the old one under its clones."""
        self._kill_guests()
        old, made = self._disk, False
        while not made and not self._site.over.is_set():
            self._disk = next(self._names)
            parents = self._any(self._site.snapshots) if self._rng.random() < 0.9 else []
            made = (self._site.make("clone", parents[0], self._disk) if parents else
                    self._site.make("disk", "create", self._disk,
                                    "--size", str(DISK_SECTORS * SECTOR)))
        self._site.disks.append(self._disk)
        self._start_guest(self._host())
        if old:
            self._site.disks.remove(old)
            while self._snapshots:
                self._drop_snapshot()
            self._litter.append(old)

    def _boot(self, host: str, *options: str) -> None:
        self._pond.command("disk", "attach", self._disk, "--host", host, *options)
        self._start_guest(host)

    def _start_guest(self, host: str, writing: bool = True) -> Guest:
        guest = Guest(self._pond, self._disk, host, self._site.edges, self._rng.random())
        guest.writing = writing
        guest.start()
        self.guests.append(guest)
        return guest

    def _kill_guests(self, spare: int = 0) -> None:
        while len(self.guests) > spare:
            self.guests.pop(0).kill()

    def _host(self, but: str = "") -> str:
        return self._rng.choice([host for host in self._pond.hosts if host != but])

    def _any(self, names: list[str]) -> list[str]:
        names = names.copy()
        return self._rng.sample(names, min(1, len(names)))
