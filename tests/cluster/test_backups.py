"""Snapshot diffs: as dirty bitmaps, and as backups."""

from __future__ import annotations

import json
import os
import random
import subprocess
import time
from pathlib import Path
from typing import Callable

import nbd
import pytest

from cluster import GIB, KIB, MIB, MILLPOND, Cluster, assert_same, run, wait_until

BLOCK = 4 * KIB
TIB = 1024 * GIB


def dirty(cluster: Cluster, snapshot: str, base: str) -> set[int]:
    """The numbers of the blocks in the bitmap."""
    found = run("nbdinfo", "--json", f"--map=qemu:dirty-bitmap:{base}", cluster.uri(snapshot))
    return {
        block
        for extent in json.loads(found.stdout)
        if extent["type"] == 1
        for block in range(
            extent["offset"] // BLOCK, -(-(extent["offset"] + extent["length"]) // BLOCK)
        )
    }


def change(cluster: Cluster, snapshot: str, blocks: int = 2000) -> set[int]:
    """Writes and trims at random, takes the snapshot, and returns the blocks that it touched."""
    chance, touched = random.Random(snapshot), set[int]()
    client = cluster.open(snapshot.split("@")[0])
    for _ in range(60):
        length = chance.choice([512, BLOCK, 3 * BLOCK + 512, 40 * BLOCK])
        offset = chance.randrange(0, blocks * BLOCK - length, 512)
        if chance.random() < 0.3:
            client.trim(length, offset)
        else:
            client.pwrite(chance.randbytes(length), offset)
        touched.update(range(offset // BLOCK, (offset + length - 1) // BLOCK + 1))
    client.shutdown()
    cluster.cli("snapshot", "create", snapshot)
    return touched


def state(cluster: Cluster, disk: str) -> object:
    return (
        [each["name"] for each in cluster.json("disk", "ls")],
        [each["name"] for each in cluster.json("snapshot", "ls", disk)],
        cluster.read(disk),
    )


def test_a_bitmap_is_exactly_what_was_touched_through_merges_and_forks(cluster: Cluster) -> None:
    cluster.create("d", 2000 * BLOCK)
    cluster.write("d", 0, os.urandom(2000 * BLOCK))
    cluster.cli("snapshot", "create", "d@first")
    a, b, c = (change(cluster, f"d@{name}") for name in "abc")
    cluster.cli("disk", "rollback", "d@b")
    side = change(cluster, "d@side")
    cluster.cli("clone", "d@c", "clone")
    cloned = change(cluster, "clone@s")

    def check() -> None:
        assert dirty(cluster, "d@c", "first") == a | b | c == dirty(cluster, "d@first", "c")
        assert dirty(cluster, "d@side", "c") == c | side
        assert dirty(cluster, "clone@s", "d@c") == cloned

    assert dirty(cluster, "d@b", "a") == b
    check()
    # That leaves a line to merge, and a fork whose hidden blocks are dropped.
    cluster.cli("snapshot", "rm", "d@a", "d@b")

    def cleaned() -> bool:
        check()
        # Those of four snapshots, two disks and the fork.
        return bool(cluster.json("check")["layers"] == 7)

    wait_until(cleaned, "cleaning")
    check()


def test_clients_find_and_use_bitmaps(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("seen", "1M")
    cluster.write("seen", 0, b"a" * BLOCK)
    cluster.cli("snapshot", "create", "seen@a")
    cluster.write("seen", 2 * BLOCK, b"b" * 512)
    cluster.cli("snapshot", "create", "seen@b")
    listed = json.loads(run("nbdinfo", "--json", cluster.uri("seen@b")).stdout)
    assert listed["exports"][0]["contexts"] == ["base:allocation", "qemu:dirty-bitmap:a"]

    both, answers = nbd.NBD(), dict[str, list[int]]()
    both.add_meta_context("base:allocation")
    both.add_meta_context("qemu:dirty-bitmap:a")
    both.connect_uri(cluster.uri("seen@b"))
    both.block_status(3 * BLOCK, 0, lambda name, _at, runs, _error: answers.update({name: runs}))
    assert answers == {
        "base:allocation": [BLOCK, 0, BLOCK, 3, BLOCK, 0],
        "qemu:dirty-bitmap:a": [2 * BLOCK, 0, BLOCK, 1],
    }

    hopeful, unknown = nbd.NBD(), ["qemu:dirty-bitmap:", "qemu:dirty-bitmap:0", "base:", "x-y:z"]
    for context in [*unknown, *answers]:
        hopeful.add_meta_context(context)
    hopeful.connect_uri(cluster.uri("seen@b"))
    assert [c for c in [*unknown, *answers] if hopeful.can_meta_context(c)] == [*answers]

    export = cluster.export_for("seen@b")
    options = f"driver=nbd,server.type=unix,server.path={cluster.socket()},export={export}"
    mapping = ["qemu-img", "map", "--output=json", "--image-opts"]
    mapped = json.loads(run(*mapping, f"{options},x-dirty-bitmap=qemu:dirty-bitmap:a").stdout)
    assert [(e["start"], e["length"]) for e in mapped if not e["data"]] == [(2 * BLOCK, BLOCK)]
    run(*mapping, f"{options},x-dirty-bitmap=qemu:dirty-bitmap:none", status=1)


def test_a_backups_client_keeps_to_the_protocol(shared_cluster: Cluster, tmp_path: Path) -> None:
    """It says goodbye, and asks for no slow zeroing that is larger than a payload."""
    cluster, env = shared_cluster, dict(shared_cluster.env, LIBNBD_DEBUG="1")
    cluster.create("polite", "64M")
    cluster.cli("snapshot", "create", "polite@a")
    with_zeros = cluster.open("polite")
    with_zeros.zero(64 * MIB, 0)
    cluster.cli("snapshot", "create", "polite@b")
    cluster.cli("disk", "export-diff", "polite@a", tmp_path / "a")
    cluster.cli("disk", "export-diff", "polite@b", tmp_path / "b", "--from=a")
    for name in "ab":
        calls = run(MILLPOND, "disk", "import-diff", "politer", tmp_path / name, env=env).stderr
        assert "nbd_aio_disconnect" in calls
    zeroings = [line for line in calls.splitlines() if "nbd_aio_zero: enter" in line]
    assert zeroings and all(f"flags={nbd.CMD_FLAG_FAST_ZERO:#x}" in line for line in zeroings)


def test_ten_mebibytes_of_a_tebibyte_restore_on_another_cluster(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    source, target = make_cluster("source"), make_cluster("target")
    source.create("d", TIB)
    places = range(0, 1000 * GIB, 100 * GIB)
    for place in places:
        source.write("d", place, os.urandom(4 * MIB))
    source.cli("snapshot", "create", "d@a")
    source.cli("disk", "resize", "d", "--size", TIB + 512)
    client = source.open("d")
    for place in places:
        client.pwrite(os.urandom(MIB), place + 512)
        client.trim(GIB, place + 3 * MIB)
    client.pwrite(b"e" * 512, TIB)
    source.cli("snapshot", "create", "d@b")

    full, diff = tmp_path / "a.diff", tmp_path / "b.diff"
    source.cli("disk", "export-diff", "d@a", full)
    source.cli("disk", "export-diff", "d@b", diff, "--from", "a")
    assert 10 * MIB < diff.stat().st_size < 10 * MIB + 64 * KIB
    for file in (full, diff, diff):
        target.cli("disk", "import-diff", "copy", file)
    assert [each["name"] for each in target.json("disk", "ls")] == ["copy"]
    for restored, original in (("copy@a", "d@a"), ("copy@b", "d@b"), ("copy", "d@b")):
        for place in places:
            expected = source.read(original, place, 5 * MIB)
            assert_same(target.read(restored, place, 5 * MIB), expected)
    assert target.read("copy", TIB) == b"e" * 512

    # The copy is as good a base as the original, in both directions.
    change(target, "copy@c")
    client.shutdown()
    export = [MILLPOND, "disk", "export-diff", "copy@c", "-", "--from", "b"]
    with subprocess.Popen(export, env=target.env, stdout=subprocess.PIPE) as pipe:
        run(MILLPOND, "disk", "import-diff", "d", "-", env=source.env, stdin=pipe.stdout)
    assert_same(source.read("d", 0, 8 * MIB), target.read("copy", 0, 8 * MIB))


def test_a_clone_is_backed_up_against_its_image(shared_cluster: Cluster, tmp_path: Path) -> None:
    cluster = shared_cluster
    cluster.create("image", "8M")
    change(cluster, "image@v1")
    cluster.cli("clone", "image@v1", "desk", "--count", "2")
    change(cluster, "desk-0001@s")
    cluster.cli("disk", "export-diff", "desk-0001@s", tmp_path / "s", "--from", "image@v1")
    cluster.cli("disk", "import-diff", "desk-0002", tmp_path / "s")
    assert_same(cluster.read("desk-0002"), cluster.read("desk-0001"))


def test_a_backup_against_a_later_snapshot_takes_a_copy_back(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    cluster, full, back = shared_cluster, tmp_path / "full", tmp_path / "back"
    cluster.create("forth", MIB)
    for day in ("mon", "tue"):
        cluster.write("forth", 0, day.encode() * 4096)
        cluster.cli("snapshot", "create", f"forth@{day}")
    cluster.cli("disk", "export-diff", "forth@tue", full)
    cluster.cli("disk", "export-diff", "forth@mon", back, "--from", "tue")
    for file in (full, back):
        cluster.cli("disk", "import-diff", "back", file)
    assert_same(cluster.read("back"), (b"mon" * 4096).ljust(MIB, b"\0"))


@pytest.mark.parametrize("fault", ["cut short", "damaged", "no copy", "has changed", "in use"])
def test_a_refused_backup_changes_nothing(
    shared_cluster: Cluster, tmp_path: Path, fault: str
) -> None:
    cluster, disk = shared_cluster, fault.replace(" ", "-")
    copy, full, diff = f"{disk}.copy", tmp_path / "full", tmp_path / "diff"
    cluster.create(disk, "8M")
    change(cluster, f"{disk}@a")
    change(cluster, f"{disk}@b")
    cluster.cli("disk", "export-diff", f"{disk}@a", full)
    cluster.cli("disk", "export-diff", f"{disk}@b", diff, "--from", "a")
    cluster.cli("disk", "import-diff", copy, full)
    sound = diff.read_bytes()

    client = cluster.open(copy)
    if fault == "cut short":
        diff.write_bytes(sound[:-24])
    elif fault == "damaged":
        diff.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    elif fault == "no copy":
        cluster.cli("snapshot", "rm", f"{copy}@a")
        cluster.cli("snapshot", "create", f"{copy}@a")
    elif fault == "has changed":
        client.pwrite(b"x" * 512, 0)
    if fault != "in use":
        client.shutdown()
    before = state(cluster, copy)
    assert fault in cluster.refused("disk", "import-diff", copy, diff)
    assert cluster.owner(copy) == "host0"
    assert state(cluster, copy) == before

    if fault != "no copy":
        diff.write_bytes(sound)
        cluster.cli("disk", "reset", copy, "--to", f"{copy}@a", "--force")
        cluster.cli("disk", "attach", copy, "--host", "host0")
        cluster.cli("disk", "import-diff", copy, diff)
        assert_same(cluster.read(copy), cluster.read(disk))


def test_a_clone_is_restored_by_one_command_with_its_date(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    cluster, diff = shared_cluster, tmp_path / "mon.diff"
    cluster.create("stock", 2000 * BLOCK)
    change(cluster, "stock@v1")
    cluster.cli("clone", "stock@v1", "pc")
    change(cluster, "pc@mon")
    cluster.cli("disk", "export-diff", "pc@mon", diff, "--from", "stock@v1")
    contents, taken = cluster.read("pc"), cluster.json("snapshot", "ls", "pc")[0]["created"]
    cluster.cli("snapshot", "rm", "pc@mon")
    cluster.cli("disk", "rm", "pc")
    wait_until(lambda: time.time() > taken + 1, "a later second")

    cluster.cli("disk", "import-diff", "pc", diff)
    assert_same(cluster.read("pc"), contents)
    assert cluster.json("disk", "info", "pc")["parent"] == "stock@v1"
    assert cluster.json("snapshot", "ls", "pc")[0]["created"] == taken

    cluster.create("unrelated", 2000 * BLOCK)
    assert "a clone of stock@v1" in cluster.refused("disk", "import-diff", "unrelated", diff)
    cluster.cli("disk", "rename", "stock", "moved")
    cluster.create("stock", 2000 * BLOCK)
    cluster.cli("snapshot", "create", "stock@v1")
    assert "millpond clone" in cluster.refused("disk", "import-diff", "pc2", diff)
