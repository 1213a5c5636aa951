"""Clones boot from their host's cache, whatever happens to its file."""

import os
import random
from pathlib import Path
from typing import Any, Callable

import pytest

from cluster import KIB, MIB, Cluster, assert_same, run, wait_until
from test_drives import device_with_4k_sectors
from test_health import move_onto, volume  # noqa: F401

IMAGE = random.Random(1).randbytes(32 * MIB)
READ = 32 * KIB
SET_BYTES = len(IMAGE) // 2


def boot(cluster: Cluster, disk: str, host: str, meanwhile: Callable[[], object] = list) -> None:
    """Reads every other stretch, in an order of its own."""
    offsets = list(range(0, len(IMAGE), 2 * READ))
    random.Random(disk).shuffle(offsets)
    client = cluster.open(disk, host)
    for number, at in enumerate(offsets):
        if number == len(offsets) // 4:
            meanwhile()
        assert_same(client.pread(READ, at), IMAGE[at : at + READ], f"{disk}+{at}")
    client.shutdown()


def cache_of(cluster: Cluster, host: str) -> Any:
    return next(h.get("cache") for h in cluster.status()["hosts"] if h["name"] == host)


@pytest.fixture
def learnt(make_cluster: Callable[..., Cluster]) -> Cluster:
    """Two clones of golden@v1 have booted on host1, and host0 is cold."""
    cluster = make_cluster(host_memory="32M", host_cache="64M")
    cluster.create("golden", len(IMAGE))
    cluster.write("golden", 0, IMAGE, "host1")
    cluster.cli("snapshot", "create", "golden@v1")
    cluster.cli("clone", "golden@v1", "desk", "--count", 3)
    for disk in ("desk-0001", "desk-0002"):
        boot(cluster, disk, "host1")

    def is_learnt() -> bool:
        (host,) = cluster.json("image", "warm", "golden@v1", "--host", "host1")
        return bool(host["wanted_bytes"] == SET_BYTES)

    wait_until(is_learnt, "the boot set")
    return cluster


def test_a_warmed_host_boots_without_the_nodes_after_a_restart(learnt: Cluster) -> None:
    hosts = learnt.json("image", "warm", "golden@v1")
    assert [h["held_bytes"] for h in hosts if h["warm"] and h["lasting"]] == [SET_BYTES] * 2
    learnt.kill("host0")
    learnt.start("host0")
    wait_until(
        lambda: [i["warm_on"] for i in learnt.json("image", "ls")] == [["host0", "host1"]],
        "the image being warm",
    )
    assert "1 of 1 image warm on every host" in learnt.cli("status").stdout
    boot(learnt, "desk-0003", "host0")
    wait_until(lambda: cache_of(learnt, "host0")["read_bytes"] == SET_BYTES, "the host's report")
    cache = cache_of(learnt, "host0")
    assert cache["file_read_bytes"] > 0 and cache["fetched_ahead_bytes"] == 0
    # On a loaded machine the file may be late, and then a node is asked.
    assert cache["node_read_bytes"] < SET_BYTES // 2

    assert "no snapshot" in learnt.refused("image", "warm", "golden@v9")
    assert "is a snapshot" in learnt.refused("image", "warm", "golden")
    assert "no host nobody" in learnt.refused("image", "warm", "golden@v1", "--host", "nobody")

    file = learnt.dir / "host0" / "cache"
    assert IMAGE[:READ] in file.read_bytes()
    learnt.cli("disk", "rm", "desk-0001", "desk-0002", "desk-0003")
    learnt.cli("snapshot", "rm", "golden@v1")
    learnt.cli("disk", "rm", "golden")
    wait_until(lambda: file.stat().st_blocks * 512 < MIB, "the image leaving the file")
    assert IMAGE[:READ] not in file.read_bytes()


def test_harm_to_the_file_in_the_middle_of_a_boot_changes_no_answer(learnt: Cluster) -> None:
    file, old = learnt.dir / "host0" / "cache", learnt.dir / "old-cache"

    def scribble() -> None:
        with file.open("r+b") as out:
            for at in range(4 * KIB, 24 * MIB, 100 * KIB):
                os.pwrite(out.fileno(), b"damage", at)

    def put_back_an_old_copy() -> None:
        run("dd", f"if={old}", f"of={file}", "bs=1M", "conv=notrunc")

    learnt.cli("image", "warm", "golden@v1", "--host", "host0")
    run("cp", "--sparse=always", file, old)
    for harm in (scribble, put_back_an_old_copy, lambda: os.truncate(file, 0), file.unlink):
        boot(learnt, "desk-0003", "host0", harm)
        learnt.kill("host0")
        learnt.start("host0")
        boot(learnt, "desk-0003", "host0")
        (host,) = learnt.json("image", "warm", "golden@v1", "--host", "host0")
        assert host["warm"] and host["lasting"]

    learnt.kill("host0")
    file.write_bytes(IMAGE)
    learnt.start("host0")
    boot(learnt, "desk-0003", "host0")
    wait_until(lambda: "is no cache" in str(learnt.status()["problems"]), "a warning")
    assert file.read_bytes() == IMAGE


def test_a_file_system_that_is_frozen_or_full_costs_only_time(
    volume: Path, learnt: Cluster  # noqa: F811
) -> None:
    move_onto(learnt, "host0", volume)
    learnt.start("host0")
    wait_until(lambda: cache_of(learnt, "host0")["file_capacity_bytes"], "the file being open")
    run("dd", "if=/dev/zero", f"of={volume}/filler", "bs=1M", "conv=fsync", status=1)
    boot(learnt, "desk-0003", "host0")
    wait_until(lambda: "cannot use its cache file" in str(learnt.status()["problems"]), "a warning")
    (volume / "filler").unlink()

    run("fsfreeze", "--freeze", volume)
    try:
        boot(learnt, "desk-0003", "host0")
    finally:
        run("fsfreeze", "--unfreeze", volume)
    wait_until(lambda: cache_of(learnt, "host0")["file_bytes"] >= SET_BYTES, "the file filling")
    wait_until(lambda: not learnt.status()["problems"], "the warning going")


def test_a_device_serves_as_the_cache(learnt: Cluster, tmp_path: Path) -> None:
    with device_with_4k_sectors(tmp_path / "backing") as device:
        learnt.config.write_text(learnt.config.read_text().replace("host0/cache", device))
        for _ in range(2):
            learnt.kill("host0")
            learnt.start("host0")
            learnt.cli("image", "warm", "golden@v1", "--host", "host0")
        boot(learnt, "desk-0003", "host0")
        wait_until(lambda: cache_of(learnt, "host0")["read_bytes"] == SET_BYTES, "its report")
        assert cache_of(learnt, "host0")["fetched_ahead_bytes"] == 0
        learnt.down()
