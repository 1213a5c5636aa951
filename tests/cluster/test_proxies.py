"""VMs that a host cannot know by their processes."""

from __future__ import annotations

import shutil
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Callable, Iterator

import nbd
import pytest

from cluster import Cluster, run, wait_until
from test_holds import Vm, is_swapped_under_its_reader
from test_remote_clients import Port

Spawn = Callable[..., "subprocess.Popen[bytes]"]


class Unmet(Exception):
    """Only this counts as an expected failure, so a broken set-up does not."""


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


def test_an_unknown_proxys_old_tunnel_delivers_nothing(
    cluster: Cluster, spawn: Spawn, export: str
) -> None:
    old = connect(export, proxy(cluster, spawn, "tunnel", "old")[0])
    new = connect(export, proxy(cluster, spawn, "tunnel", "new")[0])
    assert not new.can_multi_conn()
    new.pwrite(b"3" * 512, 0)
    with suppress(nbd.Error):
        old.pwrite(b"2" * 512, 0)
    assert new.pread(512, 0) == b"3" * 512


def test_a_hold_outlasts_an_unknown_proxy(cluster: Cluster, spawn: Spawn, export: str) -> None:
    path, kill = proxy(cluster, spawn, "tunnel", "proxy")
    vm = Vm(path, export, delay=20)
    try:
        assert vm.does("write -P 1")
        kill()
        assert not is_removable(cluster)
        path.unlink(missing_ok=True)
        proxy(cluster, spawn, "tunnel", "proxy")
        assert vm.does("read -P 1")
        vm.tell("close")
        assert is_removable(cluster)
    finally:
        vm.kill()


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
    assert not is_removable(cluster)


def test_a_tool_leaves_its_disk_to_a_remote_vm_that_is_away(cluster: Cluster, export: str) -> None:
    port = Port(cluster)
    vm = port.open(port.uri(export))
    vm.pwrite(b"1" * 512, 0)
    del vm
    assert not is_removable(cluster)
    qemu_io = ["qemu-io", "-f", "raw", cluster.uri(export), "-c"]
    run(*qemu_io, "write 0 512", status=1)
    run(*qemu_io, "read 0 512")
    assert "in use" in run("qemu-img", "info", cluster.uri(export, "host1"), status=1).stderr
    assert not is_removable(cluster)
    assert port.open(port.uri(export)).pread(512, 0) == b"1" * 512


def test_a_known_tool_has_many_connections_with_a_token(
    cluster: Cluster, export: str, tmp_path: Path
) -> None:
    (tmp_path / "image").write_bytes(data := b"x" * (1 << 20))
    run("nbdinfo", "--can", "multi-conn", cluster.uri(export))
    run("nbdcopy", "--connections=4", "--threads=4", tmp_path / "image", cluster.uri(export))
    assert cluster.read("d") == data


def test_a_vm_that_is_started_twice_with_one_token_writes_once(
    cluster: Cluster, export: str
) -> None:
    first, second = Vm(cluster.socket(), export), Vm(cluster.socket(), export)
    try:
        assert first.does("write -P 1")
        assert second.does("read -P 1") and not second.does("write -P 2")
        assert first.does("write -P 3")
    finally:
        first.kill()
        second.kill()


def test_a_qemu_is_known_though_it_has_renamed_its_process(
    cluster: Cluster, spawn: Spawn, export: str
) -> None:
    drive = f"driver=nbd,node-name=d,server.type=unix,server.path={cluster.socket()}"
    first = spawn("qemu-system-x86_64", "-machine", "none", "-display", "none",
                  "-name", "guest=desk,process=desk", "-blockdev", f"{drive},export={export}")
    wait_until(lambda: cluster.json("disk", "info", "d")["connected"], "the VM")
    first.kill()
    first.wait()
    assert is_removable(cluster)


def test_a_process_that_hidepid_hides_needs_a_token(cluster: Cluster, export: str) -> None:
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


def test_a_process_that_vms_share_needs_tokens(cluster: Cluster, export: str) -> None:
    drive = f"driver=nbd,node-name=d,server.type=unix,server.path={cluster.socket()},export=d"
    assert "--token" in run("qemu-storage-daemon", "--blockdev", drive, status=1).stderr


@pytest.mark.xfail(
    strict=True, raises=Unmet, reason="it looks like a VM whose proxy restarts"
)
@pytest.mark.parametrize("route", ["proxy", "tcp"])
def test_a_client_that_is_killed_out_of_sight_lets_go(
    cluster: Cluster, spawn: Spawn, export: str, route: str
) -> None:
    if route == "tcp":
        port = Port(cluster)
        client = port.open(port.uri(export))
    else:
        client = connect(export, proxy(cluster, spawn, "socat", "proxy")[0])
    client.pwrite(bytes(512), 0)
    del client
    if not is_removable(cluster):
        raise Unmet


@pytest.mark.xfail(strict=True, raises=Unmet, reason="it looks like a new reader")
def test_a_plain_snapshot_name_is_not_swapped_behind_a_proxy(
    cluster: Cluster, spawn: Spawn
) -> None:
    cluster.create("d", "1M")
    path = Path(cluster.socket()).with_name("proxy")
    spawn("socat", f"UNIX-LISTEN:{path},fork", f"UNIX-CONNECT:{cluster.socket()}")
    wait_until(path.exists, "the proxy")
    if is_swapped_under_its_reader(cluster, path):
        raise Unmet
