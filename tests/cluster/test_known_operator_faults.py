"""Open bugs of drives, bulk calls and figures. Each test ends with what should hold."""

import os
import random
import re
import shutil
import subprocess
from collections.abc import Callable
from signal import SIGHUP, SIGTERM
from typing import Any

import nbd
import pytest

from cluster import GIB, KIB, MIB, PATIENCE, Cluster, run, wait_until
from test_drives import is_up, name_drive, problems
from test_full_pool import accepted
from test_known_network_faults import comes_soon
from test_replace_drive import SIZES, drives_of_node0, folder
from test_restore import OpenBug, require

BLOCK = b"a" * 4096


def problem(cluster: Cluster, code: str) -> Any:
    return next((each for each in cluster.status()["problems"] if each["code"] == code), None)


def traffic_with_manager(cluster: Cluster, way: str) -> int:
    """The bytes that are `acked` or `received` on the connections that host0 has made to it."""
    port = cluster.settings()["manager"]["manager0"]["address"].rsplit(":")[-1]
    pid = cluster.processes()["host0"]["pid"]
    listed = run("ss", "--tcp", "--info", "--processes", "--oneline", f"dport = :{port}").stdout
    return sum(map(int, re.findall(rf"pid={pid},.* bytes_{way}:(\d+)", listed)))


