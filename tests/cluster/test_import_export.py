"""Image files in and out."""

import json
import os
import signal
import subprocess
from pathlib import Path
from typing import Callable

import pytest

from cluster import GIB, MIB, MILLPOND, PATIENCE, Cluster, assert_same, run, wait_until


def sparse_image(path: Path) -> Path:
    with path.open("wb") as file:
        for offset in (0, 300 * MIB + 512):
            file.seek(offset)
            file.write(os.urandom(2 * MIB))
        file.truncate(GIB)
    return path


@pytest.mark.parametrize("format", ["raw", "qcow2", "vmdk", "vhdx", "vhd", "vdi"])
def test_round_trip(shared_cluster: Cluster, tmp_path: Path, format: str) -> None:
    cluster, qemu_format = shared_cluster, "vpc" if format == "vhd" else format
    source = sparse_image(tmp_path / "source.raw")
    cluster.cli("disk", "import", f"{format}-1", source)
    exported = tmp_path / f"exported.{format}"
    assert cluster.cli("disk", "export", f"{format}-1", exported).stdout == ""
    assert (
        json.loads(run("qemu-img", "info", "--output=json", exported).stdout)["format"]
        == qemu_format
    )
    assert exported.stat().st_blocks * 512 < 64 * MIB
    assert cluster.json("snapshot", "ls", f"{format}-1") == []

    # With no ending to go by, the contents tell the format.
    cluster.cli("disk", "import", f"{format}-2", exported.rename(tmp_path / "unnamed"))
    info = cluster.json("disk", "info", f"{format}-2")
    assert (info["size"], info["owner"]) == (GIB, None) and info["used_bytes"] < 5 * MIB
    run("qemu-img", "compare", "-f", "raw", "-F", "raw", source, cluster.uri(f"{format}-2"))


def test_a_raw_export_has_the_disks_size(shared_cluster: Cluster, tmp_path: Path) -> None:
    data = os.urandom(MIB + 512)
    shared_cluster.create("uneven", len(data))
    shared_cluster.write("uneven", 0, data)
    shared_cluster.cli("disk", "export", "uneven", tmp_path / "uneven.raw")
    assert (tmp_path / "uneven.raw").read_bytes() == data


@pytest.mark.parametrize(
    "name", ["-x", "a b; $(c) 'd\".img", "nbd:e", "json:{}", "f,file=g", "ü\n"]
)
def test_a_file_name_is_only_text(shared_cluster: Cluster, tmp_path: Path, name: str) -> None:
    data, disk = os.urandom(4096), f"odd-{name.encode().hex()}"
    (tmp_path / name).write_bytes(data)
    run(
        MILLPOND,
        "disk",
        "import",
        disk,
        f"./{name}" if name == "-x" else name,
        cwd=tmp_path,
        env=shared_cluster.env,
    )
    (tmp_path / name).unlink()
    run(MILLPOND, "disk", "export", "--", disk, name, cwd=tmp_path, env=shared_cluster.env)
    assert [(path.name, path.read_bytes()) for path in tmp_path.iterdir()] == [(name, data)]


def test_a_part_of_a_sector_is_padded(shared_cluster: Cluster, tmp_path: Path) -> None:
    data = os.urandom(5000)
    (tmp_path / "short").write_bytes(data)
    shared_cluster.cli("disk", "import", "short", tmp_path / "short")
    assert shared_cluster.read("short") == data + bytes(120)


def test_other_files_are_followed_only_when_asked(shared_cluster: Cluster, tmp_path: Path) -> None:
    cluster, data = shared_cluster, os.urandom(MIB)
    (tmp_path / "base.img").write_bytes(data)
    (tmp_path / "images").mkdir()

    def overlay(path: Path) -> Path:
        run("qemu-img", "create", "-f", "qcow2", "-b", tmp_path / "base.img", "-F", "raw", path)
        return path

    guests_own = overlay(tmp_path / "guest.img")
    assert "--format raw" in cluster.refused("disk", "import", "as-raw", guests_own)
    cluster.cli("disk", "import", "as-raw", guests_own, "--format", "raw")
    assert cluster.read("as-raw", 0, 512).startswith(b"QFI")

    beside = overlay(tmp_path / "beside.qcow2")
    cluster.cli("disk", "import", "beside", beside, "--with", tmp_path / "base.img")
    assert_same(cluster.read("beside"), data)
    apart = overlay(tmp_path / "images" / "apart.qcow2")
    assert "--trust" in cluster.refused("disk", "import", "apart", apart)
    cluster.cli("disk", "import", "apart", apart, "--trust")
    assert_same(cluster.read("apart"), data)


