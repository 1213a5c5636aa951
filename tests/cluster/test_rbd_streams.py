"""`disk import` of what Ceph's `rbd export-diff` writes."""

from __future__ import annotations

import gzip
import random
import struct
import subprocess
from pathlib import Path

import pytest

from ceph import ceph
from cluster import KIB, MIB, MILLPOND, Cluster, assert_same, run

SIZE = 16 * MIB


def stream(since: str, to: str, size: int, *changes: tuple[int, bytes | int]) -> bytes:
    """A change is an offset with its data, or with a length of zeros."""
    parts = [b"rbd diff v1\n"]
    parts += [tag + struct.pack("<I", len(name)) + name.encode()
              for tag, name in ((b"f", since), (b"t", to)) if name]
    parts.append(struct.pack("<cQ", b"s", size))
    parts += [struct.pack("<cQQ", b"z", offset, what) if isinstance(what, int)
              else struct.pack("<cQQ", b"w", offset, len(what)) + what for offset, what in changes]
    return b"".join([*parts, b"e"])


def scattered(seed: str, size: int) -> list[tuple[int, bytes | int]]:
    """Of any alignment, and often sharing a block."""
    chance, changes, at = random.Random(seed), list[tuple[int, bytes | int]](), 0
    while True:
        at += chance.choice([0, 1, 700, 900 * KIB])
        length = chance.choice([1, 300, 4 * KIB, 20_000, 300 * KIB])
        if at + length > size:
            return changes
        changes.append((at, length if chance.random() < 0.3 else chance.randbytes(length)))
        at += length


def contents(cluster: Cluster, name: str, folder: Path) -> bytes:
    cluster.cli("disk", "export", name, folder / "exported.raw", "--force")
    return (folder / "exported.raw").read_bytes()


def snapshots(cluster: Cluster, disk: str) -> list[str]:
    return [each["name"].split("@")[-1] for each in cluster.json("snapshot", "ls", disk)]


def test_a_real_clone_stays_a_clone_with_its_snapshots(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "ceph").mkdir()
    (tmp_path / "golden.raw").write_bytes(random.Random(1).randbytes(SIZE - MIB) + bytes(MIB))
    with ceph(tmp_path / "ceph") as rbd:

        def change(seed: str, size: int) -> None:
            (tmp_path / "change").write_bytes(stream("", "", size, *scattered(seed, 3 * MIB)))
            rbd("import-diff", tmp_path / "change", "alice")

        def bring(name: str, *since: str, base: tuple[str, ...] = ()) -> str:
            file = tmp_path / f"{name}.diff"
            rbd("export-diff", name, *since, file)
            rbd("export", name, tmp_path / f"{name}.expected")
            return cluster.cli("disk", "import", name.split("@")[0], file, *base).stderr

        rbd("import", tmp_path / "golden.raw", "golden")
        rbd("snap", "create", "golden@v1")
        rbd("clone", "--rbd-default-clone-format", 2, "golden@v1", "alice")
        change("mon", SIZE)
        rbd("snap", "create", "alice@mon")
        change("tue", 2 * SIZE)
        rbd("snap", "create", "alice@tue")
        change("now", 2 * SIZE)
        bring("golden@v1")
        bring("alice@mon", base=("--base", "golden@v1"))
        bring("alice@tue", "--from-snap", "mon")
        bring("alice", "--from-snap", "tue")

    for name in ("golden@v1", "alice@mon", "alice@tue", "alice"):
        expected = (tmp_path / f"{name}.expected").read_bytes()
        assert_same(contents(cluster, name, tmp_path), expected, name)
    assert snapshots(cluster, "alice") == ["mon", "tue"]
    assert cluster.json("disk", "info", "alice")["parent"] == "golden@v1"
    assert cluster.json("snapshot", "ls", "alice")[0]["used_bytes"] < 3 * MIB


def test_changes_of_any_alignment_and_packing(cluster: Cluster, tmp_path: Path) -> None:
    expected = bytearray(SIZE)
    for since, to in (("", "a"), ("a", "b"), ("b", "c")):
        changes = scattered(to, SIZE)
        for offset, what in changes:
            data = bytes(what)
            expected[offset:offset + len(data)] = data
        (tmp_path / "piped").write_bytes(gzip.compress(stream(since, to, SIZE, *changes), 1))
        with subprocess.Popen(["cat", tmp_path / "piped"], stdout=subprocess.PIPE) as pipe:
            run(MILLPOND, "disk", "import", "d", "-", env=cluster.env, stdin=pipe.stdout)
        assert_same(contents(cluster, f"d@{to}", tmp_path), expected, to)

    # What a whole image leaves out is zeros, whatever its base has there.
    (tmp_path / "whole").write_bytes(stream("", "", SIZE + 1, (5, b"only")))
    cluster.cli("disk", "import", "e", tmp_path / "whole", "--base", "d@c")
    assert_same(contents(cluster, "e", tmp_path), (bytes(5) + b"only").ljust(SIZE + 512, b"\0"))
    assert snapshots(cluster, "e") == []


@pytest.fixture
def at_monday(cluster: Cluster, tmp_path: Path) -> Cluster:
    (tmp_path / "mon").write_bytes(stream("", "mon", MIB, (0, b"monday")))
    cluster.cli("disk", "import", "d", tmp_path / "mon")
    return cluster


def test_a_refused_stream_changes_nothing(at_monday: Cluster, tmp_path: Path) -> None:
    def refusal(data: bytes, name: str = "d", *flags: str) -> str:
        (tmp_path / "bad").write_bytes(data)
        return at_monday.refused("disk", "import", name, tmp_path / "bad", *flags)

    good = stream("mon", "tue", MIB, (0, b"tuesday"), (4 * KIB, 512))
    for length in (12, 15, 24, 33, 45, 56, len(good) - 5, len(good) - 1):
        assert "is cut short" in refusal(good[:length]), length
    assert "more follows its end" in refusal(good + good)
    assert "unknown kind" in refusal(good[:-1] + b"?")
    assert "beyond the image's end" in refusal(stream("mon", "tue", MIB, (MIB - 1, b"ab")))
    assert "out of order" in refusal(stream("mon", "tue", MIB, (9, b"a"), (3, b"b")))
    assert "d@sun, which does not exist" in refusal(stream("sun", "tue", MIB))
    assert "e@mon, which does not exist" in refusal(good, "e")
    assert "named sun, not d@mon" in refusal(stream("sun", "tue", MIB), "e", "--base", "d@mon")
    assert "is smaller than d@mon" in refusal(stream("mon", "tue", 4 * KIB))
    assert "rbd snap rename" in refusal(stream("mon", "a b", MIB))
    assert "exists" in refusal(stream("", "tue", MIB))
    assert "exists" in refusal(bytes(MIB))
    assert "mon" in refusal(stream("mon", "mon", MIB))
    assert contents(at_monday, "d", tmp_path)[:7] == b"monday\0"

    at_monday.write("d", 0, b"x" * 512)
    assert "has changed since d@mon" in refusal(good)
    assert contents(at_monday, "d", tmp_path)[:512] == b"x" * 512
    assert [disk["name"] for disk in at_monday.json("disk", "ls")] == ["d"]
    assert snapshots(at_monday, "d") == ["mon"]
