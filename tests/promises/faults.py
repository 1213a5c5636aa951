"""Rounds of overlapping faults, kept within what docs/guarantees.md says is survived.

Any processes may be killed, frozen or cut off together. Stored data is damaged on `copies - 1`
nodes, one member of etcd or one failure domain at a time, and only in a cluster that has called
itself healthy.
"""

import contextlib
import functools
import json
import math
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from . import damage
from .demands import demand, demand_clean_check, demand_health
from .dev import DevPond
from .hog import Hog
from .network import Network
from .record import AWAY, DONE, DRAINED, EMPTIED, HOG, SLOW, UNREADABLE, UPGRADE, Fault
from .sightings import note_caches, note_packed_caches, note_state
from .site import Site

Harm = contextlib.AbstractContextManager[None]
# The methods of `Faults` that play a round, and how often each is in the deck.
ROUNDS = {"passing": 8, "node_damage": 9, "blackout": 2, "etcd_damage": 2, "late_orders": 2,
          "drain": 1, "long_outage": 2, "hosts_apart": 1, "full_pool": 1, "replace_node": 1,
          "staggered": 2, "manager_lost": 2, "power_cut": 4, "drive_failure": 3, "cache_damage": 3,
          "slow_drives": 4, "unreadable": 2, "late_mount": 2, "manager_apart": 2,
          "rack_outage": 3, "rack_lost": 2, "etcd_lost": 3, "revocation": 2}
# Releases have known bugs under these, so an upgrade meets them only once it is complete.
AFTER_UPGRADES = ("unreadable", "late_mount", "manager_apart", "etcd_lost")
NODE_DAMAGE = ["wipe", "wipe pool", "wipe log", "old copy", "old pool", "old log", "flip bits",
               "flip bits live"]
STALL = 4000  # A node whose drive takes this many milliseconds counts as down.
DELAYS = [5, 30, 200, STALL]


