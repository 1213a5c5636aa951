"""A random history of two real sites and one bucket, against a model of a tenant's disks.

$SITE_SEEDS and $SITE_STEPS ask for more.
"""

import os
import random
from dataclasses import dataclass, field

import pytest
from cluster import Cluster
from test_site_restores import Pair, pair

__all__ = ["pair"]

SIZE = 8192


@dataclass
class Disk:
    data: bytes
    points: list[tuple[str, bytes]] = field(default_factory=list)  # each one's path and contents


class History:
    """`home` holds the disks. `away` follows them, or has none, or has a rehearsal's copies."""

    def __init__(self, pair: Pair, seed: int) -> None:
        self.random = random.Random(seed)
        self.tenant = f"seed{seed}"
        self.home, self.away = pair.first, pair.second
        self.keys = (*pair.key, *pair.second_key)
        self.disks: dict[str, Disk] = {}
        self.is_followed = False
        self.home.cli("tenant", "create", self.tenant)
        for site in (self.home, self.away):
            site.create(f"{self.tenant}-{site.dir.name}", SIZE)
            self.await_notices(site)
        for _ in range(2):
            self.create()

    def run(self, site: Cluster, *words: object) -> str:
        print(site.dir.name, *words)
        return site.cli("--tenant", self.tenant, *words).stdout.strip()

    def await_notices(self, site: Cluster) -> None:
        """A backup ends only once the bucket has its site's notices."""
        site.cli("backup", "create", f"{self.tenant}-{site.dir.name}")

    def pick(self) -> str:
        return self.random.choice(sorted(self.disks))

    def free_name(self) -> str:
        return self.random.choice(sorted({"a", "b", "c", "d", "e"} - self.disks.keys()))

    def write(self, site: Cluster, name: str) -> bytes:
        site.write(f"{self.tenant}:{name}", 0, data := self.random.randbytes(SIZE))
        self.run(site, "disk", "detach", name)
        return data

    def back_up(self, name: str = "") -> None:
        name = name or self.pick()
        disk = self.disks[name]
        disk.data = self.write(self.home, name)
        disk.points.append((self.run(self.home, "backup", "create", name), disk.data))

    def create(self) -> None:
        if len(self.disks) < 4:
            self.run(self.home, "disk", "create", name := self.free_name(), "--size", SIZE)
            self.disks[name] = Disk(b"")
            self.back_up(name)

    def rename(self) -> None:
        old, new = self.pick(), self.free_name()
        self.run(self.home, "disk", "rename", old, new)
        self.disks[new] = Disk(self.disks.pop(old).data)
        self.back_up(new)

    def erase(self, site: Cluster, name: str) -> None:
        for each in site.json("snapshot", "ls", f"{self.tenant}:{name}"):
            self.run(site, "snapshot", "rm", f"{name}@{each['name']}")
        self.run(site, "disk", "rm", name)

    def remove(self) -> None:
        if len(self.disks) > 1:
            self.erase(self.home, name := self.pick())
            del self.disks[name]
            self.await_notices(self.home)

    def go_back(self) -> None:
        disk = self.disks[name := self.pick()]
        path, data = self.random.choice(disk.points)
        self.erase(self.home, name)
        self.run(self.home, "backup", "restore", path, *self.keys)
        assert self.read(self.home, name) == data
        self.back_up(name)

    def expire(self) -> None:
        self.run(self.home, "backup", "expire", "--all", "--keep-last", 1, *self.keys)
        for disk in self.disks.values():
            del disk.points[:-1]

    def read(self, site: Cluster, name: str) -> bytes:
        data = site.read(site.attach(f"{self.tenant}:{name}"))
        self.run(site, "disk", "detach", name)
        return data

    def check(self, site: Cluster) -> None:
        listed = site.json("--tenant", self.tenant, "disk", "ls")
        names = [each["name"] for each in listed if not each.get("standby")]
        found = {name: self.read(site, name) for name in names}
        assert found == {name: disk.data for name, disk in self.disks.items()}

    def follow(self) -> None:
        self.run(self.away, "backup", "follow", "--demote", *self.keys)
        self.is_followed = True

    def rehearse(self) -> None:
        if not self.is_followed:
            self.run(self.away, "backup", "restore", "--all", *self.keys)
            self.check(self.away)
            self.write(self.away, self.pick())
            self.follow()

    def fail_over(self) -> None:
        self.follow()
        self.run(self.away, "backup", "promote")
        self.check(self.away)
        # The standby of a removed disk stays if it has snapshots of its own, and keeps its name.
        for each in self.away.json("--tenant", self.tenant, "disk", "ls"):
            if each.get("standby"):
                self.run(self.away, "disk", "rename", each["name"], f"left-{os.urandom(4).hex()}")
        self.home, self.away = self.away, self.home
        self.await_notices(self.home)
        if self.random.random() < 0.5:
            self.write(self.away, late := self.pick())
            self.run(self.away, "backup", "create", late)
        self.follow()
        self.await_notices(self.away)

    def kill(self) -> None:
        site = self.random.choice((self.home, self.away))
        site.kill("manager0")
        site.start("manager0")


@pytest.mark.parametrize("seed", range(int(os.environ.get("SITE_SEEDS", 1))))
def test_a_promotion_gives_each_living_disk_at_its_newest_point(pair: Pair, seed: int) -> None:
    history = History(pair, seed)
    steps = [history.back_up, history.create, history.rename, history.remove, history.go_back]
    steps += [history.expire, history.rehearse, history.fail_over, history.kill]
    history.random.shuffle(steps)
    more = history.random.choices(steps, k=int(os.environ.get("SITE_STEPS", 0)))
    for step in (*steps, *more, history.fail_over):
        step()
