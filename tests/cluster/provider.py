#!/usr/bin/python3
"""A provider's customers use the HTTP API and NBD while processes are killed and frozen.

Every byte read, every quota and the audit log are held against what the customers were told.
It exits 1, and keeps the cluster's files, if any differs. See docs/dev/checking.md.
"""

from __future__ import annotations

import argparse
import collections
import http.client
import itertools
import random
import sys
import time
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable

import nbd
from api import Api, Refused
from cluster import MIB, PATIENCE, Cluster, assert_same, wait_until

BLOCK = 4096
IMAGE_SIZE = 16 * MIB
MANAGERS = 3
HOSTS = ["host0", "host1", "host2"]


class Site:
    def __init__(self, cluster: Cluster, seconds: float) -> None:
        self.cluster, self.end = cluster, time.monotonic() + seconds
        self.operator = Api.operator(cluster)
        self.counts = collections.Counter[str]()
        self.violations: list[str] = []
        # By subject and operation, how many changes have been acknowledged.
        self.changes = collections.Counter[tuple[str, str]]()
        self._record = (cluster.dir / "record.txt").open("w", buffering=1)

    def goes_on(self) -> bool:
        return time.monotonic() < self.end

    def note(self, *words: object) -> None:
        self._record.write(f"{time.strftime('%T')} {' '.join(map(str, words))}\n")

    def watch(self, work: Callable[[], None]) -> None:
        while self.goes_on() and len(self.violations) < 10:
            try:
                work()
            except Exception:
                self.violations.append(traceback.format_exc())
                self.note("VIOLATION", self.violations[-1])


class Portal:
    """Repeats each call with its key, at any manager, until its outcome is known."""

    def __init__(self, site: Site, token: str, tenant: str = "default") -> None:
        self.site, self.tenant = site, tenant
        self.apis = [Api(site.cluster, token, tenant, each) for each in range(MANAGERS)]

    def call(self, method: str, path: str, /, **fields: Any) -> Any:
        key, deadline = uuid.uuid4().hex, time.monotonic() + PATIENCE
        while time.monotonic() < deadline:
            api = random.choice(self.apis)
            try:
                answer = api.call(method, path, key=None if method == "GET" else key, **fields)
                if method != "GET":
                    self.site.note(self.tenant, method, path, fields, "done")
                return answer
            except Refused as refusal:
                self.site.note(self.tenant, method, path, fields, refusal)
                if refusal.code not in ("unavailable", "too_frequent"):
                    raise
            except (OSError, http.client.HTTPException) as error:
                self.site.note(self.tenant, method, path, fields, repr(error))
                api._connection = None
            self.site.counts["calls repeated"] += 1
            time.sleep(0.1)
        raise AssertionError(f"no answer to {method} {path}")

    def change(self, operation: str, disk: str, method: str, path: str, /, **fields: Any) -> None:
        self.when_free(method, path, **fields)
        self.site.changes[f"{self.tenant}:{disk}", operation] += 1

    def when_free(self, method: str, path: str, /, **fields: Any) -> Any:
        """Waits while the disk's host has yet to let it go."""
        deadline = time.monotonic() + PATIENCE / 2
        while True:
            try:
                return self.call(method, path, **fields)
            except Refused as refusal:
                if refusal.code != "busy" or time.monotonic() > deadline:
                    raise
                time.sleep(0.5)

    def refusal(self, method: str, path: str, /, **fields: Any) -> str:
        try:
            self.call(method, path, **fields)
        except Refused as refusal:
            return str(refusal.code)
        return ""


