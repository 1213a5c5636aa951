"""Clients that come by plain names, to hosts with `open_by_name`."""

from __future__ import annotations

import json
import os
import struct
from pathlib import Path
from socket import AF_UNIX, socket as Socket
from typing import Iterator

import nbd
import pytest

from clients import Clients, remake_snapshot
from cluster import PATIENCE, Cluster, run, wait_until


@pytest.fixture
def clients(cluster: Cluster) -> Iterator[Clients]:
    """The disk `d` is a clone of `golden@v1`."""
    cluster.create("golden", "1M")
    cluster.cli("snapshot", "create", "golden@v1")
    cluster.cli("clone", "golden@v1", "d")
    with Clients(cluster) as made:
        yield made


def test_an_idle_vm_keeps_its_disk_through_a_restart_and_a_failover(
    cluster: Cluster, clients: Clients
) -> None:
    vm = clients.vm("d")
    assert vm.does("write -P 1")
    holder = f"qemu-system-x86 (pid {vm.pid})"
    assert f"{holder} on host0, connected" in cluster.cli("disk", "ls").stdout
    cluster.kill("host0")
    wait_until(lambda: cluster.owner("d") == "host1", "the failover")
    cluster.start("host0")
    cluster.wait_for_member("host0", up=True)

    for command in (["rm"], ["reset"], ["attach", "--host", "host1"]):
        assert holder in cluster.refused("disk", *command, "d")
    assert holder in clients.vm("d", "host1").refusal
    info = cluster.json("disk", "info", "d")
    assert not info["connected"]
    assert [(one["pid"], one["role"]) for one in info["clients"]] == [(vm.pid, "writer")]

    twin = clients.vm("d")
    assert twin.does("read -P 1") and not twin.does("write -P 2")
    wait_until(lambda: vm.does("read -P 1"), "the VM's return")
    assert vm.does("write -P 3")
    vm.kill()
    assert not twin.does("write -P 2")
    twin.kill()
    cluster.cli("disk", "rm", "d")


def test_an_old_vm_stays_out_of_a_new_disk_of_the_same_name(
    cluster: Cluster, clients: Clients
) -> None:
    old = clients.vm("d")
    assert old.does("write -P 1")
    cluster.cli("disk", "reset", "d", "--force")
    cluster.cli("disk", "rm", "d")
    cluster.cli("clone", "golden@v1", "d")
    assert not old.does("write -P 2")
    cluster.cli("disk", "attach", "d", "--host", "host0")
    assert not old.does("write -P 2")
    new = clients.vm("d")
    assert new.does("read -P 0") and new.does("write -P 3")


def test_a_vm_starts_where_it_once_migrated_from(
    cluster: Cluster, clients: Clients
) -> None:
    source = clients.vm("d")
    assert source.does("write -P 1")
    [printed] = cluster.json("disk", "migrate", "d", "--to", "host1")
    assert clients.vm(printed["export"], "host1").does("write -P 2")
    source.kill()
    cluster.kill("host1")
    again = clients.vm("d")
    assert again.does("read -P 2") and again.does("write -P 3")


@pytest.mark.parametrize("added", ["before", "after"])
def test_a_vm_that_closes_one_of_two_drives_after_a_restart_keeps_the_disk(
    cluster: Cluster, clients: Clients, added: str
) -> None:
    vm = clients.vm("d", delay=20)
    if added == "before":
        vm.add("d", cluster.socket(), "second", delay=20)
    cluster.restart_host()
    if added == "after":
        vm.add("d", cluster.socket(), "second", delay=20)
    vm.close("second")
    assert f"pid {vm.pid}" in cluster.refused("disk", "rm", "d")
    vm.close()
    cluster.cli("disk", "rm", "d")


def test_a_vm_that_closes_its_disk_after_a_restart_lets_go(
    cluster: Cluster, clients: Clients
) -> None:
    vm = clients.vm("d", delay=20)
    assert vm.does("write -P 1")
    cluster.restart_host()
    vm.close()
    cluster.cli("disk", "rm", "d")


def test_a_plain_snapshot_name_is_not_swapped_under_its_reader(
    cluster: Cluster, clients: Clients
) -> None:
    cluster.cli("snapshot", "create", "d@s")
    reader = clients.vm("d@s", delay=5, read_only=True)
    assert reader.does("read -P 0")
    cluster.restart_host()
    remake_snapshot(cluster)
    assert not reader.does("read")


