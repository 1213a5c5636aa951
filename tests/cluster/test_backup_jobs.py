"""`backup create`: what goes to the bucket, and how its jobs fare when things fail."""

from __future__ import annotations

import contextlib
import os
import random
import re
import socket
import threading
from typing import Any, Iterator

import pytest
from cluster import KIB, MIB, PATIENCE, Cluster, assert_same, run, wait_until
from conftest import SMALL
from s3 import Server

BLOCK = 4 * KIB
TRUSTED = {"host1", "host2"}


class Valve:
    """A way to the server that counts what is stored, and can hold it back from some byte on."""

    def __init__(self, port: int) -> None:
        self.sent = 0
        self.is_holding = False
        self._limit: int | None = None
        self._changed = threading.Condition()
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=256)
        self.endpoint = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, args=(port,), daemon=True).start()

    def _accept(self, port: int) -> None:
        with contextlib.suppress(OSError):
            while near := self._listener.accept()[0]:
                far = socket.create_connection(("127.0.0.1", port))
                for ends in ((near, far, True), (far, near, False)):
                    ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source: socket.socket, sink: socket.socket, counts: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(256 * KIB):
                if counts and not data.startswith(b"GET "):
                    self._admit(len(data))
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def _admit(self, length: int) -> None:
        with self._changed:
            while self._limit is not None and self.sent >= self._limit:
                self.is_holding = True
                self._changed.wait()
            self.sent += length

    @contextlib.contextmanager
    def shut_after(self, length: int) -> Iterator[None]:
        self._limit = self.sent + length
        try:
            yield
        finally:
            with self._changed:
                self._limit, self.is_holding = None, False
                self._changed.notify_all()


class Site(Cluster):
    valve: Valve

    def fill(self, disk: str, size: int) -> None:
        self.create(disk, size)
        self.write(disk, 0, os.urandom(size))

    def touch(self, disk: str, *blocks: int) -> None:
        for block in blocks:
            self.write(disk, block * BLOCK, os.urandom(BLOCK))

    def points(self, disk: str) -> list[Any]:
        return list(self.json("backup", "ls", disk))

    def check(self, snapshot: str) -> int:
        """Restores its one point and compares that. Returns how many blocks the point stored."""
        disk, name = snapshot.split("@")
        (point,) = (each for each in self.points(disk) if each["snapshot"] == name)
        copy = f"{disk}-copy-{os.urandom(4).hex()}"
        self.cli("backup", "restore", snapshot, copy)
        assert_same(self.read(copy), self.read(snapshot), snapshot)
        return -(-int(point["changed_bytes"]) // BLOCK)

    def back_up(self, name: str) -> int:
        return self.check(self.cli("backup", "create", name).stdout.strip())

    def begin(self, name: str) -> str:
        return self.cli("backup", "create", name, "--no-wait").stdout.strip()

    def snapshots(self, disk: str) -> list[str]:
        return [f"{disk}@{each['name']}" for each in self.json("snapshot", "ls", disk)]

    def jobs(self) -> list[Any]:
        return list(self.json("backup", "jobs"))

    def warnings(self) -> list[str]:
        problems = self.status()["problems"]
        return [each["why"] for each in problems if "cannot be made" in each["what"]]


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory, s3_server: Server) -> Iterator[Site]:
    """host0 has a credential, and host1 and host2 have the cluster's key."""
    made = Site(tmp_path_factory.mktemp("jobs") / "pond", lifetime=15 * PATIENCE)
    try:
        made.valve = Valve(s3_server.port)
        made.up(**SMALL, managers=2, hosts=3)
        made.create("early", "1M")
        assert "[backup]" in made.refused("backup", "create", "early")
        assert made.snapshots("early") == []
        s3_server.new_bucket().configure(made.config, endpoint=made.valve.endpoint)
        text = made.config.read_text()
        made.config.write_text(re.sub(r'credential_file = "host[12].credential"\n', "", text))
        made.down()
        made.up()
        yield made
    finally:
        made.destroy()