def test_a_vmdk_in_two_files(shared_cluster: Cluster, tmp_path: Path) -> None:
    source, vmdk = sparse_image(tmp_path / "source"), tmp_path / "vm.vmdk"
    run("qemu-img", "convert", "-O", "vmdk", "-o", "subformat=monolithicFlat", source, vmdk)
    shared_cluster.cli("disk", "import", "flat", vmdk)
    run("qemu-img", "compare", "-f", "raw", "-F", "raw", source, shared_cluster.uri("flat"))
    assert "vm-flat.vmdk" in shared_cluster.refused(
        "disk", "import", "flat-2", vmdk.rename(tmp_path / "vm")
    )


def test_refusals_change_nothing(shared_cluster: Cluster, tmp_path: Path) -> None:
    cluster, precious = shared_cluster, tmp_path / "precious"
    precious.write_bytes(b"x" * 512)
    (tmp_path / "empty").touch()
    cluster.create("present", "1M")
    before = cluster.json("disk", "ls")
    assert "exists" in cluster.refused("disk", "import", "present", precious)
    assert "missing" in cluster.refused("disk", "import", "new", tmp_path / "missing")
    assert "empty" in cluster.refused("disk", "import", "new", tmp_path / "empty")
    assert "qcow2" in cluster.refused("disk", "import", "new", precious, "--format", "qcow2")
    assert "--force" in cluster.refused("disk", "export", "present", precious)
    assert "nothing" in cluster.refused("disk", "export", "present@nothing", precious, "--force")
    assert cluster.json("disk", "ls") == before and precious.read_bytes() == b"x" * 512
    cluster.cli("disk", "export", "present", precious, "--force")
    assert precious.read_bytes() == bytes(MIB)


def test_a_disk_in_use_is_exported_without_moving(shared_cluster: Cluster, tmp_path: Path) -> None:
    shared_cluster.create("live", "4K")
    client = shared_cluster.open("live", "host1")
    client.pwrite(b"a" * 4096, 0)
    shared_cluster.cli("disk", "export", "live", tmp_path / "live")
    client.pwrite(b"b" * 4096, 0)
    assert (tmp_path / "live").read_bytes() == b"a" * 4096


def test_an_interrupted_import_leaves_no_disk(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(log_size="8M", destage_limit="4M")
    (tmp_path / "large").write_bytes(os.urandom(MIB) * 256)
    with subprocess.Popen(
        [MILLPOND, "disk", "import", "half", tmp_path / "large"], env=cluster.env
    ) as work:
        wait_until(lambda: any(disk["owner"] for disk in cluster.json("disk", "ls")), "the import")
        assert "half" not in [disk["name"] for disk in cluster.json("disk", "ls")]
        work.send_signal(signal.SIGTERM)
        assert work.wait(PATIENCE) == 1
    assert cluster.json("disk", "ls") == []


def test_transfers_read_no_snapshots_of_other_disks(cluster: Cluster, tmp_path: Path) -> None:
    """A record that cannot be decoded stops any scan that meets it."""
    cluster.create("d", "1M")
    cluster.cli("snapshot", "create", "d@s")
    keys = cluster.etcdctl("get", "--prefix", "--keys-only", "").split()
    root = next(key for key in keys if "snapshot/" in key).split("snapshot/")[0]
    cluster.etcdctl("put", f"{root}snapshot/{1:016x}/unreadable", "?")
    cluster.refused("disk", "info", "d")
    cluster.cli("disk", "export", "d", tmp_path / "d.raw")
    assert "exists" in cluster.refused("disk", "import", "d", tmp_path / "d.raw")
    cluster.cli("disk", "export-diff", "d@s", tmp_path / "d.diff")
    cluster.cli("disk", "import-diff", "copy", tmp_path / "d.diff")


def test_an_export_to_a_pipe(shared_cluster: Cluster, tmp_path: Path) -> None:
    cluster, data = shared_cluster, os.urandom(MIB)
    cluster.create("piped", 40 * MIB + 512)
    cluster.write("piped", 32 * MIB - 512, data)
    command = [MILLPOND, "disk", "export", "piped", "-"]
    sent = subprocess.run(command, env=cluster.env, cwd=tmp_path, check=True, capture_output=True)
    assert_same(sent.stdout, bytes(32 * MIB - 512) + data + bytes(7 * MIB + 1024))
    assert not list(tmp_path.iterdir())
    assert "one pass" in cluster.refused(*command[1:], "--format", "qcow2")

    with subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE) as unread:
        assert unread.stdout and unread.stdout.read(1)
        unread.stdout.close()
        assert unread.wait(PATIENCE) == 1
    assert cluster.json("snapshot", "ls", "piped") == []
    cluster.cli("disk", "rm", "piped")