class Faults:
    def __init__(self, site: Site, pond: DevPond, network: Network | None, copies: int,
                 seed: float, copying: bool = True) -> None:
        """Without `copying`, no old copy of a node is made: a large one takes too long."""
        self._site, self._pond, self._network, self._copies = site, pond, network, copies
        self._rng = random.Random(seed)
        self._node_harms = [kind for kind in NODE_DAMAGE if copying or not kind.startswith("old")]
        self._free: list[str] = []  # The processes that this round has not yet touched.
        self._absent_since = 0.0

    def play(self, rounds: list[str]) -> None:
        """Heals each round before the next. They are dealt from a deck, so short runs vary too.

        The second is always a loss of power.
        """
        deck = ["power_cut", "passing"]
        try:
            demand_health(self._pond)
            while time.monotonic() < self._site.end:
                if not deck:
                    deck = [name for name in rounds for _ in range(ROUNDS[name])]
                    self._rng.shuffle(deck)
                self._free = self._pond.names()
                kind = deck.pop()
                if not (self._pond.outdated and kind in AFTER_UPGRADES):
                    getattr(self, f"_{kind}")()
                note_packed_caches(self._pond)
                self._upgrade(self._rng.randint(0, 3) if self._pond.outdated else 0)
                time.sleep(self._rng.uniform(0.5, 3))
            self._upgrade(len(self._pond.outdated))
        finally:
            self._note_absence()

    def silence(self, names: list[str]) -> Harm:
        """Kills or freezes the processes, or cuts them off from all others."""
        harms = [self._down("kill", names), self._frozen(names)]
        if self._network:
            harms.append(self._cut("cut", names, sorted(set(self._pond.names()) - set(names))))
        return self._rng.choice(harms)

    @contextlib.contextmanager
    def slowed(self, names: list[str]) -> Iterator[None]:
        """Every read, write and sync of their files takes longer."""
        pond, delay, start = self._pond, self._rng.choice(DELAYS), time.monotonic()
        for name in names:
            pond.caches[name].order(f"slow {delay}")
        with self._noted(SLOW, [*names, f"by {delay} ms"]):
            yield
        for name in names:
            pond.caches[name].order("slow 0")
        if delay == STALL:
            nodes = [name for name in names if name.startswith("node")]
            pond.recorder.add(Fault(AWAY, nodes, start, time.monotonic()))

    def _upgrade(self, count: int) -> None:
        """In any order."""
        pond = self._pond
        names = sorted(pond.outdated.intersection(pond.names()))
        for name in self._rng.sample(names, min(count, len(names))):
            with self._down(self._rng.choice(["stop", "kill"]), [name]), self._noted(UPGRADE, []):
                pond.outdated.remove(name)

    def _passing(self) -> None:
        with contextlib.ExitStack() as stack:
            for _ in range(self._rng.choice([1, 1, 2, 3])):
                if victims := self._victims():
                    stack.enter_context(self._disturb(victims))
                time.sleep(self._rng.choice([0, 0.1, 1, 2]))
            self._linger()

    def _blackout(self) -> None:
        with self._down("kill all", self._free):
            time.sleep(self._rng.uniform(0, 1))

    def _power_cut(self) -> None:
        """Of every node and host, and perhaps again while they recover."""
        names = self._rng.choice([self._free, self._pond.names("node") + self._pond.names("host")])
        for _ in range(self._rng.choice([1, 1, 2])):
            with self._down("power loss", names):
                time.sleep(self._rng.uniform(0, 1))
            time.sleep(self._rng.uniform(0, 1))

    def _rack_outage(self) -> None:
        """Of a failure domain's nodes, host, manager and member of etcd. The rest must go on."""
        rack = self._any_rack()
        with self._rng.choice([self.silence(rack)] * 3 + [self._down("power loss", rack)]):
            self._linger()
            self._demand_destages([host for host in self._pond.hosts if host not in rack])

    def _rack_lost(self) -> None:
        """For good: blank machines take its place, or ones with old copies of its disks."""
        pond, rack = self._pond, self._any_rack()
        stores = [name for name in rack if name.startswith(("node", "etcd"))]
        kind = self._rng.choice(["wipe", "wipe", "old copy"])
        if kind not in self._node_harms:
            kind = "wipe"
        if kind == "old copy":
            self._keep_copies(stores)
        note_state(pond, kind, [name for name in stores if name.startswith("node")])
        with self._down("power loss", rack), self._noted(kind, stores):
            self._damage(kind, stores)
            self._linger()
            self._demand_destages([host for host in pond.hosts if host not in rack])
        demand_health(pond)

    def _any_rack(self) -> list[str]:
        demand_health(self._pond)
        return self._pond.rack_mates(self._rng.choice(self._pond.names("node")))

    def _demand_destages(self, hosts: list[str]) -> None:
        for host in hosts:
            demand(self._pond, f"{host} destages with one manager or failure domain lost",
                   functools.partial(self._site.destages, host))

    def _slow_drives(self) -> None:
        """Of nodes or hosts, while others fail. It may end in a loss of much that is unsynced."""
        if not self._pond.volatile:
            return
        role = self._rng.choices(["node", "host"], [4, 1])[0]
        names = self._take(role, self._rng.choice([1, 1, 2, len(self._pond.names(role))]))
        with contextlib.ExitStack() as afterwards, self.slowed(names):
            self._linger()
            self._passing()
            if self._rng.random() < 0.5:
                afterwards.enter_context(self._down("power loss", names))

    def _staggered(self) -> None:
        """New managers, or thawed ones, serve for a while before etcd does."""
        managers = self._pond.names("manager")
        with self._down("kill", self._pond.names("etcd")):
            with self._rng.choice([self._down("kill", managers), self._frozen(managers)]):
                self._linger()
            self._linger()

    def _manager_lost(self) -> None:
        """The other must do for as long as it takes, even for hosts that have only just started."""
        hosts, lost = self._pond.names("host"), self._take("manager", 1)
        with self._down("kill", self._rng.choice([hosts, self._pond.names()])):
            pass
        demand_health(self._pond)
        harms = [self._frozen(lost)]
        if self._network:
            harms += [self._cut(kind, lost, hosts) for kind in ("cut out", "cut new")]
        with self._rng.choice(harms):
            self._demand_destages(list(self._pond.hosts))

    def _late_orders(self) -> None:
        """What a manager tells the hosts is held up, while the other carries the commands out."""
        if self._network:
            with self._cut("cut out", self._take("manager", 1), self._pond.names("host")):
                time.sleep(self._rng.uniform(4, 10))

    def _hosts_apart(self) -> None:
        """What one host asks of another arrives after the command that needed it has failed."""
        if self._network:
            hosts = self._pond.names("host")
            with self._cut("cut", hosts, hosts):
                time.sleep(self._rng.uniform(8, 14))

    def _manager_apart(self) -> None:
        """It takes some nodes for lost, which the hosts and the other manager still reach."""
        if self._network:
            nodes = self._take("node", self._rng.randint(1, len(self._pond.names("node")) - 1))
            with self._cut(self._rng.choice(["cut", "cut in", "cut out"]),
                           self._take("manager", 1), nodes):
                time.sleep(self._rng.uniform(4, 10))

    def _unreadable(self) -> None:
        """For a while, of a node's pools, whose partner is away or is being rebuilt from them."""
        pond = self._pond
        if not pond.volatile:
            return
        demand_health(pond)
        [lost], [source] = self._take("node", 1), self._take("node", 1)
        with contextlib.ExitStack() as errors, self._noted(UNREADABLE, [source]):
            with self._down("kill", [lost]):
                pond.caches[source].order("unreadable pool")
                errors.callback(pond.caches[source].order, "unreadable")
                if self._rng.random() < 0.6:
                    with self._noted("wipe", [lost]):
                        self._damage("wipe", [lost])
                self._linger()
            self._linger()
        demand_health(pond)

    def _late_mount(self) -> None:
        """After a loss of power, nodes run for a while without their logs, or their pools."""
        pond, what = self._pond, self._rng.choice(["log", "pool"])
        demand_health(pond)
        nodes = pond.names("node")
        files = [pond.folder / node / drive / what
                 for node in nodes for drive in pond.drives(node).values()]
        with self._down("power loss", pond.names("host")), self._noted(f"late {what}s", nodes):
            for hidden in (True, False):
                with self._down("power loss", nodes):
                    for node in nodes:
                        pond.unplug(node)
                    for file in files:
                        kept = file.with_suffix(".unmounted")
                        file.rename(kept) if hidden else kept.replace(file)
                if hidden:
                    start = time.monotonic()
                    self._linger()
            pond.recorder.add(Fault(AWAY, nodes, start, time.monotonic()))
        demand_health(pond)

    def _long_outage(self) -> None:
        """Of the managers or etcd. Commands give up, and what they had asked for arrives later."""
        managers, members = self._pond.names("manager"), self._pond.names("etcd")
        harms = [self._down("kill all", self._free), self._frozen(managers), self._frozen(members)]
        if self._network:
            harms += [self._cut("cut out", managers, self._pond.names("host"))] * 2
        with self._rng.choice(harms):
            time.sleep(min(self._rng.uniform(22, 32), max(0, self._site.end - time.monotonic())))

    def _drain(self) -> None:
        """Groups move between nodes, under faults."""
        node = self._rng.choice(self._pond.names("node"))
        with self._noted("drain", [node]):
            self._site.insist("node", "drain", node)
            self._passing()
            self._site.insist("node", "drain", node, "--cancel")

    def _replace_node(self) -> None:
        """A blank node joins under faults. Then any one is removed: drained, or dead for good."""
        pond = self._pond
        demand_health(pond)
        self._note_absence()
        self._absent_since = math.inf
        with self._noted("add node", [new := pond.retired or pond.add_node()]):
            pond.retired = None
            pond.start([new])
            self._passing()
        demand_health(pond)
        self._free = pond.names()
        [old] = self._take("node", 1)
        if drained := self._rng.random() < 0.5:
            for drive in pond.drives(old):
                self._site.insist("node", "drain", drive)
            self._passing()
        else:
            pond.kill([old])
        with self._noted(DRAINED if drained else "remove dead", [old]):
            for drive in pond.drives(old):
                demand(pond, f"{drive} can be removed",
                       functools.partial(self._site.unmake, "node", "remove", drive))
        if drained:
            pond.kill([old])
        damage.wipe(pond.unplug(old))
        shutil.rmtree(self._old_copy(old), ignore_errors=True)
        pond.retired, self._absent_since = old, time.monotonic()
        self._passing()
        demand_health(pond)

    def _note_absence(self) -> None:
        self._pond.recorder.add(Fault("absent", ["node"], self._absent_since, time.monotonic()))

    def _replace_log(self, drive: str) -> None:
        demand(self._pond, f"the log of {drive} can be replaced",
               lambda: self._pond.command("node", "replace", drive).outcome == DONE)

    def _node_damage(self) -> None:
        """Mostly with a host dying at the same instant, and sometimes with everything."""
        demand_health(self._pond)
        nodes = self._take("node", self._copies - 1)
        kind = self._rng.choice(self._node_harms)
        if kind.startswith("old"):
            self._keep_copies(nodes, fresh=kind != "old copy")
        note_state(self._pond, kind, nodes)
        hosts = self._pond.names("host")
        others = self._rng.choice([hosts[:0], self._rng.sample(hosts, 1), hosts, self._free])
        if kind == "flip bits live":
            with self._noted(kind, nodes):
                for node in nodes:
                    damage.flip_bits(self._pond.folder / node / self._any_drive(node) / "pool",
                                     self._rng, True)
            self._passing()
        else:
            ending = self._rng.choice(["kill", "power loss"])
            with self._down(ending, nodes + others), self._noted(kind, nodes):
                self._damage(kind, nodes)
                self._linger()
                blank = [drive for node in nodes if kind == "wipe log"
                         for drive, folder in self._pond.drives(node).items()
                         if not (self._pond.folder / node / folder / "log").exists()]
            for drive in blank:
                self._replace_log(drive)
        demand_health(self._pond)
        if kind.startswith("flip"):
            demand_clean_check(self._pond)

    def _drive_failure(self) -> None:
        """One of a node's drives gives I/O errors. It comes back as it was, or blank."""
        pond = self._pond
        [node] = self._take("node", 1)
        if not pond.volatile or len(drives := pond.drives(node)) == 1:
            return
        demand_health(pond)
        drive, folder = self._rng.choice(list(drives.items()))
        note_state(pond, "failed drive", [node])
        pond.leave([drive])
        with self._noted("failed drive", [drive]):
            part = Path("/", folder, self._rng.choice(["", "log", "pool"]))
            pond.caches[node].order(f"fail {part}")
            demand(pond, f"status names the failed drive {drive}",
                   lambda: f"node {drive} " in pond.command("status").output)
            self._passing()
            for file in ["log", "pool"] if self._rng.choice([False, True]) else []:
                (pond.folder / node / folder / file).unlink()
            pond.caches[node].order("fail")
        pond.reload(node)
        pond.come_back([drive])
        demand_health(pond)

    def _cache_damage(self) -> None:
        """To every host's file, while the host runs or is down."""
        hosts = self._take("host", len(self._pond.hosts))
        kind = self._rng.choice(["flip cache", "flip cache live", "old cache", "remove cache"])
        if kind == "old cache":
            self._keep_copies(hosts)
        note_state(self._pond, kind, hosts)
        if kind == "flip cache live":
            with self._noted(kind, hosts):
                for host in hosts:
                    if (file := self._pond.folder / host / "cache").exists():
                        damage.flip_bits(file, self._rng)
            self._passing()
        else:
            with self._down("kill", hosts), self._noted(kind, hosts):
                self._damage(kind, hosts)

    def _etcd_damage(self) -> None:
        """With a host dying at the same instant, or with everything."""
        demand_health(self._pond)
        member, kind = self._take("etcd", 1), self._rng.choice(["wipe", "old copy"])
        if kind == "old copy":
            self._keep_copies(member)
        others = self._take("host", 1) if self._rng.random() < 0.5 else self._free
        with self._down("kill", member + others), self._noted(kind, member):
            self._damage(kind, member)
            self._linger()
        demand_health(self._pond)

    def _etcd_lost(self) -> None:
        """Every member, under running guests or with every process and a failure domain's nodes."""
        pond, members = self._pond, self._pond.names("etcd")
        rack = self._any_rack()
        others, lost = self._rng.choice([(members, members), (self._free, members), (
            self._free, members + [name for name in rack if name.startswith("node")])])
        with self._noted(EMPTIED, members):
            with self._down("power loss", others), self._noted("wipe", lost):
                self._damage("wipe", lost)
                for member in members:
                    shutil.rmtree(self._old_copy(member), ignore_errors=True)
            self._linger()
            demand(pond, "the metadata can be recovered",
                   lambda: pond.command("metadata", "recover").outcome == DONE)
        demand_health(pond)

    def _revocation(self) -> None:
        """A host goes on running with a credential that is void, and then is given another."""
        pond, [host] = self._pond, self._take("host", 1)
        if not (file := pond.tables("host")[host].get("credential_file")):
            return
        demand_health(pond)
        pond.leave([host])
        with self._noted("revoked", [host, "from", *self._free]):
            demand(pond, f"{host} can be revoked",
                   lambda: pond.command("host", "revoke", host).outcome == DONE)
            self._linger()
            with self._down("kill", [host]):
                invitation = subprocess.run(pond.line("invite", host, "--host-only"), check=True,
                                            capture_output=True).stdout
                (pond.folder / file).write_text(json.loads(invitation)["secrets"]["credential"])
        demand_health(pond)

    def _full_pool(self) -> None:
        hog = Hog(self._site, self._rng.choice(list(self._pond.hosts)))
        with self._noted(HOG, []):
            filler = threading.Thread(target=hog.fill, daemon=True)
            filler.start()
            while filler.is_alive():
                self._free = [name for name in self._pond.names() if name != hog.host]
                self._passing()
                filler.join(self._rng.uniform(1, 8))
            self._free = self._pond.names()
            self._passing()
        hog.leave(self._rng)
        demand_health(self._pond)

    def _victims(self) -> list[str]:
        role = self._rng.choices(["host", "node", "manager", "etcd"], [4, 4, 1, 2])[0]
        everyone = len(self._pond.names(role))
        return self._take(role, self._rng.choice([1, 1, 1, 1, everyone - 1, everyone]))

    def _take(self, role: str, count: int) -> list[str]:
        names = [name for name in self._free if name.startswith(role)]
        taken = self._rng.sample(names, min(count, len(names)))
        self._free = [name for name in self._free if name not in taken]
        return taken

    def _disturb(self, names: list[str]) -> Harm:
        kinds = ["kill", "power loss", "stop", "freeze", "freeze"]
        kinds += ["cut", "cut in", "cut out", "cut new"] if self._network else []
        kind = self._rng.choice(kinds)
        if kind.startswith("cut"):
            others = [name for name in self._pond.names() if name not in names]
            return self._cut(kind, names,
                             self._rng.sample(others, len(others) // self._rng.choice([1, 2])))
        return self._frozen(names) if kind == "freeze" else self._down(kind, names)

    @contextlib.contextmanager
    def _down(self, kind: str, names: list[str]) -> Iterator[None]:
        note_caches(self._pond, names)
        if kind == "power loss":
            note_state(self._pond, kind, names)
            self._pond.cut_power(names)
            if self._network:
                self._network.end_closed_sockets(names)
        else:
            self._pond.kill(names, signal.SIGTERM if kind == "stop" else signal.SIGKILL)
        with self._noted(kind, names):
            yield
        self._pond.start(self._rng.sample(names, len(names)))

    @contextlib.contextmanager
    def _frozen(self, names: list[str]) -> Iterator[None]:
        self._pond.freeze(names)
        with self._noted("freeze", names):
            yield
        self._pond.thaw(names)

    @contextlib.contextmanager
    def _cut(self, kind: str, names: list[str], others: list[str]) -> Iterator[None]:
        assert self._network
        start = time.monotonic()
        cut = self._network.cut_new if kind == "cut new" else self._network.cut
        if kind != "cut in":
            cut(names, others)
        if kind != "cut out":
            cut(others, names)
        with self._noted(kind, [*names, "from", *others]):
            yield
        self._network.heal()
        away = [name for near, far in ((names, others), (others, names))
                if any(name.startswith("manager") for name in far) for name in near]
        self._pond.recorder.add(Fault(AWAY, away, start, time.monotonic()))

    @contextlib.contextmanager
    def _noted(self, kind: str, targets: list[str]) -> Iterator[None]:
        start = time.monotonic()
        try:
            yield
        finally:
            self._pond.recorder.add(Fault(kind, targets, start, time.monotonic()))

    def _keep_copies(self, names: list[str], fresh: bool = False) -> None:
        """The copy that is put back is a few seconds old, or else may be from an earlier round."""
        for name in names:
            if fresh or not self._old_copy(name).exists() or self._rng.random() < 0.6:
                with self._frozen([name]):
                    damage.copy(self._pond.files(name), self._old_copy(name))
        self._linger()
        demand_health(self._pond)

    def _damage(self, kind: str, names: list[str]) -> None:
        for name in names:
            folder, old = self._pond.unplug(name), self._old_copy(name)
            drive = self._any_drive(name) if name.startswith("node") else ""
            match kind.split():
                case ["wipe"]:
                    damage.wipe(folder)
                case ["old", "copy"]:
                    damage.copy(old, folder)
                case ["wipe" | "remove", file]:
                    (folder / drive / file).unlink(missing_ok=True)
                case ["old", file] if (old / drive / file).exists():
                    damage.put_back(old / drive / file, folder / drive / file)
                case ["flip", what]:
                    for file in ["log", "pool"] if what == "bits" else [what]:
                        if (folder / drive / file).exists():
                            damage.flip_bits(folder / drive / file, self._rng)

    def _any_drive(self, node: str) -> str:
        return self._rng.choice(list(self._pond.drives(node).values()))

    def _old_copy(self, name: str) -> Path:
        return self._pond.folder / f"old-{name}"

    def _linger(self) -> None:
        """From less than a lease to more than the repair delay."""
        time.sleep(self._rng.choice([0.1, 0.7, 1.5, 3, 4, 7]))