@pytest.fixture
def with_image(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster(hosts=1)
    cluster.create("golden", "1M")
    cluster.cli("snapshot", "create", "golden@v1")
    return cluster


@pytest.mark.xfail(strict=False, raises=OpenBug, reason="known issue 144")
def test_a_replacement_that_has_begun_does_not_exit_with_1(
    make_cluster: Callable[..., Cluster]
) -> None:
    """Not strict: it rightly exits with 3 if the manager dies before it answers the drain."""
    cluster = make_cluster(log_size="8M", pool_size="256M", drives=2, hosts=1)
    cluster.create("d")
    cluster.write("d", 0, os.urandom(16 * MIB))
    cluster.cli("disk", "detach", "d")
    cluster.kill("node1", "node2")  # so that the drain cannot end
    words = ["node", "replace-drive", "node0.1", str(folder(cluster, "new")), *SIZES]
    with subprocess.Popen(
        [cluster.program, *words], env=cluster.env, stderr=subprocess.PIPE, text=True
    ) as command:
        try:
            assert command.stderr and any("Emptying node0.1" in line for line in command.stderr)
            wait_until(lambda: drives_of_node0(cluster)["node0.1"], "the drain")
            cluster.kill("manager0")
            said = command.communicate(timeout=PATIENCE)[1]
        finally:
            command.kill()
    require(command.returncode != 1, said)


@pytest.mark.xfail(strict=False, raises=OpenBug, reason="known issue 146")
def test_a_busy_pool_with_room_is_not_called_nearly_full(
    make_cluster: Callable[..., Cluster]
) -> None:
    """Not strict: how much garbage gathers depends on the cleaner's speed."""
    cluster = make_cluster(log_size="16M", pool_size="128M", hosts=1)
    cluster.create("d", "1G")
    live, piece, chance = 56 * MIB, 64 * KIB, random.Random(1)
    cluster.write("d", 0, chance.randbytes(live))
    guest = cluster.open("d")
    for _ in range(16):
        for _ in range(64):
            accepted(guest, chance.randbytes(piece), chance.randrange(0, live, piece))
        warning = str(problem(cluster, "pool-nearly-full"))
        if left := re.search(r"refused after (\d+)\S* MiB", warning):
            more = range(live, live + (int(left[1]) + 4) * MIB, MIB)
            require(not all(accepted(guest, os.urandom(MIB), at) for at in more), warning)
            return


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 125")
def test_an_added_directory_is_sized_by_its_file_system(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(log_size="8M", pool_size="64M", hosts=1)
    added = folder(cluster, "added")
    if shutil.disk_usage(added).free < GIB:
        pytest.skip("needs a gibibyte of free space")
    name_drive(cluster, "node0", "1", added)
    wait_until(lambda: is_up(cluster, "node0.1") or "pool_size" in problems(cluster), "the drive")
    is_asked = "pool_size" in problems(cluster)
    require(is_asked or (added / "pool").stat().st_size > 64 * MIB, "it has the first drive's size")


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 147")
def test_maintenance_beside_a_rebuilt_drive_is_no_fault(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(log_size="8M", pool_size="128M", drives=2, hosts=1, repair_delay="2s")
    text = re.sub(r"\[node\.node0\.drive\.1\]\n[^\[]*", "", cluster.config.read_text())
    cluster.config.write_text(text)
    cluster.signal(SIGHUP, "node0")
    cluster.wait_for_member("node0.1", up=False)
    cluster.wait_for_health("ok")
    wait_until(lambda: cluster.cli("node", "away", "node2", status=None).returncode == 0, "leave")
    cluster.kill("node2", number=SIGTERM)
    # With only one of its drives down, nothing is blamed on the dead one yet.
    wait_until(lambda: problem(cluster, "no-spare-node"), "the absence of both its drives")
    require(comes_soon(lambda: cluster.status()["maintenance"], 3), problems(cluster))


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 148")
def test_a_warmed_image_is_warm_after_its_hosts_restart(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(hosts=1, host_cache="100M")
    cluster.create("golden", "4M")
    cluster.write("golden", 0, os.urandom(4 * MIB))
    cluster.cli("snapshot", "create", "golden@v1")
    cluster.cli("clone", "golden@v1", "desk", "--count", 3)

    def is_warm() -> bool:
        return any(image["warm_on"] for image in cluster.json("image", "ls"))

    wait_until(lambda: cluster.cli("image", "warm", "golden@v1") and is_warm(), "the host's report")
    wait_until(lambda: cluster.status()["hosts"][0]["cache"]["file_bytes"] >= 4 * MIB, "its file")
    cluster.kill("host0", number=SIGTERM)
    cluster.kill("manager0")  # which has the earlier report
    cluster.start("manager0", "host0")
    cluster.wait_for_health("ok")
    require(comes_soon(is_warm, 5), "it is called cold")


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 149")
def test_totals_outlast_the_restart_of_a_host_and_the_manager(strict: Cluster) -> None:
    def has_total() -> bool:
        return bool(strict.status()["totals"]["written_bytes"] >= MIB)

    strict.write("d", 0, os.urandom(MIB))
    wait_until(has_total, "the host's report")
    for name in ("host0", "manager0"):
        strict.kill(name, number=SIGTERM)
    strict.start("manager0", "host0")
    strict.wait_for_health("ok")
    require(comes_soon(has_total, 3), "they have gone back")


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 95")
def test_a_host_shows_a_new_manager_nothing_of_removed_disks(with_image: Cluster) -> None:
    cluster = with_image
    desks = cluster.cli("clone", "golden@v1", "desk", "--count", 300).stdout.split()
    cluster.cli("disk", "attach", *desks, "--host", "host0")
    cluster.cli("disk", "rm", *desks)

    def sent_to_a_new_manager() -> int:
        cluster.kill("manager0")
        cluster.start("manager0")
        cluster.wait_for_health("ok")
        cluster.write("golden", 0, BLOCK)
        return traffic_with_manager(cluster, "acked")

    old = max(sent_to_a_new_manager() for _ in range(3))  # One that dials again loses its count.
    cluster.restart_host()
    new = sent_to_a_new_manager()
    assert new > 0
    require(old < new + 32 * len(desks), f"it sends {old} bytes, and {new} once it has restarted")


@pytest.mark.xfail(strict=False, raises=OpenBug, reason="known issue 94")
def test_a_removed_snapshot_is_refused_with_no_look_at_the_others(with_image: Cluster) -> None:
    """Not strict: a connection that is dialled again loses its count."""
    cluster, others = with_image, 1000
    cluster.cli("clone", "golden@v1", "desk", "--count", others)
    cluster.cli("snapshot", "create-each", "night", "--prefix", "desk-")
    cluster.cli("host", "allow", "host0", "desk-*")  # A manager reads the rest too, but sends none.
    cluster.cli("snapshot", "create", "golden@tools")
    export = cluster.attach("golden@tools")
    cluster.cli("snapshot", "rm", "golden@tools", "--force")
    before = traffic_with_manager(cluster, "received")
    with pytest.raises(nbd.Error):
        cluster.connect(export)
    cost = traffic_with_manager(cluster, "received") - before
    require(cost < 20 * others, f"one refusal reads {cost} bytes")
