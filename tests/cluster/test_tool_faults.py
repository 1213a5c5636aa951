"""Backups, standbys and imports beside a full bucket, a full pool or a forced recovery."""

import contextlib
import os
import re
import socket
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest

import recovery
from cluster import KIB, MIB, Cluster, run, wait_until
from s3 import Bucket
from s3_relay import relay_to
from test_rbd_streams import snapshots, stream
from test_schedules import restart_ahead

MakeSite = Callable[..., Cluster]


@pytest.fixture
def make_site(make_cluster: Callable[..., Cluster], bucket: Bucket) -> MakeSite:
    def make(directory: str = "pond", **settings: str) -> Cluster:
        site = make_cluster(directory, hosts=1)
        site.kill("manager0")
        bucket.configure(site.config, **settings)
        site.start("manager0")
        site.wait_for_health("ok")
        return site

    return make


def comes_within(seconds: float, probe: Callable[[], object]) -> bool:
    deadline = time.monotonic() + seconds
    while not probe():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def recovery_key_of(site: Cluster) -> Path:
    (file := site.dir / "recovery.key").write_text(site.cli("key", "show").stdout)
    return file


def standby_at(site: Cluster) -> str | None:
    return next(((each["standby"] or {}).get("snapshot") for each in site.json("disk", "ls")), None)


def write_and_send(first: Cluster, second: Cluster, offset: int, size: int) -> None:
    first.write("d", offset, os.urandom(size))
    snapshot = first.cli("backup", "create", "d").stdout.strip().split("@")[1]
    wait_until(lambda: standby_at(second) == snapshot, "the standby")


def followed_sites(make_site: MakeSite, size: int) -> tuple[Cluster, Cluster]:
    first, second = make_site("first"), make_site("second")
    first.create("d", size)
    first.cli("backup", "create", "d")
    second.cli("backup", "follow", "--recovery-key", recovery_key_of(first))
    write_and_send(first, second, 0, size)
    return first, second


def test_a_full_bucket_is_freed_of_a_disk_that_is_then_removed(
    make_site: MakeSite, bucket: Bucket
) -> None:
    def is_freed() -> bool:
        site.cli("backup", "rm", "--removed", status=None)
        return not bucket.objects("points/")

    with relay_to(bucket.server) as relay:
        site = make_site(endpoint=f"http://{relay.address}")
        site.create("d", MIB)
        site.cli("backup", "create", "d")
        relay.denials["PUT"] = "QuotaExceeded"
        site.cli("disk", "rm", "d")
        assert comes_within(8, is_freed), "the removed disk keeps its points"


def test_a_forgotten_disk_is_not_left_out_in_silence_once_its_tenant_is_made_again(
    make_site: MakeSite, tmp_path: Path
) -> None:
    def back_up_a_tenants(disk: str) -> None:
        site.cli("tenant", "create", "acme")
        site.create(disk, MIB)
        site.cli("backup", "create", disk)

    site = make_site()
    file = recovery.back_up(site, tmp_path / "metadata")
    back_up_a_tenants("acme:forgotten")
    recovery.go_back_to(site, file)
    site.cli("resume-deletion")
    back_up_a_tenants("acme:later")
    result = site.cli("--tenant", "acme", "backup", "restore", "--all", status=None)
    assert result.returncode != 0
    (point,) = ("acme:" + each for each in re.findall(r"forgotten@\w+", result.stderr))
    assert point in site.cli("backup", "restore", "acme:forgotten", status=1).stderr
    site.cli("backup", "restore", point, "rescued")


def test_a_standby_that_has_lost_blocks_is_mended_before_it_is_promoted(
    make_site: MakeSite, tmp_path: Path
) -> None:
    first, second = followed_sites(make_site, 4 * MIB)
    file = recovery.back_up(second, tmp_path / "metadata")
    write_and_send(first, second, 12 * KIB, 4 * MIB - 24 * KIB)
    wait_until(lambda: second.json("check")["read_bytes"] < 9 * MIB, "the cleaner")
    recovery.go_back_to(second, file)
    second.cli("check", status=None)
    second.cli("resume-deletion")
    second.cli("backup", "promote")
    assert second.read("d") == first.read("d")