class Guest:
    """Is attached on any host. After a break it reconnects, and sends its request again."""

    def __init__(self, site: Site, name: str) -> None:
        self.site, self.name = site, name
        self.portal = Portal(site, site.operator.token)
        self.uri = ""
        self.client: nbd.NBD | None = None

    def attach(self) -> str:
        tenant, _, name = self.name.partition(":")
        path = f"/v1/tenants/{tenant}/disks/{name.replace('@', '/snapshots/')}/attach"
        answer = self.portal.when_free("POST", path, host=random.choice(HOSTS), kind="tool")
        return str(answer["uri"])

    def do(self, request: Callable[[nbd.NBD], Any]) -> Any:
        deadline = time.monotonic() + PATIENCE
        self.uri = self.uri or self.attach()
        while True:
            try:
                if not self.client:
                    client = nbd.NBD()
                    client.connect_uri(self.uri)
                    self.client = client
                    self.site.note(self.name, "opened as", self.uri)
                return request(self.client)
            except nbd.Error as error:
                self.site.note(self.name, error)
                assert error.errno not in ("EIO", "EPERM"), self.name
                assert time.monotonic() < deadline, self.name
                if error.errno == "ENOSPC":
                    self.site.counts["ENOSPC"] += 1
                else:
                    self.client = None
                time.sleep(0.3)

    def write(self, data: bytes, offset: int) -> None:
        self.do(lambda client: client.pwrite(data, offset))
        self.site.counts["writes"] += 1

    def read(self, length: int, offset: int) -> bytes:
        return bytes(self.do(lambda client: client.pread(length, offset)))

    def expect(self, data: bytes | bytearray) -> None:
        size = self.do(lambda client: client.get_size())
        assert_same(b"".join(self.read(MIB, at) for at in range(0, size, MIB)), data, self.name)
        self.site.counts["MiB compared"] += size // MIB
        self.close()

    def close(self) -> None:
        if self.client:
            self.do(lambda client: client.shutdown())
        self.uri, self.client = "", None


