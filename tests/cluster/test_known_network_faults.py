"""Open bugs of one process that cannot call another. Each test ends with what should hold.

Most marks are not strict: a process that stalls for a moment loses its work to a sound one.
"""

import os
import subprocess
import time
from collections.abc import Callable

import pytest

from cluster import KIB, PATIENCE, Cluster, run, wait_until
from test_health import node, own_network  # noqa: F401
from test_restore import OpenBug, require

pytestmark = pytest.mark.usefixtures("own_network")

BLOCK = b"a" * 4096
GROUP = 4242
# Each manager cleans some of these, unless a chance of one in 2^24 gives one of them all.
DESKS = [f"desk-{number:04}" for number in range(1, 25)]


def comes_soon(probe: Callable[[], object], seconds: float = 8) -> bool:
    deadline = time.monotonic() + seconds
    while not (has_come := bool(probe())) and time.monotonic() < deadline:
        time.sleep(0.2)
    return has_come


def single_out(cluster: Cluster, name: str, group: int = GROUP) -> None:
    """Restarts it in a group of its own, by which `close_ports` knows its packets."""
    cluster.kill(name)
    run(cluster.program, "dev", "start", cluster.dir, name, group=group)
    cluster.wait_for_health("ok")


def close_ports(*addresses: str, group: int = GROUP) -> None:
    """To the process that was singled out. Calls that others make to it go on."""
    ports = ",".join(address.rsplit(":")[-1] for address in addresses)
    run("nft", "add chain ip t out { type filter hook output priority 0; }")
    run("nft", f"add rule ip t out meta skgid {group} tcp dport {{ {ports} }} drop")


def addresses(cluster: Cluster, role: str, key: str = "address") -> list[str]:
    return [each[key] for each in cluster.settings()[role].values()]


def make_desks(cluster: Cluster) -> None:
    cluster.create("golden", "1M")
    cluster.cli("snapshot", "create", "golden@v1")
    cluster.cli("clone", "golden@v1", "desk", "--count", len(DESKS))


@pytest.mark.xfail(strict=False, raises=OpenBug, reason="known issue 103")
def test_disks_are_cleaned_though_one_manager_cannot_call_their_host(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(managers=2, hosts=1)
    single_out(cluster, "manager1")
    make_desks(cluster)
    for desk in DESKS:
        cluster.write(desk, 0, os.urandom(64 * KIB))
    cluster.cli("snapshot", "create-each", "old", "--prefix", "desk-")
    for desk in DESKS:
        cluster.write(desk, 0, os.urandom(64 * KIB))
    cluster.cli("disk", "detach", *DESKS)  # which destages them
    for attached in cluster.json("disk", "attach", *DESKS, "--host", "host0"):
        cluster.connect(attached["export"])

    def unmerged() -> int:
        return sum(disk["used_bytes"] > 96 * KIB for disk in cluster.json("disk", "ls"))

    wait_until(lambda: unmerged() == len(DESKS), "the destaging of every write")
    close_ports(*addresses(cluster, "host"))
    cluster.cli("snapshot", "rm-each", "old", "--prefix", "desk-")
    require(comes_soon(lambda: not unmerged()), f"{unmerged()} disks keep a removed snapshot")


@pytest.mark.xfail(strict=False, raises=OpenBug, reason="known issue 104")
def test_a_node_is_cleaned_though_one_manager_cannot_call_it(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(managers=2, hosts=1)
    single_out(cluster, "manager1")
    make_desks(cluster)
    for attached in cluster.json("disk", "attach", *DESKS, "--host", "host0"):
        cluster.write(attached["export"], 0, os.urandom(512 * KIB))
    cluster.cli("disk", "detach", *DESKS)
    close_ports(cluster.settings()["node"]["node0"]["pool_address"])
    cluster.cli("disk", "rm", *DESKS)

    def used() -> int:
        return int(node(cluster.status(), "node0")["pool"]["used_bytes"])

    require(comes_soon(lambda: used() < 512 * KIB), f"it keeps {used()} bytes of removed disks")


@pytest.mark.xfail(strict=False, raises=OpenBug, reason="known issue 105")
def test_a_host_leaves_a_manager_that_cannot_call_the_nodes(
    make_cluster: Callable[..., Cluster]
) -> None:
    """The host has chosen one by chance, so each has its turn."""
    cluster = make_cluster(managers=2, hosts=1)
    groups = {"manager0": GROUP, "manager1": GROUP + 1}
    for manager, group in groups.items():
        cluster.create(manager, "1M")
        single_out(cluster, manager, group)
    ports = addresses(cluster, "node", "log_address") + addresses(cluster, "node", "pool_address")
    for manager, group in groups.items():
        uri = cluster.uri(manager)
        close_ports(*ports, group=group)
        try:
            run("qemu-io", "--format=raw", "--cmd=write 0 4k", uri, timeout=8)
        except subprocess.TimeoutExpired:
            require(False, "a disk does not open, though the other manager reaches everything")
        run("nft", "flush chain ip t out")


@pytest.mark.xfail(strict=False, raises=OpenBug, reason="known issue 107")
def test_a_forced_detach_ends_though_the_host_cannot_call_the_pools(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster()
    cluster.create("d", "1M")
    single_out(cluster, "host0")
    guest = cluster.open("d")
    guest.pwrite(BLOCK, 0)
    close_ports(*addresses(cluster, "node", "pool_address"))
    guest.pwrite(os.urandom(64 * KIB), 0)
    try:
        run(cluster.program, "disk", "detach", "d", "--force",
            env=cluster.env, status=None, timeout=10)
    except subprocess.TimeoutExpired:
        require(False, "it neither succeeds nor fails")


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 108")
def test_a_host_that_reaches_no_manager_is_not_called_stopped(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(hosts=1)
    cluster.create("d", "1M")
    single_out(cluster, "host0")
    cluster.open("d").pwrite(BLOCK, 0)
    close_ports(*addresses(cluster, "manager"))
    cluster.wait_for_member("host0", up=False)

    def is_called_stopped() -> bool:
        problems = str(cluster.status()["problems"])
        return "the owner has stopped" in problems and "link-cut" not in problems

    require(not comes_soon(is_called_stopped, PATIENCE), "it is, though it runs")