def test_so_is_one_that_is_promoted_by_name(
    make_site: MakeSite, bucket: Bucket, tmp_path: Path
) -> None:
    first, second = followed_sites(make_site, 4 * MIB)
    contents = first.read("d")
    file = recovery.back_up(second, tmp_path / "metadata")
    write_and_send(first, second, 12 * KIB, 4 * MIB - 24 * KIB)
    wait_until(lambda: second.json("check")["read_bytes"] < 9 * MIB, "the cleaner")
    # Without its points the follower mends nothing, and a promotion only ends the following.
    points = {name: bucket.get(name) for name in bucket.objects("points/")}
    for name in points:
        bucket.delete(name)
    recovery.go_back_to(second, file)
    assert "d@" in second.cli("check", status=1).stdout
    second.cli("resume-deletion")
    second.cli("backup", "promote", status=3)
    for name, record in points.items():
        bucket.put(name, record)
    second.cli("backup", "promote", "d")
    assert second.read("d") == contents


def test_a_standby_that_does_not_fit_leaves_room_for_guests(
    make_cluster: Callable[..., Cluster], make_site: MakeSite, bucket: Bucket
) -> None:
    def send(disk: str) -> None:
        first.create(disk, size)
        for offset in range(0, size, 8 * MIB):
            first.write(disk, offset, os.urandom(8 * MIB))
        first.cli("backup", "create", disk)

    first, second = make_site("first"), make_cluster("second", hosts=1, pool_size="192M")
    bucket.configure(second.config)
    second.kill("manager0")
    second.start("manager0")
    second.wait_for_health("ok")
    # More than a follower writes before it asks again, and more than fits twice.
    size = second.status()["pool"]["capacity_bytes"] // 4 // (8 * MIB) * 8 * MIB
    send("fits")
    second.cli("backup", "follow", "--recovery-key", recovery_key_of(first))
    snapshot = wait_until(lambda: standby_at(second), "the standby")
    send("too-large")
    wait_until(lambda: "kept for guests" in str(second.status()["problems"]), "its refusal")
    second.create("guest", MIB)
    second.write("guest", 0, os.urandom(MIB))
    second.cli("clone", f"fits@{snapshot}", "copy")
    assert second.read("copy") == first.read("fits")


def pass_on(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(MIB):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def relay_calls(listener: socket.socket, address: str, before_each: Callable[[], None]) -> None:
    host, port = address.rsplit(":", 1)
    with contextlib.suppress(OSError):
        while True:
            client, _ = listener.accept()
            before_each()
            server = socket.create_connection((host, int(port)))
            for ends in ((client, server), (server, client)):
                threading.Thread(target=pass_on, args=ends, daemon=True).start()


def test_an_rbd_import_that_has_changed_its_disk_does_not_exit_1(
    cluster: Cluster, tmp_path: Path
) -> None:
    def obstruct_the_last_step() -> None:
        for name in snapshots(cluster, "d"):
            if name != "mon":
                cluster.cli("snapshot", "protect", f"d@{name}", status=None)

    cluster.create("d", 4 * KIB)
    cluster.cli("snapshot", "create", "d@mon")
    (file := tmp_path / "last").write_bytes(stream("mon", "", 4 * KIB, (0, b"new")))
    address = cluster.settings()["manager"]["manager0"]["address"]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        arguments = (listener, address, obstruct_the_last_step)
        threading.Thread(target=relay_calls, args=arguments, daemon=True).start()
        relayed = cluster.dir / "relayed.toml"
        port = listener.getsockname()[1]
        relayed.write_text(cluster.config.read_text().replace(address, f"127.0.0.1:{port}"))
        result = run(cluster.program, "--config", relayed, "disk", "import", "d", file, status=None)
    assert cluster.read("d").startswith(b"new"), result.stderr
    assert result.returncode != 1, result.stderr


def test_no_schedule_sets_a_standby_back_while_deletion_is_stopped(
    make_site: MakeSite, tmp_path: Path
) -> None:
    first, second = followed_sites(make_site, MIB)
    first.cli("disk", "detach", "d")
    first.cli("snapshot", "create", "d@keeps-the-blocks")
    soon = time.strftime("%H:%M", time.gmtime(time.time() + 8 * 60))
    first.cli("schedule", "create", "night", "--at", soon, "--keep-daily=2", "--backup")
    file = recovery.back_up(first, tmp_path / "metadata")
    write_and_send(first, second, 0, MIB)
    newest = standby_at(second)
    recovery.go_back_to(first, file)
    restart_ahead(first, "manager0", 9)  # the bucket allows for a quarter of an hour
    assert not comes_within(30, lambda: standby_at(second) != newest), "it has the old contents"
