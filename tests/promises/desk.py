"""One desktop and its operator, who snapshots, clones, rolls back, moves and removes its disk."""

import itertools
import random
import secrets
import threading
import time

from .guest import DISK_SECTORS, LEAVING, Guest
from .link import Link, knock, record_file
from .meddling import draw
from .pond import Name
from .record import DONE, ID_DIGITS, RELAYED, TOOL, UNANSWERED, VM
from .site import Site, any_of
from .stamp import SECTOR

STALL = 1.0
ZOMBIE_LIFE = 8.0
KINDS = {VM: 5, TOOL: 2, RELAYED: 3}  # Of the guests on local hosts.
REMEMBERED = 8  # Names that its guests have had.


class Desk(threading.Thread):
    """Runs one command at a time on its own disk, beside its guests.

    A removed disk's name is used again, unless a command that named it may yet take effect.
    """

    def __init__(self, site: Site, desks: list["Desk"], name: str, seed: float) -> None:
        super().__init__(daemon=True, name=name)
        self._site, self._pond, self._rng = site, site.pond, random.Random(seed)
        self._desks = desks
        self._names = (f"{name}-{number}" for number in itertools.count())
        self._renames = itertools.count()
        self._disk = ""
        self._snapshots: list[str] = []
        self._unread: list[str] = []
        self._litter: list[str] = []
        self._freed: list[str] = []  # Names.
        self._former: list[tuple[str, Name]] = []  # With their hosts.
        self._turn = threading.Lock()  # Another desk holds it while it snapshots this one's disk.
        self.guests: list[Guest] = []  # The last is the VM, and the others are its zombies.

    def run(self) -> None:
        actions = {self._snapshot: 6, self._read_snapshot: 4, self._drop_snapshot: 2,
                   self._move: 2, self._force: 2, self._start_twice: 1, self._detach: 1,
                   self._roll_back: 2, self._reset: 2, self._replace: 1, self._migrate: 3,
                   self._resize: 1, self._rename: 1, self._limit: 1, self._ask_amiss: 1,
                   self._export: 2, self._look: 4, self._intrude: 4, self._disconnect: 1,
                   self._race: 1, self._flatten: 2}
        with self._turn:
            self._replace()
        while not self._site.calm.wait(self._rng.uniform(0.1, 1.2)):
            with self._turn:
                self._tend()
                if self._rng.random() < 0.8:
                    self._rng.choices(list(actions), list(actions.values()))[0]()
        with self._turn:
            self._kill_guests(spare=1)
            for snapshot in list(self._unread):
                self._learn(snapshot)

    def stop(self) -> None:
        while self.guests:
            self.guests.pop(0).kill(LEAVING)

    def revive(self) -> None:
        """Starts the VM afresh. A forced attach would spare this process's own attachments."""
        self._kill_guests()
        self._site.insist("disk", "detach", self._disk, "--force")
        self._boot(self._host())

    def _tend(self) -> None:
        now, vm = time.monotonic(), self.guests[-1]
        if len(self.guests) > 3 or now - vm.born > ZOMBIE_LIFE:
            self._kill_guests(spare=1)
        if now - vm.last_answer > STALL and self._rng.random() < 0.4:
            if self._rng.random() < 0.2:
                self._rng.choice([self._roll_back, self._reset])()
            elif vm.connected or self._rng.random() < 0.5:
                self._boot(self._host(but=vm.host))
            else:
                self._boot(self._host(), "--force")
        elif vm.denied and self._rng.random() < 0.4:
            self._force()
        if self._litter:
            self._site.insist("disk", "detach", self._litter[0], "--force")
            command = self._site.insist("disk", "rm", self._litter[0])
            if command.outcome == DONE and not any(
                    self._litter[0] in word for word in self._pond.doubted.copy()):
                self._freed += [self._litter[0]] * ("." not in self._litter[0])
            if command.outcome == DONE or self._rng.random() < 0.2:
                self._litter.pop(0)

    def _snapshot(self) -> None:
        """Sometimes with other desks' disks, at one instant."""
        while len(self._snapshots) >= 3:
            self._drop_snapshot()
        others = self._rng.sample(self._desks, self._rng.choice([0, 0, 0, 3]))
        others = [desk for desk in others if desk._disk and desk._turn.acquire(blocking=False)]
        name = next(self._names)
        snapshots = {desk: f"{desk._disk}@{name}" for desk in [self, *others]}
        if self._site.make("snapshot", "create", *snapshots.values()):
            for desk, snapshot in snapshots.items():
                desk._snapshots.append(snapshot)
                desk._unread.append(snapshot)
                self._site.snapshots.append(snapshot)
        for desk in others:
            desk._turn.release()

    def _read_snapshot(self) -> None:
        for snapshot in self._any(self._site.snapshots):
            if self._site.read_whole(snapshot, self._host(), 3) and snapshot in self._unread:
                self._unread.remove(snapshot)
            if self._rng.random() < 0.2:
                knock(Link(self._pond, snapshot, self._host(), Name()), 1)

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
            self._site.insist("snapshot", "rm", snapshot, "--force")

    def _export(self) -> None:
        """Of the running disk. A file that appears must be whole, however the command ends."""
        file = self._site.folder / next(self._names)
        self._pond.command("disk", "export", self._disk, str(file),
                           meddling=draw(self._rng, self._site.end))
        if file.exists():
            record_file(self._pond, f"{self._disk}@{file.name}", file)
            file.unlink()

    def _move(self) -> None:
        """The VM stops and starts elsewhere. Its zombies get a moment alone with the disk."""
        self._kill(self.guests.pop())
        time.sleep(self._rng.choice([0, 0, 0.6]))
        self._boot(self._host())

    def _migrate(self) -> None:
        """The destination reads beside the source. It may write before the cancel, or too late."""
        host, destination = self._host(but=self.guests[-1].host), None
        if name := self._pond.migrate(self._disk, host, self._kind(VM, RELAYED)):
            destination = self._start_guest(host, name, writing=False)
            time.sleep(self._rng.uniform(0, 1.5))
            destination.writing = self._rng.random() < 0.7
            time.sleep(self._rng.choice([0, 0.1, 0.7, 1.5]))
        self._site.insist("disk", "migrate", self._disk, "--cancel")
        if destination and not destination.writing:
            destination.writing = True
            self.guests.insert(0, self.guests.pop())

    def _force(self) -> None:
        self._boot(self._host(but=self.guests[-1].host), "--force")

    def _start_twice(self) -> None:
        self._boot(self._host(), zombie=True)

    def _race(self) -> None:
        """The VM stops, and two are given names before either starts."""
        self._kill_guests()
        hosts = [self._host(), self._host()]
        for host, name in [(host, self._attach(host)) for host in hosts]:
            self._start_guest(host, name or Name())

    def _intrude(self) -> None:
        """By no name, a made-up one, the VM's or an earlier guest's, perhaps on another host."""
        made_up = Name(secrets.token_hex(ID_DIGITS // 2), VM)
        host, name = self._rng.choice([(self._host(), Name()), (self._host(), made_up),
                                       *self._former[-1:] * 4, *self._former])
        self._start_guest(host if self._rng.random() < 0.8 else self._host(), name, zombie=True)

    def _disconnect(self) -> None:
        self._pond.command("disk", "disconnect", self._disk)

    def _detach(self) -> None:
        self._site.insist("disk", "detach", self._disk, "--force")
        time.sleep(self._rng.choice([0, 0.6]))
        self._boot(self._host())

    def _roll_back(self) -> None:
        for snapshot in self._any(self._snapshots):
            self._rewind("rollback", snapshot)

    def _reset(self) -> None:
        for snapshot in self._any(self._site.snapshots):
            force = ["--force"] if self._rng.random() < 0.7 else []
            self._rewind("reset", self._disk, "--to", snapshot, *force)

    def _rewind(self, *words: str) -> None:
        """Mostly under live guests, which then get a moment alone with the disk."""
        if self._rng.random() < 0.3:
            self._kill_guests()
        for guest in self.guests:
            guest.hold(True)
        outcome = self._pond.command("disk", *words).outcome
        if outcome == UNANSWERED:
            self._replace()  # It may yet happen, at any time.
            return
        for guest in self.guests:
            guest.hold(False)
        if outcome == DONE or not self.guests:
            time.sleep(self._rng.choice([0, 0.6]))
            self._boot(self._host())

    def _resize(self) -> None:
        """To a size that is often smaller, and must then be refused."""
        sectors = self._rng.choice([edge for edge in self._site.edges if edge >= DISK_SECTORS])
        self._pond.command("disk", "resize", self._disk, "--size", str(sectors * SECTOR))

    def _rename(self) -> None:
        """Under live guests it is refused, unless their host is silent."""
        old, new = self._disk, f"{self._disk.partition('.')[0]}.r{next(self._renames)}"
        if self._rng.random() < 0.7:
            self._kill_guests()
        if self._site.unmake("disk", "rename", old, new):
            self._disk = new
            for names in (self._site.disks, self._site.snapshots, self._snapshots, self._unread):
                for name in [name for name in names.copy() if name.partition("@")[0] == old]:
                    names.remove(name)
                    names.append(new + name.removeprefix(old))
            for guest in self.guests:
                guest.disk = new
        if self._disk == new or not self.guests:
            self._boot(self._host())

    def _flatten(self) -> None:
        """It goes on behind whatever comes next."""
        how = self._rng.choice(["--no-wait"] * 5 + ["--cancel"])
        self._pond.command("disk", "flatten", self._disk, how)

    def _limit(self) -> None:
        self._pond.command("disk", "limit", self._disk, "--weight", str(self._rng.randint(1, 9)),
                           "--iops", self._rng.choice(["0", "0", "300", "5000"]))

    def _ask_amiss(self) -> None:
        """Asks for what must be refused."""
        for snapshot in self._any(self._snapshots):
            words = self._rng.choice([("disk", "rm", self._disk), ("clone", snapshot, self._disk),
                                      ("disk", "create", self._disk, "--size", "4096")])
            if self._pond.command(*words).outcome == UNANSWERED:
                self._replace()  # It may yet come at a time when it is in order.

    def _look(self) -> None:
        self._pond.command(*self._rng.choice([("disk", "ls", self._site.prefix),
                                              ("disk", "info", self._disk),
                                              ("snapshot", "ls", self._disk)]), "--json")

    def _replace(self) -> None:
        """Goes on to a new disk, mostly a clone, and removes the old one under its clones."""
        self._kill_guests()
        old, made = self._disk, False
        while not made and not self._site.over.is_set():
            self._disk = self._freed.pop() if self._freed else next(self._names)
            parents = self._any(self._site.snapshots) if self._rng.random() < 0.9 else []
            made = (self._site.make("clone", parents[0], self._disk) if parents else
                    self._site.make("disk", "create", self._disk,
                                    "--size", str(DISK_SECTORS * SECTOR)))
        self._site.disks.append(self._disk)
        self._boot(self._host())
        if old:
            self._site.disks.remove(old)
            while self._snapshots:
                self._drop_snapshot()
            self._litter.append(old)

    def _boot(self, host: str, *options: str, zombie: bool = False) -> None:
        """A guest that is given no name tries the plain one."""
        name = self._attach(host, *options)
        self._start_guest(host, name or Name(), zombie=zombie or not name)

    def _attach(self, host: str, *options: str) -> Name | None:
        return self._pond.attach(self._disk, host, self._kind(*KINDS), *options)

    def _kind(self, *kinds: str) -> str:
        kind = self._rng.choices(kinds, [KINDS[kind] for kind in kinds])[0]
        return VM if kind == RELAYED and not self._pond.tunnels else kind

    def _start_guest(self, host: str, name: Name, writing: bool = True,
                     zombie: bool = False) -> Guest:
        guest = Guest(self._pond, self._disk, host, name, self._site.edges, self._rng.random())
        guest.writing = writing
        guest.start()
        self.guests.insert(0 if zombie else len(self.guests), guest)
        if not zombie:
            self._former = [*self._former[-REMEMBERED:], (host, name)]
        return guest

    def _kill_guests(self, spare: int = 0) -> None:
        while len(self.guests) > spare:
            self._kill(self.guests.pop(0))

    def _kill(self, guest: Guest) -> None:
        guest.kill(self._rng.choice([0, 0.5, 0.5]))

    def _host(self, but: str = "") -> str:
        return self._rng.choice([host for host in self._pond.hosts if host != but])

    def _any(self, names: list[str]) -> list[str]:
        return any_of(names, self._rng)