def test_each_backup_stores_the_blocks_that_were_written_and_keeps_one_snapshot(site: Site) -> None:
    site.fill("series", 2000 * BLOCK + 512)
    assert site.back_up("series") == 2001
    assert site.back_up("series") == 0
    chance, touched = random.Random(1), {2000}
    client = site.open("series")
    client.pwrite(b"e" * 512, 2000 * BLOCK)
    for _ in range(60):
        length = chance.choice([512, BLOCK, 3 * BLOCK + 512, 40 * BLOCK])
        offset = chance.randrange(0, 2000 * BLOCK - length, 512)
        client.pwrite(chance.randbytes(length), offset)
        touched.update(range(offset // BLOCK, (offset + length - 1) // BLOCK + 1))
    client.trim(300 * BLOCK, 100 * BLOCK)
    assert site.back_up("series") == len(touched - set(range(100, 400)))
    client.shutdown()
    assert len(site.points("series")) == 3 and len(site.snapshots("series")) == 1


def test_a_rename_a_resize_and_a_rollback_cost_no_full_backup(site: Site) -> None:
    site.fill("before", 4 * MIB)
    site.cli("snapshot", "create", "before@never-backed-up")
    site.touch("before", 1, 2)
    site.back_up("before")
    site.cli("disk", "rename", "before", "after")
    site.touch("after", 3)
    assert site.back_up("after") == 1
    site.cli("disk", "resize", "after", "--size", "8M")
    site.touch("after", 1500)
    assert site.back_up("after") == 1
    site.cli("disk", "rollback", "after@never-backed-up")
    assert site.back_up("after") == 3
    site.cli("disk", "resize", "after", "--size", "8M")
    assert site.back_up("after") == 0


def test_nor_does_the_removal_of_the_last_snapshot_or_of_its_point(site: Site) -> None:
    site.fill("pruned", 6 * MIB)
    site.back_up("pruned")
    site.cli("snapshot", "rm", *site.snapshots("pruned"))
    site.cli("disk", "resize", "pruned", "--size", "7M")
    site.touch("pruned", 7, 1023, 1024, 1600)
    site.write("pruned", 20 * BLOCK, bytes(3 * BLOCK))
    site.cli("snapshot", "create", "pruned@kept")
    assert site.back_up("pruned@kept") == 4

    site.touch("pruned", 8)
    site.cli("backup", "rm", site.cli("backup", "create", "pruned").stdout.strip())
    site.touch("pruned", 9)
    assert site.back_up("pruned") == 2
    site.cli("backup", "rm", "pruned", "--all")
    assert site.back_up("pruned@kept") >= 1534


def test_an_image_is_stored_once_and_so_is_the_next(site: Site) -> None:
    site.fill("golden", 4 * MIB)
    site.cli("snapshot", "create", "golden@v1")
    site.cli("clone", "golden@v1", "desk", "--count", 30, "--label", "kind=desk")
    site.write("desk-0001", 5 * BLOCK + 512, os.urandom(512))
    site.touch("desk-0001", 4, 6)
    first, *others = site.cli("backup", "create", "--label", "kind=desk").stdout.split()
    assert len(others) == 29 and site.check(first) == 3 and site.check(others[-1]) == 0
    assert site.check("golden@v1") == 1024

    site.touch("golden", *range(100, 110))
    site.cli("snapshot", "create", "golden@v2")
    site.cli("disk", "rename", "golden", "silver")
    site.cli("disk", "reset", "desk-0001", "--to", "silver@v2")
    site.cli("disk", "reset", "desk-0002")
    site.touch("desk-0001", 9)
    assert site.back_up("desk-0001") == 1 and site.back_up("desk-0002") == 0
    assert site.points("desk-0001")[-1]["image"] == "silver@v2"
    assert site.check("silver@v2") == 10 and len(site.points("silver")) == 1

    site.cli("disk", "flatten", "desk-0001")
    site.touch("desk-0001", 10)
    assert site.back_up("desk-0001") == 1


def test_so_is_an_image_that_was_removed_or_is_another_tenants(site: Site) -> None:
    site.cli("tenant", "create", "acme")
    site.fill("offered", 2 * MIB)
    site.cli("snapshot", "create", "offered@v1")
    site.cli("disk", "detach", "offered")
    site.cli("image", "offer", "offered@v1", "--to", "acme")
    site.cli("clone", "offered@v1", "acme:desk", "--count", 2)
    site.cli("snapshot", "rm", "offered@v1")
    site.touch("acme:desk-0002", 1)
    names = site.cli("--tenant", "acme", "backup", "create", "--all").stdout.split()
    assert [site.check(f"acme:{name}") for name in names] == [0, 1]
    assert [each["changed_bytes"] for each in site.points("offered")] == [2 * MIB]


def test_a_wrong_secret_is_named_and_the_backup_goes_on_once_it_is_mended(site: Site) -> None:
    site.fill("refused", MIB)
    file = site.config.with_name("backup.secret")
    secret = file.read_text()
    file.write_text("wrong\n")
    try:
        failure = site.cli("backup", "create", "refused", status=3).stderr
        assert "SignatureDoesNotMatch" in failure
        assert [each["state"] for each in site.jobs()] == ["failing"]
        assert "SignatureDoesNotMatch" in wait_until(site.warnings, "a warning")[0]
    finally:
        file.write_text(secret)
    wait_until(lambda: not site.jobs() and not site.warnings(), "the backup")
    assert site.check(*site.snapshots("refused")) == 256


def test_a_job_ends_if_it_is_cancelled_or_its_snapshot_removed(site: Site) -> None:
    assert "no disk" in site.refused("backup", "create", "--label", "kind=none")
    site.fill("dropped", 24 * MIB)
    with site.valve.shut_after(MIB):
        first, second = site.begin("dropped"), site.begin("dropped")
        wait_until(lambda: site.valve.is_holding, "the upload")
        site.cli("snapshot", "rm", second)
        assert [each["name"] for each in site.json("backup", "cancel", first)] == [first]
        wait_until(lambda: not site.jobs(), "the end of both")
    assert site.snapshots("dropped") == [first]
    assert site.back_up(first) == 24 * MIB // BLOCK and len(site.points("dropped")) == 1


def test_a_disk_in_the_trash_is_neither_backed_up_nor_read(site: Site) -> None:
    site.fill("binned", MIB)
    file = site.config.with_name("backup.secret")
    secret = file.read_text()
    site.cli("trash", "keep", "1d")
    site.back_up("binned")
    (snapshot,) = site.snapshots("binned")
    printed = site.uri(snapshot)
    file.write_text("wrong\n")
    try:
        site.begin(snapshot)
        site.cli("disk", "rm", "binned")
    finally:
        file.write_text(secret)
    wait_until(lambda: not site.jobs() and not site.warnings(), "the job's end")
    site.cli("trash", "keep", "0s")
    run("nbdinfo", printed, status=1)
    site.cli("trash", "restore", "binned")
    run("nbdinfo", printed)


@pytest.mark.parametrize("role", ["manager", "host"])
def test_a_backup_outlasts_a_death_and_does_not_begin_again(site: Site, role: str) -> None:
    size, disk = 256 * MIB, f"outlasts-{role}"
    site.fill(disk, size)
    site.cli("disk", "detach", disk)
    with site.valve.shut_after(size - 16 * MIB):
        snapshot = site.begin(disk)
        wait_until(lambda: site.valve.is_holding, "most of the upload")
        (host,) = wait_until(lambda: {site.jobs()[0]["host"]} & TRUSTED, "word of its host")
        victims = [host] if role == "host" else list(site.processes("manager"))
        site.kill(*victims)
        sent = site.valve.sent
        if role == "manager":
            site.start(*victims)
    wait_until(lambda: not site.jobs(), "the backup")
    assert site.valve.sent - sent < size * 3 // 4
    if role == "host":
        site.start(host)
    site.wait_for_health("ok")
    assert site.check(snapshot) == size // BLOCK


def test_work_is_spread_and_never_goes_to_a_host_with_a_credential(site: Site) -> None:
    def workers() -> set[str]:
        """A worker that is slow to report is passed over, so this may leave one out."""
        disks = [f"spread-{os.urandom(4).hex()}" for _ in range(3)]
        for disk in disks:
            site.fill(disk, MIB)

        def named() -> set[str]:
            hosts = {each["host"] for each in site.jobs()}
            return hosts if None not in hosts else set()

        with site.valve.shut_after(0):
            site.cli("backup", "create", *disks, "--no-wait")
            found = set(wait_until(named, "word of the hosts"))
        wait_until(lambda: not site.jobs(), "the backups")
        assert "host0" not in found
        assert [site.check(*site.snapshots(disk)) for disk in disks] == [256] * len(disks)
        return found

    wait_until(lambda: workers() == TRUSTED, "work on both trusted hosts")
    site.kill(*TRUSTED)
    managers = {each["address"] for each in site.settings()["manager"].values()}
    wait_until(lambda: workers() == managers, "work on both managers")
