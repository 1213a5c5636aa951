"""A host dies, freezes, restarts or loses a disk to another."""

import os
import signal
import subprocess
from typing import Callable

import nbd
import pytest

from cluster import MIB, PATIENCE, Cluster, assert_same, wait_until
from guest import Guest, advance, finish, start_guests

OLD, NEW, ZOMBIE = (bytes([fill]) * 4096 for fill in (1, 2, 3))


def wait_for_owner(cluster: Cluster, host: str, *disks: str) -> None:
    wait_until(lambda: all(cluster.owner(disk) == host for disk in disks), f"{host} taking {disks}")


@pytest.mark.parametrize("also", [(), ("node0",), ("node1",), ("node2",)])
def test_a_dead_hosts_disks_move_with_every_acknowledged_write(
    cluster: Cluster, also: tuple[str, ...]
) -> None:
    guests = start_guests(cluster, 6)
    cluster.kill("host0", *also)
    wait_for_owner(cluster, "host1", *(guest.disk for guest in guests))
    for guest in guests:
        guest.stop()
        guest.check(cluster.read(guest.disk, host="host1"))
    finish([Guest(cluster, guest.disk, "host1") for guest in guests])


def test_a_thawed_owner_neither_writes_nor_reads_stale_data(cluster: Cluster) -> None:
    cluster.create("disk", "8K")
    export = cluster.export_for("disk")
    writer, reader = cluster.open(export), cluster.open(export)
    writer.pwrite(OLD + OLD, 0)
    assert reader.pread(4096, 0) == OLD
    cluster.freeze("host0")
    wait_for_owner(cluster, "host1", "disk")
    cluster.write("disk", 0, NEW, host="host1")

    late = [
        (writer, writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(ZOMBIE * 2)), 0)),
        (reader, reader.aio_pread(nbd.Buffer(4096), 0)),
    ]
    cluster.thaw("host0")
    for client, cookie in late:
        with pytest.raises(nbd.Error):
            while not client.aio_command_completed(cookie):
                assert client.poll(int(PATIENCE * 1000))

    # Its VM cannot reconnect its way in, not even to an idle disk or after a restart.
    for _ in range(2):
        with pytest.raises(nbd.Error):
            cluster.open(export, "host0")
        cluster.kill("host0")
        cluster.start("host0")
    assert [one["host"] for one in cluster.json("disk", "info", "disk")["clients"]] == ["host1"]
    assert cluster.read("disk", host="host1") == NEW + OLD

    assert cluster.read("disk") == NEW + OLD


def test_a_host_that_was_only_away_gets_its_unused_disk_back(cluster: Cluster) -> None:
    cluster.create("disk", "4K")
    cluster.open("disk").pwrite(OLD, 0)
    cluster.kill("host0")
    wait_for_owner(cluster, "host1", "disk")
    cluster.start("host0")
    assert cluster.read("disk") == OLD


def test_a_disk_in_use_is_taken_only_by_force(cluster: Cluster) -> None:
    (guest,) = start_guests(cluster, 1)
    assert "in use on host0" in cluster.refused_attach(guest.disk, "host1")
    with pytest.raises(nbd.Error):
        cluster.open(guest.export, "host1")
    guest.advance()

    cluster.cli("disk", "attach", guest.disk, "--host", "host1", "--force")
    taken = cluster.read(guest.disk, host="host1")
    wait_until(lambda: guest.cut_off, "the old client's end")
    guest.check(taken)
    with pytest.raises(nbd.Error):
        cluster.open(guest.export, "host0")
    cluster.cli("disk", "detach", guest.disk)
    assert_same(cluster.read(guest.disk, host="host1"), taken)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("after_takeover", [False, True])
def test_a_restart_under_qemu_is_only_a_pause(
    cluster: Cluster, number: int, after_takeover: bool
) -> None:
    cluster.create("vm", "16M")
    options = (f"driver=nbd,server.type=unix,server.path={cluster.socket()},"
               f"export={cluster.attach('vm')},reconnect-delay=120")
    script = [f"write -P {n + 1} {n * 64}k 64k" for n in range(200)]
    commands = [word for line in script for word in ("-c", line, "-c", "sleep 5")]
    command = ["stdbuf", "-oL", "qemu-io", "--image-opts", options, *commands]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as qemu:
        try:
            assert qemu.stdout and qemu.stdout.readline().startswith("wrote")
            cluster.kill("host0", number=number)
            if after_takeover:
                wait_until(lambda: cluster.owner("vm") != "host0", "the takeover")
            cluster.start("host0")
            assert qemu.wait(PATIENCE) == 0, qemu.stdout.read()[-2000:]
        finally:
            qemu.kill()
    expected = b"".join(bytes([n + 1]) * 65536 for n in range(200))
    assert_same(cluster.read("vm", 0, len(expected)), expected)


def test_a_snapshot_survives_its_owner(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(destage_limit="4M")
    cluster.create("disk", "8M")
    before, after = os.urandom(8 * MIB), os.urandom(MIB)
    cluster.write("disk", 0, before)
    cluster.cli("snapshot", "create", "disk@s")
    cluster.write("disk", 0, after)
    cluster.kill("host0")
    assert_same(cluster.read("disk@s", host="host1"), before)
    assert_same(cluster.read("disk", host="host1"), after + before[MIB:])


def test_a_dead_host_can_be_forgotten(cluster: Cluster) -> None:
    guests = start_guests(cluster, 1, "host1")
    cluster.refused("host", "remove", "host0")
    cluster.kill("host0")
    cluster.wait_for_member("host0", up=False)
    cluster.cli("host", "remove", "host0")
    assert [host["name"] for host in cluster.json("host", "ls")] == ["host1"]
    advance(guests)
    finish(guests)
