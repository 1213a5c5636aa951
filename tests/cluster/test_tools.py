"""Programs other than VMs."""

from __future__ import annotations

import json
import os
from pathlib import Path

import nbd
import pytest

from clients import Clients
from cluster import MIB, PATIENCE, Cluster, assert_same, run


def printed_uri(cluster: Cluster, name: str) -> str:
    return cluster.cli("disk", "attach", name).stdout.strip()


def test_a_tools_name_serves_one_process_at_a_time(strict: Cluster, clients: Clients) -> None:
    name = strict.attach("d")
    for byte in (1, 2, 3):
        tool = clients.vm(name)
        assert tool.does(f"read -P {byte - 1}") and tool.does(f"write -P {byte}")
        if byte == 1:
            assert f"pid {tool.pid}" in clients.vm(name).refusal
        [tool.close, tool.kill, tool.quit][byte - 1]()
        run("qemu-img", "info", strict.uri(name))
    assert [one["role"] for one in strict.json("disk", "info", "d")["clients"]] == ["idle"]
    assert strict.attach("d") != name
    strict.cli("disk", "rm", "d")


def test_a_tool_reads_beside_a_vm_and_an_idle_name_ends_when_one_starts(
    strict: Cluster, clients: Clients
) -> None:
    idle = strict.attach("d")
    vm = clients.vm(strict.attach("d", "host0", "--qemu"))
    assert vm.does("write -P 1")
    assert "has no attachment" in clients.vm(idle).refusal
    reader = strict.open(strict.attach("d"))
    assert reader.pread(512, 0) == b"\1" * 512
    with pytest.raises(nbd.Error, match="not permitted"):
        reader.pwrite(bytes(512), 0)
    reader.shutdown()
    assert f"pid {vm.pid}" in strict.refused("disk", "rm", "d")
    assert vm.does("read -P 1") and vm.does("write -P 2")


def test_a_script_has_one_connection_unless_it_asks_for_more(strict: Cluster) -> None:
    only = strict.open(name := strict.attach("d"))
    assert not only.can_multi_conn()
    with pytest.raises(nbd.Error):
        strict.open(name)
    only.shutdown()
    name = strict.attach("d", "host0", "--multi-conn")
    one, other = strict.open(name), strict.open(name)
    one.pwrite(b"1" * 512, 0)
    assert other.can_multi_conn() and other.pread(512, 0) == b"1" * 512


def test_qemu_img_opens_a_name_twice(strict: Cluster) -> None:
    uri = printed_uri(strict, "d")
    run("qemu-img", "compare", uri, uri)


def test_nbdcopy_has_many_connections(strict: Cluster, tmp_path: Path) -> None:
    strict.create("copied", "32M")
    (tmp_path / "image").write_bytes(data := os.urandom(32 * MIB))
    uri = printed_uri(strict, "copied")
    run("nbdinfo", "--can", "multi-conn", uri)
    nbdcopy = ["nbdcopy", "--connections=4", "--threads=4", "--request-size=65536"]
    run(*nbdcopy, tmp_path / "image", uri)
    run(*nbdcopy, uri, tmp_path / "copy")
    assert_same((tmp_path / "copy").read_bytes(), data)


def test_nbdcopy_makes_do_with_one_connection_for_a_token(strict: Cluster, tmp_path: Path) -> None:
    (tmp_path / "image").write_bytes(data := os.urandom(MIB))
    uri = strict.uri(strict.attach("d", "host0", "--token"))
    run("nbdcopy", "--connections=4", "--threads=4", tmp_path / "image", uri)
    assert_same(strict.read("d"), data)


@pytest.mark.parametrize("jobs", [[], ["--thread", "--numjobs=4"]], ids=["process", "threads"])
def test_fio_writes_and_verifies(strict: Cluster, tmp_path: Path, jobs: list[str]) -> None:
    run("fio", "--name=job", "--ioengine=nbd", f"--uri={printed_uri(strict, 'd')}", *jobs,
        "--rw=randwrite", "--iodepth=8", "--size=256k", "--offset_increment=256k",
        "--verify=crc32c", "--output-format=json", "--output=report", cwd=tmp_path)
    report = (tmp_path / "report").read_text()
    done = json.loads(report[report.index("{") :])["jobs"]
    assert {(job["write"]["io_kbytes"], job["read"]["io_kbytes"]) for job in done} == {(256, 256)}
    strict.cli("disk", "rm", "d")


def test_imports_exports_and_backups_attach_for_themselves(
    strict: Cluster, clients: Clients, tmp_path: Path
) -> None:
    (tmp_path / "image").write_bytes(data := os.urandom(4 * MIB))
    strict.cli("disk", "import", "desk", tmp_path / "image")
    assert strict.json("disk", "info", "desk")["clients"] == []
    strict.cli("snapshot", "create", "desk@mon")
    vm = clients.vm(strict.attach("desk", "host1", "--qemu"), "host1")
    assert vm.does("write -P 1")
    changed = b"\1" * 4096 + data[4096:]
    strict.cli("snapshot", "create", "desk@tue")
    for name, contents in (("desk@mon", data), ("desk", changed)):
        strict.cli("disk", "export", name, tmp_path / f"{name}.raw")
        assert_same((tmp_path / f"{name}.raw").read_bytes(), contents)

    strict.cli("disk", "export-diff", "desk@mon", tmp_path / "mon")
    strict.cli("disk", "export-diff", "desk@tue", tmp_path / "tue", "--from", "mon")
    for day in ("mon", "tue"):
        strict.cli("disk", "import-diff", "restored", tmp_path / day)
    assert_same(strict.read("restored@mon"), data)
    assert_same(strict.read("restored"), changed)
    assert vm.does("write -P 2")
    bitmap = run("nbdinfo", "--map=qemu:dirty-bitmap:mon", printed_uri(strict, "desk@tue")).stdout
    assert bitmap.split()[:4] == ["0", "4096", "1", "dirty"]


def test_the_throttled_writes_of_a_client_end_with_it(shared_cluster: Cluster) -> None:
    names = ["slow", "slower"]
    for name in names:
        shared_cluster.create(name, "1M")
    limited = shared_cluster.cli("disk", "limit", *names, "none", "--iops", 1, "--json", status=3)
    assert [(one["name"], one["iops"]) for one in json.loads(limited.stdout)] == [
        (name, 1) for name in names
    ]
    client, buffer = shared_cluster.open("slow"), nbd.Buffer.from_bytearray(bytearray(b"x" * 4096))
    writes = 2 * int(PATIENCE)
    for block in range(writes):
        client.aio_pwrite(buffer, block * 4096)
    while client.aio_in_flight() == writes:
        client.poll(-1)
    shared_cluster.cli("disk", "detach", "slow", "--force")
    assert shared_cluster.read("slow", (writes - 1) * 4096, 4096) == bytes(4096)
