"""Real QEMU block layers that reconnect only at their next request, and what keeps their disks."""

from __future__ import annotations

import json
import os
import struct
import subprocess
from pathlib import Path
from socket import AF_UNIX, socket as Socket
from subprocess import PIPE, STDOUT
from typing import Callable, Iterator

import nbd
import pytest

from cluster import PATIENCE, Cluster, run, wait_until

PROMPT = b"qemu-io> "


class Vm:
    """It waits two seconds for a lost connection, and then fails the request."""

    def __init__(
        self, socket: object, export: str, delay: int = 2, read_only: bool = False
    ) -> None:
        options = f"driver=nbd,server.type=unix,server.path={socket},export={export}"
        self.process = subprocess.Popen(
            ["qemu-io", *["-r"] * read_only, "--image-opts", f"{options},reconnect-delay={delay}"],
            stdin=PIPE,
            stdout=PIPE,
            stderr=STDOUT,
        )
        self.greeting = self._listen()

    def _listen(self) -> str:
        assert self.process.stdout
        said = b""
        while not said.endswith(PROMPT) and (more := os.read(self.process.stdout.fileno(), 4096)):
            said += more
        return said.decode()

    def tell(self, command: str) -> str:
        assert self.process.stdin
        self.process.stdin.write(f"{command}\n".encode())
        self.process.stdin.flush()
        return self._listen()

    def does(self, request: str) -> bool:
        said = self.tell(f"{request} 0 4k")
        return "ops/sec" in said and "failed" not in said

    def kill(self) -> None:
        self.process.kill()
        self.process.communicate()


Start = Callable[..., Vm]


@pytest.fixture
def start(cluster: Cluster) -> Iterator[Start]:
    """Starts a VM on the disk `d`, which is a clone of `golden@v1`."""
    cluster.create("golden", "1M")
    cluster.cli("snapshot", "create", "golden@v1")
    cluster.cli("clone", "golden@v1", "d")
    started: list[Vm] = []

    def start_one(
        host: str = "host0", export: str = "d", socket: Path | None = None, delay: int = 2
    ) -> Vm:
        started.append(Vm(socket or cluster.socket(host), export, delay))
        return started[-1]

    yield start_one
    for vm in started:
        if vm.process.returncode is None:
            vm.kill()


def test_an_idle_vm_keeps_its_disk_through_a_restart_and_a_failover(
    cluster: Cluster, start: Start
) -> None:
    vm = start()
    assert vm.does("write -P 1")
    holder = f"qemu-io (pid {vm.process.pid})"
    assert f"{holder} on host0, connected" in cluster.cli("disk", "ls").stdout
    cluster.kill("host0")
    wait_until(lambda: cluster.owner("d") == "host1", "the failover")
    cluster.start("host0")
    cluster.wait_for_member("host0", up=True)

    for command in (["rm"], ["reset"], ["attach", "--host", "host1"]):
        assert holder in cluster.refused("disk", *command, "d")
    assert holder in start("host1").greeting
    info = cluster.json("disk", "info", "d")
    assert not info["connected"]
    assert [(one["pid"], one["role"]) for one in info["clients"]] == [(vm.process.pid, "writer")]

    twin = start()
    assert twin.does("read -P 1") and not twin.does("write -P 2")
    wait_until(lambda: vm.does("read -P 1"), "the VM's return")
    assert vm.does("write -P 3")
    vm.kill()
    assert not twin.does("write -P 2")
    twin.kill()
    cluster.cli("disk", "rm", "d")


def test_an_old_vm_stays_out_of_a_new_disk_of_the_same_name(cluster: Cluster, start: Start) -> None:
    old = start()
    assert old.does("write -P 1")
    cluster.cli("disk", "reset", "d", "--force")
    cluster.cli("disk", "rm", "d")
    cluster.cli("clone", "golden@v1", "d")
    assert f"pid {old.process.pid}" in start().greeting
    cluster.cli("disk", "attach", "d", "--host", "host0")
    assert not old.does("write -P 2")
    new = start()
    assert new.does("read -P 0") and new.does("write -P 3")


def test_a_vm_starts_where_it_once_migrated_from(cluster: Cluster, start: Start) -> None:
    source = start()
    assert source.does("write -P 1")
    cluster.cli("disk", "migrate", "d", "--to", "host1")
    assert start("host1").does("write -P 2")
    source.kill()
    cluster.kill("host1")
    again = start()
    assert again.does("read -P 2") and again.does("write -P 3")


