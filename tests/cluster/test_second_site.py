"""Two clusters and one bucket: a site is followed, lost, taken over from and returned to.

The tests run in order, and each goes on from the one before.
"""

import contextlib
import os
import re
import socket
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from signal import SIGTERM
from typing import Any

import pytest
from cluster import MIB, PATIENCE, Cluster, assert_same, run, wait_until
from conftest import SMALL
from s3 import Server

ACME = ("--tenant", "acme")


class Valve:
    """A way to the server that stalls once it has brought `allowance` bytes."""

    def __init__(self, server: Server) -> None:
        self.allowance = float("inf")
        self.data_bytes = 0
        self._server = server
        self._opened = threading.Condition()
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=256)
        self.endpoint = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            client, _ = self._listener.accept()
            server = socket.create_connection(("127.0.0.1", self._server.port))
            for ends in ((client, server, False), (server, client, True)):
                threading.Thread(target=self._pass_on, args=ends, daemon=True).start()

    def _pass_on(self, source: socket.socket, sink: socket.socket, counts: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(MIB):
                with self._opened:
                    self.allowance -= len(data) * counts
                    # Not listings, which go on for as long as the test takes.
                    self.data_bytes += len(data) * (counts and b"<Key>" not in data)
                    self._opened.wait_for(lambda: self.allowance > 0)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    @contextlib.contextmanager
    def closing_after(self, allowance: int) -> Iterator[None]:
        with self._opened:
            self.allowance = allowance
        try:
            yield
        finally:
            with self._opened:
                self.allowance = float("inf")
                self._opened.notify_all()

    def wait_until_closed(self) -> None:
        wait_until(lambda: self.allowance <= 0, "a transfer to stall")


class Sites:
    def __init__(self, folder: Path, server: Server, hosts_work: bool = True) -> None:
        """Hosts do the work only if they have the cluster's key. Else managers do."""
        self.hosts_work = hosts_work
        self.bucket = server.new_bucket()
        self.valve = Valve(server)
        self.folder = folder
        self.last_pack_of_db = ""
        self.clusters: list[Cluster] = []
        self.content: dict[str, bytearray] = {}  # at the site that is in use
        self.sent: dict[str, bytes] = {}  # in each disk's newest point

    def start(self, name: str, lifetime: float = 5 * PATIENCE, **settings: str) -> Cluster:
        cluster = Cluster(self.folder / name, lifetime)
        self.clusters.append(cluster)
        cluster.up(**SMALL)
        cluster.down()
        if self.hosts_work:
            text = cluster.config.read_text()
            cluster.config.write_text(re.sub(r"credential_file = .*\n", "", text))
        self.bucket.configure(cluster.config, **settings)
        cluster.up()
        cluster.wait_for_health()
        self.key(cluster)[1].write_text(cluster.cli("key", "show").stdout)
        return cluster

    def key(self, cluster: Cluster) -> tuple[str, Path]:
        return "--recovery-key", self.folder / f"{cluster.dir.name}.key"

    def write(self, cluster: Cluster, disk: str, offset: int, length: int = 12288) -> None:
        data = os.urandom(length)
        cluster.write(disk, offset, data)
        self.content[disk][offset : offset + length] = data

    def back_up(self, cluster: Cluster, snapshot: str, *disks: str) -> None:
        for disk in disks:
            cluster.cli("snapshot", "create", f"{disk}@{snapshot}")
            self.sent[disk] = bytes(self.content[disk])
        cluster.cli("backup", "create", *(f"{disk}@{snapshot}" for disk in disks))

    def check(self, cluster: Cluster, *disks: str) -> None:
        for disk in disks or self.sent:
            assert_same(cluster.read(cluster.attach(disk)), self.sent[disk], disk)

    def check_arrival(self, cluster: Cluster, snapshot: str, *disks: str) -> None:
        for disk in disks:
            wait_until(lambda: point_of(cluster, disk) == snapshot, cluster.status)
            assert_same(cluster.read(f"{disk}@{snapshot}"), self.sent[disk], disk)


def disks_of(cluster: Cluster) -> dict[str, Any]:
    return {f"acme:{disk['name']}": disk for disk in cluster.json(*ACME, "disk", "ls")}


def point_of(cluster: Cluster, disk: str) -> Any:
    return (disks_of(cluster).get(disk, {}).get("standby") or {}).get("snapshot")


@pytest.fixture(scope="module")
def sites(tmp_path_factory: pytest.TempPathFactory, s3_server: Server) -> Iterator[Sites]:
    """The first has backed up acme's server, and its two clones of another tenant's image."""
    sites = Sites(tmp_path_factory.mktemp("sites"), s3_server)
    with contextlib.ExitStack() as stack:
        try:
            first = sites.start("a")
            sites.start("b", endpoint=sites.valve.endpoint)
            first.cli("tenant", "create", "acme", "--max-disks", "3")
            first.create("golden", "8M")
            sites.content["golden"] = bytearray(8 * MIB)
            sites.write(first, "golden", 0, 4 * MIB)
            first.cli("snapshot", "create", "golden@v1")
            first.cli("image", "offer", "golden@v1", "--all")
            for disk in ("acme:ann", "acme:bob"):
                first.cli("clone", "golden@v1", disk)
                sites.content[disk] = sites.content["golden"].copy()
                sites.write(first, disk, MIB + 512)
            first.create("acme:db", "24M")
            sites.content["acme:db"] = bytearray(24 * MIB)
            sites.write(first, "acme:db", 0, 20 * MIB)
            first.cli("disk", "label", "acme:db", "--set", "role=sql")
            first.cli("disk", "limit", "acme:db", "--weight", "7")
            sites.back_up(first, "a1", "acme:ann", "acme:bob", "acme:db")
            yield sites
        finally:
            for cluster in sites.clusters:
                stack.callback(cluster.destroy)


def test_one_point_is_restored_beside_its_disk(sites: Sites) -> None:
    first, second = sites.clusters
    sites.write(first, "acme:ann", 0)
    assert "exists" in first.refused(*ACME, "backup", "restore", "ann@a1")
    assert "no restore point" in first.refused(*ACME, "backup", "restore", "ann@never", "x")
    assert "key" in second.refused("backup", "restore", "acme:ann", "x")
    first.cli("backup", "restore", "acme:ann@a1", "old")
    assert_same(first.read("old"), sites.sent["acme:ann"])
    assert first.json("disk", "info", "old")["parent"] == "golden@v1"
    assert_same(first.read("acme:ann"), sites.content["acme:ann"])


def test_a_standby_follows_by_differences_and_takes_no_guest(sites: Sites) -> None:
    first, second = sites.clusters
    second.cli(*ACME, "backup", "follow", *sites.key(first))
    sites.check_arrival(second, "a1", *sites.sent)
    assert "standby" in second.refused("disk", "attach", "acme:db")
    run("qemu-img", "info", second.bare_uri("acme:db"), status=1)

    second.kill_all()
    sites.write(first, "golden", 3 * MIB)
    first.cli("snapshot", "create", "golden@v2")
    first.cli("image", "offer", "golden@v2", "--all")
    first.cli("disk", "reset", "acme:bob", "--to", "golden@v2", "--force")
    sites.content["acme:bob"] = sites.content["golden"].copy()
    first.cli("disk", "resize", "acme:db", "--size", "32M")
    sites.content["acme:db"] += bytes(8 * MIB)
    sites.write(first, "acme:db", 30 * MIB)
    run("qemu-io", "-f", "raw", "-c", "write -z 1M 2M", first.uri("acme:db"))
    sites.content["acme:db"][MIB : 3 * MIB] = bytes(2 * MIB)
    sites.back_up(first, "a2", *sites.sent)
    before = sites.valve.data_bytes
    second.up()
    sites.check_arrival(second, "a2", *sites.sent)
    assert sites.valve.data_bytes - before < MIB
    assert disks_of(second)["acme:bob"]["parent"] == "default:golden@v2"
    assert [each["name"] for each in second.json("snapshot", "ls", "acme:db")] == ["a2"]


def test_a_follower_that_dies_midway_leaves_a_whole_point_and_goes_on(sites: Sites) -> None:
    first, second = sites.clusters
    whole = sites.sent["acme:db"]
    sites.write(first, "acme:db", 4 * MIB, 24 * MIB)
    with sites.valve.closing_after(16 * MIB):
        sites.back_up(first, "a3", "acme:db")
        sites.valve.wait_until_closed()
        assert_same(second.read("acme:db@a2"), whole)
        second.kill("manager0")
        second.kill("host0", "host1", number=SIGTERM)
        second.start("manager0", "host0", "host1")
        assert point_of(second, "acme:db") == "a2"
    sites.check_arrival(second, "a3", "acme:db")


def test_the_second_site_takes_over_and_the_first_takes_its_changes_back(sites: Sites) -> None:
    first, second = sites.clusters
    whole = sites.sent["acme:db"]
    sites.write(first, "acme:db", 0, 24 * MIB)
    with sites.valve.closing_after(16 * MIB):
        sites.back_up(first, "a4", "acme:db")
        sites.valve.wait_until_closed()
        sites.write(first, "acme:ann", 5 * MIB)
        first.kill_all()
        second.kill("host0", "host1")
        second.start("host0", "host1")
        second.wait_for_health()
        second.cli(*ACME, "backup", "promote", "--as-is")
    unsent = {disk: bytes(sites.content[disk]) for disk in ("acme:ann", "acme:db")}
    sites.sent["acme:db"] = whole
    sites.content = {disk: bytearray(data) for disk, data in sites.sent.items()}
    sites.check(second)

    stored = sites.bucket.objects()
    sites.write(second, "acme:ann", 2 * MIB)
    sites.write(second, "acme:db", 2 * MIB, MIB // 2)
    sites.back_up(second, "b1", "acme:ann", "acme:db")
    added = dict(sites.bucket.objects().items() - stored.items())
    sites.last_pack_of_db = max(added, key=added.__getitem__)
    assert sum(added.values()) < MIB

    first.up()
    following = (*ACME, "backup", "follow", *sites.key(second))
    assert "--demote" in first.refused(*following)
    kept = re.findall(r"kept as (\S+)(@unsent[-\d]+)", first.cli(*following, "--demote").stderr)
    sites.check_arrival(first, "b1", "acme:ann", "acme:db")
    assert dict(kept).keys() == unsent.keys()
    for disk, name in kept:
        assert_same(first.read(disk + name), unsent[disk], disk)

    # The planned move back, which loses nothing. The first site's point a4 stays abandoned.
    sites.write(second, "acme:bob", 0)
    sites.back_up(second, "b2", "acme:bob")
    second.cli(*ACME, "backup", "follow", "--demote")
    first.cli("backup", "promote")
    sites.check(first)
    sites.write(first, "acme:ann", 6 * MIB)
    sites.back_up(first, "a5", "acme:ann")
    sites.check_arrival(second, "a5", "acme:ann")
    sites.check_arrival(second, "b1", "acme:db")
    first.cli("backup", "verify")


def test_an_empty_cluster_restores_the_tenant_when_both_are_lost(sites: Sites) -> None:
    first, second = sites.clusters
    first.down()
    second.down()
    third = sites.start("c", endpoint=sites.valve.endpoint)
    restoring = [str(word) for word in (*ACME, "backup", "restore", "--all", *sites.key(second))]

    with sites.valve.closing_after(16 * MIB):
        with subprocess.Popen([third.program, *restoring], env=third.env) as restore:
            try:
                sites.valve.wait_until_closed()
            finally:
                restore.kill()
    assert "not been restored whole" in third.refused("disk", "attach", "acme:db")

    name = sites.last_pack_of_db
    sound = sites.bucket.get(name)
    sites.bucket.put(name, bytes(len(sound)))
    assert name in third.cli(*restoring, status=None).stderr
    sites.check(third, "acme:ann", "acme:bob")
    assert "not been restored whole" in third.refused("disk", "attach", "acme:db")

    sites.bucket.put(name, sound)
    sites.write(third, "acme:ann", 0)
    sites.sent["acme:ann"] = bytes(sites.content["acme:ann"])
    third.cli(*restoring)
    sites.check(third)
    disks = disks_of(third)
    assert disks["acme:ann"]["parent"] == "default:golden@v1"
    assert disks["acme:bob"]["parent"] == "default:golden@v2"
    assert disks["acme:db"]["labels"] == {"role": "sql"}
    assert disks["acme:db"]["limits"]["weight"] == 7
    assert third.json("tenant", "info", "acme")["max_disks"] == 3