def some_bytes(rng: random.Random, length: int) -> bytes:
    """Half of them compress."""
    if rng.random() < 0.5:
        return rng.randbytes(length)
    return rng.randbytes(length // 8).hex().encode() * 4


class Desktop:
    """A clone, with what it and its snapshots must hold."""

    def __init__(self, portal: Portal, rng: random.Random, name: str, of: str, data: bytes) -> None:
        self.portal, self.site, self.rng, self.name = portal, portal.site, rng, name
        self.full_name, self.path = f"{portal.tenant}:{name}", f"disks/{name}"
        self.data, self.snapshots = bytearray(data), dict[str, bytes]()
        self.guest, self.numbers = Guest(self.site, self.full_name), itertools.count()
        portal.change("clone", name, "POST", "clones", snapshot=of, name=name)

    def post(self, action: str, **fields: Any) -> None:
        operation = action if "protect" in action else f"disk {action}"
        self.portal.change(operation, self.name, "POST", f"{self.path}/{action}", **fields)

    def write(self) -> None:
        for _ in range(self.rng.choice([5, 40, 150])):
            length = self.rng.choice([512, BLOCK, BLOCK, 4 * BLOCK, 64 * BLOCK])
            at = self.rng.randrange(0, len(self.data) - length, self.rng.choice([512, BLOCK]))
            if self.rng.random() < 0.1:
                data = bytes(length)
                self.guest.do(lambda client: client.zero(length, at))
            else:
                self.guest.write(data := some_bytes(self.rng, length), at)
            self.data[at : at + length] = data

    def boot(self) -> None:
        """Reads enough to be given a boot list."""
        self.guest.close()
        for at in [0, *self.rng.sample(range(0, IMAGE_SIZE, 3 * BLOCK), 1200)]:
            assert_same(self.guest.read(BLOCK, at), self.data[at : at + BLOCK], self.name)
        self.guest.close()

    def snapshot(self) -> None:
        name = f"s{next(self.numbers)}"
        if self.rng.random() < 0.5:
            path = f"{self.path}/snapshots"
            self.portal.change("snapshot create", self.name, "POST", path, name=name)
        else:
            said = self.portal.call("POST", "bulk/snapshot-each", snapshot=name, names=[self.name])
            assert not said["failed"], said
            self.site.changes[self.full_name, "snapshot create"] += 1
        self.snapshots[name] = bytes(self.data)
        if len(self.snapshots) > 3:
            self.remove_snapshot()

    def remove_snapshot(self) -> None:
        if self.snapshots:
            del self.snapshots[name := self.rng.choice(list(self.snapshots))]
            self.portal.change("snapshot rm", self.name, "DELETE", f"{self.path}/snapshots/{name}")

    def roll_back(self) -> None:
        if self.snapshots:
            self.guest.close()
            self.post("rollback", snapshot=(name := self.rng.choice(list(self.snapshots))))
            self.take(self.snapshots[name])

    def take(self, data: bytes) -> None:
        self.data = bytearray(data.ljust(self.portal.call("GET", self.path)["size"], b"\0"))

    def reset(self, image: str, data: bytes) -> None:
        self.guest.close()
        self.post("reset", snapshot=image, force=True)
        self.take(data)

    def stop(self, image: str, data: bytes) -> None:
        if self.portal.refusal("POST", f"{self.path}/on-stop", next_image=image):
            return
        self.write()
        self.guest.expect(self.data)
        self.post("stopped")
        self.data = bytearray(data.ljust(len(self.data), b"\0"))
        self.guest.expect(self.data)
        self.site.counts["resets at a stop"] += 1

    def grow(self) -> None:
        self.post("resize", size=len(self.data) + MIB)
        self.data += bytes(MIB)
        self.guest.close()

    def flatten(self) -> None:
        self.portal.call("POST", f"{self.path}/flatten", cancel=False)
        self.write()

    def cancel_flatten(self) -> None:
        self.portal.call("POST", f"{self.path}/flatten", cancel=True)

    def is_flat(self) -> bool:
        progress = self.portal.call("GET", f"{self.path}/flatten")
        assert progress["flat"] or progress["running"], f"{self.name}: {progress}"
        return bool(progress["flat"])

    def trash(self) -> None:
        while self.snapshots:
            self.remove_snapshot()
        self.guest.close()
        self.portal.change("disk rm", self.name, "DELETE", self.path)
        assert self.portal.refusal("GET", self.path) == "not_found"
        time.sleep(2 * self.rng.random())
        self.portal.change("trash restore", self.name, "POST", f"trash/{self.name}/restore")

    def protect(self) -> None:
        self.post("protect")
        self.write()
        self.guest.close()
        assert self.portal.refusal("DELETE", self.path, skip_trash=True)
        assert self.portal.refusal("POST", f"{self.path}/reset", force=True)
        for name in self.snapshots:
            assert self.portal.refusal("POST", f"{self.path}/rollback", snapshot=name)
        self.post("unprotect")

    def export(self) -> None:
        for name, data in list(self.snapshots.items())[-1:]:
            file = self.site.cluster.dir / f"{self.name}.raw"
            command = ("disk", "export", f"{self.full_name}@{name}", file)
            if self.site.cluster.cli(*command, status=None).returncode == 0:
                assert_same(file.read_bytes(), data, f"the export of {self.name}@{name}")
                self.site.counts["exports compared"] += 1
            file.unlink(missing_ok=True)

    def compare(self) -> None:
        self.guest.expect(self.data)
        for name, data in self.snapshots.items():
            Guest(self.site, f"{self.full_name}@{name}").expect(data)

    def remove(self) -> None:
        while self.snapshots:
            self.remove_snapshot()
        self.portal.change("disk rm", self.name, "DELETE", self.path, skip_trash=True)


class Customer:
    """Runs clones of a vendor's image, frees them of it, and has the vendor erased."""

    def __init__(self, site: Site, name: str, seed: int) -> None:
        self.site, self.name, self.rng = site, name, random.Random(f"{seed}{name}")
        self.operator = Portal(site, site.operator.token)
        self.portal = Portal(site, site.operator.new_tenant(name).token, name)
        self.numbers = itertools.count()
        self.earlier: list[Desktop] = []

    def release(self, vendor: str) -> bytes:
        golden = f"/v1/tenants/{vendor}/disks/golden"
        self.operator.call("POST", "/v1/tenants", name=vendor)
        self.operator.call("POST", f"/v1/tenants/{vendor}/disks", name="golden", size=IMAGE_SIZE)
        guest = Guest(self.site, f"{vendor}:golden")
        parts = [some_bytes(self.rng, MIB) for _ in range(IMAGE_SIZE // MIB - 2)]
        for number, part in enumerate(parts):
            guest.write(part, number * MIB)
        guest.close()
        self.operator.call("POST", f"{golden}/snapshots", name="v1")
        self.operator.call("POST", f"{golden}/snapshots/v1/offer", tenants=[self.name])
        return b"".join(parts).ljust(IMAGE_SIZE, b"\0")

    def clone(self, of: str, data: bytes) -> Desktop:
        return Desktop(self.portal, self.rng, f"{self.name}-{next(self.numbers)}", of, data)

    def act(self, desktop: Desktop, action: str, *arguments: Any) -> None:
        self.site.note(desktop.full_name, action)
        getattr(desktop, action)(*arguments)
        self.site.counts[action] += 1

    def round(self) -> None:
        vendor = f"vendor-{self.name}-{next(self.numbers)}"
        image = (f"{vendor}:golden@v1", self.release(vendor))
        desktops = [self.clone(*image)]
        running = ["write", "snapshot", "snapshot", "remove_snapshot", "roll_back", "boot", "grow"]
        others = ["flatten", "flatten", "cancel_flatten", "trash", "protect", "export", "compare"]
        others += ["write", "reset", "stop", "clone"]
        for action in self.rng.choices(running + others, k=14):
            desktop = self.rng.choice(desktops)
            if action != "clone":
                self.act(desktop, action, *(image if action in ("reset", "stop") else ()))
            elif desktop.snapshots:
                name, data = self.rng.choice(list(desktop.snapshots.items()))
                desktops.append(self.clone(f"{desktop.name}@{name}", data))
        for desktop in desktops:
            self.act(desktop, "flatten")
            self.act(desktop, self.rng.choice(running))
        for desktop in desktops:
            wait_until(desktop.is_flat, f"flattening {desktop.name}")
        erase = f"/v1/tenants/{vendor}/erase"
        wait_until(lambda: not self.operator.refusal("POST", erase), f"erasing {vendor}")
        self.site.counts["tenants erased"] += 1
        for desktop in desktops + self.earlier:
            self.act(desktop, "compare")
        leaving, self.earlier = self.earlier, desktops
        for desktop in leaving:
            self.act(desktop, "remove")


class Racers:
    """Six clients ask for more than a tenant's quotas allow."""

    QUOTA, DISKS, SNAPSHOTS = 20 * MIB, 8, 2

    def __init__(self, site: Site) -> None:
        limits = dict(max_disks=self.DISKS, max_snapshots_per_disk=self.SNAPSHOTS)
        token = site.operator.new_tenant("racers", quota_bytes=self.QUOTA, **limits).token
        self.site, self.portals = site, [Portal(site, token, "racers") for _ in range(6)]
        self.portals[0].call("POST", "disks", name="base", size=2 * MIB)
        self.portals[0].call("POST", "disks/base/snapshots", name="v1")

    def ask(self, portal: Portal) -> dict[str, int]:
        """Returns the sizes of the disks that it was given."""
        sizes = {}
        for _ in range(3):
            name = uuid.uuid4().hex[:8]
            try:
                if random.random() < 0.5:
                    portal.change("disk create", name, "POST", "disks", name=name, size=2 * MIB)
                else:
                    portal.change("clone", name, "POST", "clones", name=name, snapshot="base@v1")
                sizes[name] = 2 * MIB
                portal.refusal("POST", "disks/base/snapshots", name=name)
                portal.change("disk resize", name, "POST", f"disks/{name}/resize", size=3 * MIB)
                sizes[name] = 3 * MIB
            except Refused as refusal:
                assert refusal.code == "over_quota", refusal
                self.site.counts["over quota"] += 1
                if refusal.outcome_unknown and not portal.refusal("GET", f"disks/{name}"):
                    sizes[name] = portal.call("GET", f"disks/{name}")["size"]
        return sizes

    def round(self) -> None:
        with ThreadPoolExecutor(len(self.portals)) as pool:
            given = dict(collections.ChainMap(*pool.map(self.ask, self.portals)))
        portal = self.portals[0]
        sizes = {disk["name"]: disk["size"] for disk in portal.call("GET", "disks")["items"]}
        snapshots = [each["name"] for each in portal.call("GET", "disks/base/snapshots")["items"]]
        tenant = portal.call("GET", "")
        for name in sizes.keys() - {"base"}:
            portal.change("disk rm", name, "DELETE", f"disks/{name}", skip_trash=True)
        for name in set(snapshots) - {"v1"}:
            portal.call("DELETE", f"disks/base/snapshots/{name}")
        assert sizes == {"base": 2 * MIB, **given}, (sizes, given)
        assert sum(sizes.values()) <= self.QUOTA and len(sizes) <= self.DISKS, sizes
        assert len(snapshots) <= self.SNAPSHOTS, snapshots
        assert tenant["disks"] == len(sizes), (tenant, sizes)
        assert tenant["provisioned_bytes"] == sum(sizes.values()), (tenant, sizes)
        self.site.counts["races for a quota"] += 1


def strike(site: Site, rng: random.Random) -> None:
    cluster = site.cluster
    roles = rng.sample(["node", "host", "manager"], rng.choice([1, 1, 2, 3]))
    names = [rng.choice(sorted(cluster.processes(role))) for role in roles]
    begin, end = rng.choice([(cluster.kill, cluster.start)] * 2 + [(cluster.freeze, cluster.thaw)])
    site.note("FAULT", begin.__name__, *names)
    begin(*names)
    try:
        time.sleep(rng.choice([0.1, 1, 3, 7]))
    finally:
        end(*names)
    site.note("HEALED")
    site.counts.update(f"{begin.__name__} {role}" for role in roles)
    time.sleep(rng.uniform(1, 5))


def check_audit_log(site: Site) -> None:
    entries = list(site.operator.at(0).items("/v1/audit"))
    assert [entry["number"] for entry in entries] == list(range(1, len(entries) + 1))
    commands = {
        (subject.split("@")[0], entry["operation"], entry["command"])
        for entry in entries
        for subject in entry["subjects"]
    }
    logged = collections.Counter(command[:2] for command in commands)
    wrong = {key: (made, logged[key]) for key, made in site.changes.items() if logged[key] != made}
    assert not wrong, f"changes acknowledged, and logged: {wrong}"
    site.counts["audit entries matched"] = site.changes.total()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="a new folder for the cluster")
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--pool-size", default="1G")
    options = parser.parse_args()
    cluster = Cluster(options.dir.resolve(), lifetime=options.seconds + 4 * PATIENCE)
    try:
        sizes = dict(log_size="32M", pool_size=options.pool_size)
        cluster.up(nodes=4, hosts=len(HOSTS), managers=MANAGERS, **sizes)
        cluster.cli("trash", "keep", "1h")
        site, rng = Site(cluster, options.seconds), random.Random(options.seed)
        customers = [Customer(site, f"c{number}", options.seed) for number in range(4)]
        works = [*(each.round for each in customers), Racers(site).round, lambda: strike(site, rng)]
        with ThreadPoolExecutor(len(works)) as pool:
            list(pool.map(site.watch, works))
        print(*site.violations, sep="\n", flush=True)
        # Keys and blocks must now come from the drives.
        cluster.kill_all()
        cluster.up()
        for customer in customers:
            for desktop in customer.earlier:
                desktop.compare()
        cluster.wait_for_health("ok")
        cluster.cli("check")
        check_audit_log(site)
    finally:
        cluster.down()
    print(", ".join(f"{what}: {count}" for what, count in sorted(site.counts.items())))
    if not site.violations:
        cluster.destroy()
    return int(bool(site.violations))


if __name__ == "__main__":
    sys.exit(main())
