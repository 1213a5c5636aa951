"""Nodes that run and are of no use, or of little. Tests make their own volumes and networks."""

import ctypes
import fcntl
import os
import shutil
import signal
import subprocess
import urllib.request
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest
from cluster import MIB, Cluster, run, wait_until

CLONE_NEWNET = 0x40000000
EXT4_IOC_SHUTDOWN = 0x8004587D


@pytest.fixture
def volume(tmp_path: Path) -> Iterator[Path]:
    """A small file system on a loop device."""
    image, mount = tmp_path / "volume.img", tmp_path / "volume"
    if os.geteuid() != 0 or run("losetup", "--find", status=None).returncode != 0:
        pytest.skip("needs root and a loop device")
    mount.mkdir()
    run("truncate", "--size=128M", image)
    run("mkfs.ext4", "-q", "-b4096", "-m0", image)
    if run("mount", "-o", "loop", image, mount, status=None).returncode != 0:
        pytest.skip("may not mount")
    yield mount
    run("umount", "--lazy", mount)


@pytest.fixture
def own_network() -> Iterator[None]:
    """Takes this thread, and whatever it starts, into an empty network."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as outer:
        if not shutil.which("nft") or libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("needs root, nft and a network namespace")
        try:
            run("ip", "link", "set", "lo", "up")
            run("nft", "add table ip t; add chain ip t in { type filter hook input priority 0; }")
            yield
        finally:
            assert libc.setns(outer.fileno(), CLONE_NEWNET) == 0


def move_onto(cluster: Cluster, name: str, volume: Path) -> None:
    """Leaves the node stopped."""
    cluster.kill(name)
    run("cp", "-a", "--sparse=always", cluster.dir / name, volume / name)
    cluster.wipe(name)
    (cluster.dir / name).symlink_to(volume / name)


def node(status: Any, name: str) -> Any:
    return next(each for each in status["nodes"] if each["name"] == name)


def wait_for_ailment(cluster: Cluster, name: str, ailment: str) -> Any:
    def shown() -> Any:
        status = cluster.status()
        return node(status, name)["ailment"] == ailment and status

    return wait_until(shown, lambda: f"{name} being {ailment}: {cluster.status()['problems']}")


def lose_answers(cluster: Cluster, name: str, percent: int) -> None:
    """Its heartbeats leave from other ports, and still arrive."""
    record = node(cluster.status(), name)
    ports = ",".join(record[key].rsplit(":")[-1] for key in ("log_address", "pool_address"))
    chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
    run("nft", f"add rule ip t in tcp sport {{ {ports} }} {chance} drop")


def test_a_frozen_or_full_file_system_is_not_ok(
    volume: Path, make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(log_size="16M")
    move_onto(cluster, "node1", volume)
    cluster.start("node1")
    cluster.wait_for_health()

    run("fsfreeze", "--freeze", volume)
    try:
        status = wait_for_ailment(cluster, "node1", "stalled")
        assert status["health"] == "degraded" and node(status, "node1")["up"]
        wait_until(lambda: "node node1 is stalled" in cluster.log("manager0"), "a line in the log")
        cluster.create("d")
        cluster.write("d", 0, b"x" * MIB)
    finally:
        run("fsfreeze", "--unfreeze", volume)
    cluster.wait_for_health()

    # A pool allocates room ahead, and is not full while it has that.
    cluster.kill("node1")
    run("cp", "-a", "--sparse=always", volume / "node1", cluster.dir / "sparse")
    shutil.rmtree(volume / "node1")
    run("cp", "-a", "--sparse=always", cluster.dir / "sparse", volume / "node1")
    run("dd", "if=/dev/zero", f"of={volume}/filler", "bs=1M", "conv=fsync", status=1)
    cluster.start("node1")
    status = wait_for_ailment(cluster, "node1", "full")
    assert status["health"] == "degraded"
    assert node(status, "node1")["pool"]["capacity_bytes"] < 128 * MIB
    (volume / "filler").unlink()
    cluster.wait_for_health()
    assert cluster.read("d", 0, MIB) == b"x" * MIB


def test_a_node_that_loses_packets_to_hosts_is_named(
    own_network: None, make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster()
    lose_answers(cluster, "node2", 2)
    assert wait_for_ailment(cluster, "node2", "lossy")["health"] == "ok"
    assert "node node2 is lossy" in cluster.cli("top").stdout
    address = cluster.settings()["manager"]["manager0"]["metrics_address"]
    with urllib.request.urlopen(f"http://{address}/metrics") as metrics:
        assert 'millpond_cluster_node_slow{node="node2"} 1' in metrics.read().decode()

    lose_answers(cluster, "node2", 100)
    assert wait_for_ailment(cluster, "node2", "unreachable")["health"] == "degraded"
    run("nft", "flush chain ip t in")
    cluster.wait_for_health()


def test_a_planned_stop_is_shown_until_the_node_is_back(cluster: Cluster) -> None:
    assert "no node" in cluster.refused("node", "away", "nobody")
    cluster.cli("node", "away", "node0", "--for", "10m")
    cluster.kill("node0")
    wait_until(lambda: "away as planned" in str(cluster.status()["problems"]), "the plan")
    cluster.start("node0")
    cluster.wait_for_health()
    assert node(cluster.status(), "node0")["away_until"] is None


def test_a_node_waits_for_its_log_until_told_that_it_was_replaced(cluster: Cluster) -> None:
    def start_without_its_log() -> None:
        cluster.kill("node0")
        log.replace(hidden)
        with subprocess.Popen([cluster.program, "dev", "start", cluster.dir, "node0"]) as starter:
            wait_until(lambda: "replace node0" in str(cluster.status()), "the advice")
            starter.kill()
        # Its pool is whole, and its log may be.
        wait_until(lambda: not node(cluster.status(), "node0")["up"], "the node being down")
        assert "replace the drive" not in str(cluster.status()["problems"])

    log, hidden = cluster.dir / "node0" / "log", cluster.dir / "hidden"
    start_without_its_log()
    hidden.replace(log)
    cluster.wait_for_health("ok")

    start_without_its_log()
    cluster.cli("node", "replace", "node0")
    cluster.wait_for_health("ok")


def test_a_node_waits_for_a_bind_mount_but_not_for_a_sandbox(
    make_cluster: Callable[..., Cluster]
) -> None:
    def start_with(source: str, status: int | None = 0) -> None:
        script = f'mount --bind "$0/{source}" "$0/node0" && exec "$1" dev start "$0" node0'
        words = ("unshare", "--mount", "sh", "-c", script, cluster.dir, cluster.program)
        run(*words, env=cluster.env, status=status)
        if status == 0:
            cluster.wait_for_health("ok")

    def expect_wait(start: Callable[[], object]) -> None:
        known = len(cluster.log("node0"))
        start()
        wait_until(
            lambda: any(own.iterdir()) or "is not mounted" in cluster.log("node0")[known:],
            "its start",
        )
        assert not any(own.iterdir())
        if cluster.processes()["node0"]["pid"]:
            cluster.kill("node0")

    if run("unshare", "--mount", "true", status=None).returncode != 0:
        pytest.skip("only root may mount")
    cluster = make_cluster(hosts=1, log_size="8M")
    cluster.kill("node0")
    start_with("node0")
    cluster.kill("node0")
    cluster.start("node0")
    cluster.wait_for_health("ok")

    cluster.kill("node0")
    (own := cluster.dir / "node0").rename(cluster.dir / "elsewhere")
    own.mkdir()
    start_with("elsewhere")
    cluster.kill("node0")
    expect_wait(lambda: cluster.cli("dev", "start", cluster.dir, "node0", status=None))
    expect_wait(lambda: start_with("node0", status=None))  # A sandbox's mount does not pass for it.
    start_with("elsewhere")


@pytest.mark.parametrize("mounted", [["log"], ["log", "pool"]], ids="-".join)
def test_a_node_makes_no_log_where_a_mount_would_hide_it(
    volume: Path, make_cluster: Callable[..., Cluster], mounted: list[str]
) -> None:
    cluster = make_cluster(nodes=3, hosts=1, log_size="16M")

    def start_is_refused() -> bool:
        before = cluster.log("node0").count("is not mounted")
        cluster.cli("dev", "start", cluster.dir, "node0", status=None)
        wait_until(
            lambda: (volume / "log").exists()
            or cluster.log("node0").count("is not mounted") > before,
            "a log, or a refusal",
        )
        return not (volume / "log").exists()

    cluster.kill("node0")
    for part in mounted:
        run("cp", "--sparse=always", cluster.dir / "node0" / part, volume)
        settings = cluster.config.read_text()
        cluster.config.write_text(settings.replace(f'"node0/{part}"', f'"{volume / part}"'))
    cluster.start("node0")
    cluster.wait_for_health("ok")
    cluster.create("a")
    cluster.write("a", 0, b"a" * 4096)

    cluster.kill("node0")
    # The kernel closes a killed process's files a moment after it has gone.
    wait_until(lambda: run("umount", volume, status=None).returncode == 0, "the unmounting")
    try:
        assert start_is_refused()
        wait_until(lambda: not cluster.processes()["node0"]["pid"], "the node's end")
    finally:
        run("mount", "-o", "loop", volume.with_suffix(".img"), volume)

    (volume / "log").unlink()
    cluster.cli("node", "replace", "node0")
    assert not start_is_refused()
    cluster.wait_for_health("ok")
    assert cluster.read("a", 0, 4096) == b"a" * 4096


def test_a_failed_drive_can_be_unmounted_and_then_waits_for_its_mount(
    volume: Path, make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(nodes=3, hosts=1, log_size="16M", pool_size="64M")
    with cluster.config.open("a") as config:
        config.write(f'\n[node.node0.drive.1]\npath = "{volume}/drive/"\n')
        config.write('log_size = "16M"\npool_size = "64M"\n')
    cluster.signal(signal.SIGHUP, "node0")
    cluster.wait_for_member("node0.1", up=True)

    def wait_for_problem(words: str) -> None:
        wait_until(lambda: f"node0.1 is down: {words}" in str(cluster.status()["problems"]), words)

    folder = os.open(volume, os.O_RDONLY)
    fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, bytes(4))
    os.close(folder)
    wait_for_problem("its drive has failed")
    cluster.cli("node", "away", "node0.1")
    wait_until(lambda: run("umount", volume, status=None).returncode == 0, "the unmounting")
    try:
        cluster.signal(signal.SIGHUP, "node0")
        wait_for_problem("it waits for its file system")
        assert "replace the drive" not in str(cluster.status()["problems"])
        assert not list(volume.iterdir())
        # A new file, since another mount namespace may keep the failed file system alive.
        volume.with_suffix(".img").unlink()
        run("mkfs.ext4", "-qF", "-b4096", "-m0", volume.with_suffix(".img"), "128M")
    finally:
        run("mount", "-o", "loop", volume.with_suffix(".img"), volume)
    cluster.wait_for_member("node0.1", up=True)
    cluster.wait_for_health("ok")