def test_a_known_proxy_or_a_process_that_vms_share_needs_a_token(
    cluster: Cluster, clients: Clients
) -> None:
    assert "--token" in clients.vm("d", clients.socat()).refusal
    drive = f"driver=nbd,node-name=d,server.type=unix,server.path={cluster.socket()},export=d"
    assert "--token" in run("qemu-storage-daemon", "--blockdev", drive, status=1).stderr


def test_a_process_that_hidepid_hides_needs_a_token(cluster: Cluster) -> None:
    cluster.create("d", "1M")
    export = cluster.attach("d", "host0", "--token")
    if run("unshare", "--mount", "true", status=None).returncode != 0:
        pytest.skip("only root may give the host a /proc of its own")
    hide = ('mount -t proc -o hidepid=2 proc /proc && '
            'exec setpriv --regid=65534 --clear-groups --bounding-set=-sys_ptrace "$@"')
    cluster.kill("host0")
    run("unshare", "--mount", "sh", "-c", hide, "sh", cluster.program, "dev", "start", cluster.dir,
        "host0", env=cluster.env)
    write = ["qemu-io", "-f", "raw", "-c", "write 0 512"]
    assert "--token" in run(*write, cluster.uri("d"), status=1).stderr
    run(*write, cluster.uri(export))


def test_a_bitmap_is_never_of_another_snapshot(shared_cluster: Cluster) -> None:
    def counted(text: bytes) -> bytes:
        return struct.pack(">I", len(text)) + text

    def is_granted(option: int, payload: bytes = b"") -> bool:
        wire.sendall(b"IHAVEOPT" + struct.pack(">I", option) + counted(payload))
        while True:
            kind, length = struct.unpack(">12xII", replies.read(20))
            replies.read(length)
            if kind == 1 or kind >> 31:
                return bool(kind == 1)

    go, structured_replies, set_context = 7, 8, 10
    name = counted(b"remade@now")
    choice = name + struct.pack(">I", 1) + counted(b"qemu:dirty-bitmap:base")
    shared_cluster.create("remade", "1M")
    for snapshot in ("remade@base", "remade@now"):
        shared_cluster.cli("snapshot", "create", snapshot)
    with Socket(AF_UNIX) as wire, wire.makefile("rb") as replies:
        wire.connect(shared_cluster.socket())
        replies.read(18)
        wire.sendall(struct.pack(">I", 3))
        assert is_granted(structured_replies) and is_granted(set_context, choice)
        for verb in ("rm", "create"):
            shared_cluster.cli("snapshot", verb, "remade@now")
        assert not is_granted(go, name + bytes(2))
        assert is_granted(set_context, choice) and is_granted(go, name + bytes(2))


def test_a_client_with_many_connections_is_one_writer(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    shared_cluster.create("copied", "32M")
    (tmp_path / "image").write_bytes(data := os.urandom(32 << 20))
    options = ["--connections=4", "--threads=4", "--request-size=65536"]
    run("nbdcopy", *options, tmp_path / "image", shared_cluster.uri("copied"))
    assert shared_cluster.read("copied") == data


def test_the_throttled_writes_of_a_client_end_with_it(shared_cluster: Cluster) -> None:
    names = ["slow", "slower"]
    for name in names:
        shared_cluster.create(name, "1M")
    limited = shared_cluster.cli("disk", "limit", *names, "none", "--iops", 1, "--json", status=3)
    assert [(one["name"], one["iops"]) for one in json.loads(limited.stdout)] == [
        (name, 1) for name in names
    ]
    client, buffer = shared_cluster.open("slow"), nbd.Buffer.from_bytearray(bytearray(b"x" * 4096))
    writes = 2 * int(PATIENCE)
    for block in range(writes):
        client.aio_pwrite(buffer, block * 4096)
    while client.aio_in_flight() == writes:
        client.poll(-1)
    shared_cluster.cli("disk", "detach", "slow", "--force")
    assert shared_cluster.read("slow", (writes - 1) * 4096, 4096) == bytes(4096)


def test_a_new_cluster_opens_no_plain_name_until_it_is_told_to(tmp_path: Path) -> None:
    pond = Cluster(tmp_path / "pond")
    try:
        pond.cli("dev", "up", pond.dir, "--hosts=1", "--log-size=16M", "--pool-size=256M")
        pond.create("d", "1M")
        assert "open_by_name" in run("qemu-img", "info", pond.uri("d"), status=1).stderr
        run("qemu-img", "info", pond.cli("disk", "attach", "d").stdout.strip())
        pond.kill("host0")
        pond.up(open_by_name=True)
        run("qemu-img", "info", pond.uri("d"))
    finally:
        pond.destroy()