def test_vms_behind_a_proxy_are_told_apart_by_their_tokens(cluster: Cluster, start: Start) -> None:
    def with_token() -> str:
        return str(cluster.json("disk", "attach", "d", "--host", "host0", "--token")[0]["export"])

    socket = Path(cluster.socket()).with_name("proxy")
    line = ["socat", f"UNIX-LISTEN:{socket},fork", f"UNIX-CONNECT:{cluster.socket()}"]
    with subprocess.Popen(line, stderr=subprocess.DEVNULL) as proxy:
        try:
            wait_until(socket.exists, "the proxy")
            old = start(export=with_token(), socket=socket)
            assert old.does("write -P 1")
            run("nbdinfo", "--can", "multi-conn", f"nbd+unix:///{with_token()}?socket={socket}",
                status=2)
            assert not start(export=with_token(), socket=socket).does("write -P 2")
            cluster.cli("disk", "reset", "d", "--force")
            assert not old.does("write -P 2")
            # With no token, the proxy's next process may be the same VM.
            assert "--token" in start(socket=socket).greeting
            assert start(export=with_token(), socket=socket).does("read -P 0")
        finally:
            proxy.kill()


UNSEEN = pytest.mark.xfail(strict=True, reason="a host cannot tell this client from an idle VM")


@pytest.mark.parametrize("delay", [20, pytest.param(0, marks=UNSEEN)])
def test_a_vm_that_closes_its_disk_after_a_restart_lets_go(
    cluster: Cluster, start: Start, delay: int
) -> None:
    vm = start(delay=delay)
    assert vm.does("write -P 1")
    cluster.kill("host0")
    cluster.start("host0")
    cluster.wait_for_member("host0", up=True)
    vm.tell("close")
    cluster.cli("disk", "rm", "d")


@pytest.mark.parametrize("added", ["before", "after"])
def test_a_vm_that_closes_one_of_two_drives_after_a_restart_keeps_the_disk(
    cluster: Cluster, added: str
) -> None:
    def tell(command: str, **arguments: object) -> None:
        assert qemu.stdin and qemu.stdout
        print(json.dumps({"execute": command, "arguments": arguments}), file=qemu.stdin, flush=True)
        replies = (json.loads(line) for line in qemu.stdout)
        assert "return" in next(reply for reply in replies if {"return", "error"} & set(reply))

    def add(drive: str) -> None:
        tell("blockdev-add", driver="nbd", server={"type": "unix", "path": cluster.socket()},
             export="d", **{"node-name": drive, "reconnect-delay": 20})

    cluster.create("d", "1M")
    line = ["qemu-system-x86_64", "-M", "none", "-display", "none", "-nodefaults", "-qmp", "stdio"]
    with subprocess.Popen(line, stdin=PIPE, stdout=PIPE, text=True) as qemu:
        try:
            tell("qmp_capabilities")
            add("first")
            if added == "before":
                add("second")
            cluster.kill("host0")
            cluster.start("host0")
            cluster.wait_for_member("host0", up=True)
            if added == "after":
                add("second")
            tell("blockdev-del", **{"node-name": "second"})
            assert f"pid {qemu.pid}" in cluster.refused("disk", "rm", "d")
            tell("blockdev-del", **{"node-name": "first"})
            cluster.cli("disk", "rm", "d")
        finally:
            qemu.kill()


@UNSEEN
def test_a_client_with_a_token_that_exits_unseen_lets_go(cluster: Cluster) -> None:
    cluster.create("d", "1M")
    export = cluster.json("disk", "attach", "d", "--host", "host0", "--token")[0]["export"]
    client = cluster.open(export)
    client.pwrite(bytes(512), 0)
    cluster.kill("host0")
    del client
    cluster.start("host0")
    cluster.wait_for_member("host0", up=True)
    cluster.cli("disk", "rm", "d")


def is_swapped_under_its_reader(cluster: Cluster, socket: object) -> bool:
    """Whether a QEMU that reads plain `d@s` goes on with the next snapshot of that name."""
    cluster.cli("snapshot", "create", "d@s")
    cluster.write("d", 0, b"\1" * 4096)
    reader = Vm(socket, "d@s", delay=5, read_only=True)
    try:
        assert reader.does("read -P 0")
        cluster.kill("host0")
        cluster.start("host0")
        cluster.wait_for_member("host0", up=True)
        cluster.cli("snapshot", "rm", "d@s")
        cluster.cli("snapshot", "create", "d@s")
        return reader.does("read -P 1")
    finally:
        reader.kill()


def test_a_plain_snapshot_name_is_not_swapped_under_its_reader(cluster: Cluster) -> None:
    cluster.create("d", "1M")
    assert not is_swapped_under_its_reader(cluster, cluster.socket())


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
