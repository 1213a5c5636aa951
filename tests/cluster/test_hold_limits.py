"""Clients that a host misjudges. Each test states what should hold, and is expected to fail."""

from __future__ import annotations

import shutil
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Callable, Iterator

import nbd
import pytest

from cluster import Cluster, wait_until
from test_holds import Vm
from test_remote_clients import Port

Spawn = Callable[..., "subprocess.Popen[bytes]"]


class Unmet(Exception):
    """Only this counts as the expected failure, so a broken set-up does not."""


def expect(holds: bool) -> None:
    if not holds:
        raise Unmet


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=Unmet, reason=reason)


@pytest.fixture
def spawn() -> Iterator[Spawn]:
    started: list[subprocess.Popen[bytes]] = []

    def spawn_one(*line: object) -> subprocess.Popen[bytes]:
        started.append(subprocess.Popen([str(word) for word in line]))
        return started[-1]

    yield spawn_one
    for process in started:
        process.kill()
        process.wait()


@pytest.fixture
def export(cluster: Cluster) -> str:
    """The disk `d`, with a token."""
    cluster.create("d", "1M")
    return str(cluster.json("disk", "attach", "d", "--host", "host0", "--token")[0]["export"])


def proxy(
    cluster: Cluster, spawn: Spawn, program: str, name: str
) -> tuple[Path, Callable[[], None]]:
    """Runs socat under the name `program`, for one connection. Gives its socket and its end."""
    link, path = cluster.dir / program, Path(cluster.socket()).with_name(name)
    if not link.exists():
        link.symlink_to(str(shutil.which("socat")))
    process = spawn(link, f"UNIX-LISTEN:{path}", f"UNIX-CONNECT:{cluster.socket()}")
    wait_until(path.exists, "the proxy")
    return path, process.kill


def connect(export: str, path: Path) -> nbd.NBD:
    client = nbd.NBD()
    client.connect_uri(f"nbd+unix:///{export}?socket={path}")
    return client


def is_removable(cluster: Cluster) -> bool:
    wait_until(lambda: not cluster.json("disk", "info", "d")["connected"], "the disconnection")
    return cluster.cli("disk", "rm", "d", status=None).returncode == 0


@known("a proxy that the host does not know passes for one client with two connections")
def test_an_unknown_proxys_old_tunnel_delivers_nothing(
    cluster: Cluster, spawn: Spawn, export: str
) -> None:
    old = connect(export, proxy(cluster, spawn, "tunnel", "old")[0])
    new = connect(export, proxy(cluster, spawn, "tunnel", "new")[0])
    new.pwrite(b"3" * 512, 0)
    with suppress(nbd.Error):
        old.pwrite(b"2" * 512, 0)
    expect(new.pread(512, 0) == b"3" * 512)


@known("the end of a proxy that the host does not know passes for its client's")
def test_a_hold_outlasts_an_unknown_proxy(cluster: Cluster, spawn: Spawn, export: str) -> None:
    path, kill = proxy(cluster, spawn, "tunnel", "proxy")
    client = connect(export, path)
    client.pwrite(bytes(512), 0)
    kill()
    expect(not is_removable(cluster))


@known("the end of a proxy before the TCP port passes for its client's")
def test_a_hold_outlasts_a_proxy_before_the_tcp_port(
    cluster: Cluster, spawn: Spawn, export: str
) -> None:
    port = Port(cluster)
    path = Path(cluster.socket()).with_name("proxy")
    relay = spawn("socat", f"UNIX-LISTEN:{path}", f"TCP:127.0.0.1:{port.number}")
    wait_until(path.exists, "the proxy")
    client = port.open(f"nbds+unix://desks@/{export}?socket={path}&tls-psk-file={port.key}")
    client.pwrite(bytes(512), 0)
    relay.kill()
    expect(not is_removable(cluster))


@known("a VM that is killed behind a proxy looks like a proxy that restarts")
def test_a_vm_that_is_killed_behind_a_proxy_lets_go(
    cluster: Cluster, spawn: Spawn, export: str
) -> None:
    vm = Vm(proxy(cluster, spawn, "socat", "proxy")[0], export)
    wrote = vm.does("write -P 1")
    vm.kill()
    assert wrote
    expect(is_removable(cluster))


@known("a snapshot's plain name opens whichever snapshot has it now")
def test_a_plain_snapshot_name_is_not_swapped_under_its_reader(cluster: Cluster) -> None:
    cluster.create("d", "1M")
    cluster.cli("snapshot", "create", "d@s")
    cluster.write("d", 0, b"\1" * 4096)
    reader = Vm(cluster.socket(), "d@s", delay=5, read_only=True)
    try:
        assert reader.does("read -P 0")
        cluster.kill("host0")
        cluster.start("host0")
        cluster.wait_for_member("host0", up=True)
        cluster.cli("snapshot", "rm", "d@s")
        cluster.cli("snapshot", "create", "d@s")
        expect(not reader.does("read -P 1"))
    finally:
        reader.kill()
