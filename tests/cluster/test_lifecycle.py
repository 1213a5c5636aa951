"""Protection, the trash, resets at a stop, erasure and overlays, from the command line."""

import json
import os

import pytest
from cluster import MIB, Cluster, assert_same, run

DATA = b"\1" * MIB + os.urandom(3 * MIB)


@pytest.fixture(scope="module")
def pond(shared_cluster: Cluster) -> Cluster:
    (shared_cluster.dir / "base.raw").write_bytes(DATA)
    shared_cluster.cli("disk", "import", "golden", shared_cluster.dir / "base.raw")
    shared_cluster.cli("snapshot", "create", "golden@v1")
    return shared_cluster


def test_an_overlay_becomes_a_clone_with_its_exact_contents(pond: Cluster) -> None:
    base, top, flat = (pond.dir / name for name in ("base.raw", "top.qcow2", "flat.raw"))
    run("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", base, top, str(6 * MIB + 512))
    for change in ("write -P 7 512 1024", "write -z -u 1M 1M", "write -P 8 6M 512"):
        run("qemu-io", "-c", change, top)
    run("qemu-img", "convert", top, flat)
    pond.create("wrong", "6M")
    pond.write("wrong", 2 * MIB, DATA)
    pond.cli("snapshot", "create", "wrong@v1")

    for name, image in (("alice", "golden@v1"), ("bob", "wrong@v1")):
        pond.cli("disk", "import", name, top, "--with", base, "--base", image)
        assert_same(pond.read(name), flat.read_bytes())
    alice = pond.json("disk", "info", "alice")
    assert (alice["parent"], alice["used_bytes"]) == ("golden@v1", 2 * 4096)

    assert "--with" in pond.refused("disk", "import", "eve", top, "--base", "golden@v1")
    assert "smaller" in pond.refused("disk", "import", "eve", base, "--base", "wrong@v1")
    assert pond.json("disk", "ls", "importing") == []


def test_a_tenants_disk_from_its_import_to_its_erasure(pond: Cluster) -> None:
    def acme(line: str, status: int = 0) -> str:
        done = pond.cli("--tenant", "acme", *line.split(), status=status)
        return done.stderr if status else done.stdout

    pond.cli("tenant", "create", "acme", "--quota", "4M")
    pond.cli("image", "offer", "golden@v1", "--to", "acme")
    pond.cli("trash", "keep", "7d")
    assert pond.json("trash", "keep") == {"keep_seconds": 7 * 86400}
    acme(f"disk import d {pond.dir}/base.raw --base default:golden@v1")

    acme("disk on-stop d", status=2)
    acme("disk on-stop d --reset --to default:golden@v1")
    pond.write("acme:d", 0, bytes(MIB))
    acme("disk stopped d")
    assert_same(pond.read("acme:d"), DATA)
    assert "--keep" in acme("disk protect d", status=1)
    acme("disk on-stop d --keep")
    acme("disk protect d")
    assert json.loads(acme("disk info d --json"))["protected"]
    assert "--tenant acme disk unprotect d`" in acme("disk rm d --purge", status=1)
    acme("disk unprotect d")

    acme("disk rm d")
    assert "quota" in acme("disk create d --size 1M", status=1)
    (entry,) = json.loads(acme("trash ls --json"))
    assert (entry["name"], entry["expires"] - entry["removed"]) == ("d", 7 * 86400)
    pond.refused("trash", "restore", "acme:d", "--as", "mine")
    acme(f"trash restore d --id {entry['id']} --as e")
    assert_same(pond.read("acme:e"), DATA)
    acme("disk rm e")
    acme("trash purge e")
    acme("disk create d --size 1M")

    pond.kill("node2")
    waiting = json.loads(pond.cli("tenant", "rm", "acme", "--erase", "--json", status=3).stdout)
    assert waiting == {"name": "acme", "erased": None, "outstanding": ["node node2"]}
    pond.start("node2")
    pond.wait_for_health("ok")
    assert pond.json("tenant", "rm", "acme", "--erase")["erased"]
    assert "cannot be erased" in pond.refused("tenant", "rm", "default", "--erase")
