"""The commands for disks, snapshots and clones."""

import json
import os
import re
import shlex
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

import nbd
import pytest

from cluster import GIB, KIB, MIB, Cluster, assert_same, run

ONE, TWO, THREE = (bytes([fill]) * 8 * KIB for fill in (1, 2, 3))


def test_create_list_and_info(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    for name, size in [("ls-a", "40G"), ("ls-b", "40g"), ("ls-c", "40GiB"), ("ls-d", "1000")]:
        cluster.create(name, size)
    listed = cluster.json("disk", "ls", "ls-")
    assert [disk["size"] for disk in listed] == [40 * GIB] * 3 + [1024]
    assert cluster.json("disk", "info", "ls-a") == {**listed[0], "exclusive_bytes": 0}
    assert (listed[0]["parent"], listed[0]["owner"], listed[0]["used_bytes"]) == (None, None, 0)

    heading, *rows = cluster.cli("disk", "ls", "ls-").stdout.splitlines()
    assert {row.index("iB") + 2 for row in rows} == {heading.index("SIZE") + 4}
    assert "40 GiB" in cluster.cli("disk", "info", "ls-a").stdout
    assert "ls-a" in cluster.refused("disk", "create", "ls-a", "--size", "1G")
    assert "nobody" in cluster.refused("disk", "info", "nobody")


@pytest.mark.parametrize("name", ["", "a b", "a/b", "a@b", "..", "x" * 300, "é"])
def test_a_bad_name_is_refused_with_the_rule(shared_cluster: Cluster, name: str) -> None:
    assert "not a valid name" in shared_cluster.refused("disk", "create", name, "--size", "1M")


@pytest.mark.parametrize("size", ["0", "7E"])
def test_a_size_out_of_range_is_refused(shared_cluster: Cluster, size: str) -> None:
    assert "not a valid size" in shared_cluster.refused("disk", "create", "sized", "--size", size)


def test_attach_and_detach(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("at-1")
    cluster.create("at-2", "1M")
    uris = cluster.cli("disk", "attach", "at-1", "at-2", "--host", "host1").stdout.split()
    assert [run("nbdinfo", "--size", uri).stdout.strip() for uri in uris] == [
        str(64 * MIB),
        str(MIB),
    ]
    assert cluster.owner("at-1") == "host1"

    client = cluster.open("at-1", "host1")
    assert "host1" in cluster.refused("disk", "attach", "at-1", "--host", "host0")
    cluster.refused("disk", "detach", "at-1")
    cluster.refused("disk", "rm", "at-1")
    client.pwrite(ONE, 0)
    client.shutdown()
    for _ in range(2):
        cluster.cli("disk", "detach", "at-1", "at-2")
    info = cluster.json("disk", "info", "at-1")
    assert (info["owner"], info["used_bytes"]) == (None, len(ONE))
    assert "host9" in cluster.refused("disk", "attach", "at-1", "--host", "host9")


def test_one_bad_name_does_not_stop_the_others(shared_cluster: Cluster) -> None:
    shared_cluster.create("some-1")
    shared_cluster.create("some-2")
    assert "some-9" in shared_cluster.refused("disk", "limit", "some-1", "some-9")
    said = shared_cluster.cli("disk", "rm", "some-1", "some-9", "some-2", status=3).stderr
    assert "some-9" in said and "may have been carried out" in said
    assert shared_cluster.json("disk", "ls", "some-") == []
    assert "carried out" not in shared_cluster.refused("disk", "rm", "some-1", "some-2")


def test_a_change_whose_result_cannot_be_printed_is_no_refusal(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("mute")
    cluster.cli("snapshot", "create", "mute@s")
    for words, status in [("clone mute@s mute-few --count 2 >/dev/full", 3),
                          ("clone mute@s mute-one >&-", 3),
                          ("image warm mute@s >/dev/full", 3),
                          ("disk attach mute >/dev/full", 3),
                          ("key show >/dev/full", 1),
                          ("top --json >/dev/full", 1),
                          ("--version >/dev/full", 1),
                          ("disk ls >/dev/full", 1)]:
        run("sh", "-c", f'"$0" {words}', cluster.program, env=cluster.env, status=status)
    assert len(cluster.json("disk", "ls", "mute-")) == 3


def test_qemu_takes_the_printed_arguments(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("vm-1")
    cluster.create("vm-2")
    cluster.cli("snapshot", "create", "vm-2@s")
    arguments = cluster.cli("disk", "attach", "vm-1", "vm-2@s", "--host", "host0", "--qemu").stdout
    assert "reconnect-delay" in arguments
    run(
        "qemu-system-x86_64",
        "-S",
        "-nodefaults",
        "-display",
        "none",
        "-monitor",
        "stdio",
        *shlex.split(arguments),
        input='qemu-io -d millpond0-device/virtio-backend "write -P 1 0 8k"\nquit\n',
    )
    assert_same(cluster.read("vm-1", 0, len(ONE)), ONE)

    disk = ElementTree.fromstring(cluster.cli("disk", "attach", "vm-1", "--libvirt").stdout)
    assert disk.findall("source[@name='vm-1']/host")[0].get("socket") == cluster.socket("host0")


def test_a_new_device_has_no_write_cache_and_sends_one_request_for_a_write(
    shared_cluster: Cluster,
) -> None:
    cluster = shared_cluster
    cluster.create("uncached")
    arguments = cluster.cli("disk", "attach", "uncached", "--host", "host0", "--qemu").stdout
    ask = 'qemu-io -d millpond0-device/virtio-backend "{}"\n'.format
    qemu = run(
        *["qemu-system-x86_64", "-S", "-nodefaults", "-display", "none", "-monitor", "stdio"],
        *["-trace", "nbd_send_request", *shlex.split(arguments)],
        input=ask("write 0 4k") + ask("write -z 4k 4k") + ask("read 0 4k") + "info block\nq\n",
    )
    assert "writethrough" in qemu.stdout
    sent = re.findall(r"type = \d+ \((.*)\)", qemu.stderr)
    assert sent[sent.index("write") :][:3] == ["write", "write zeroes", "read"]

    disk = ElementTree.fromstring(cluster.cli("disk", "attach", "uncached", "--libvirt").stdout)
    assert disk.findall("driver")[0].get("cache") == "directsync"
    incoming = cluster.cli("disk", "migrate", "uncached", "--to", "host1", "--qemu").stdout
    assert "virtio-blk" in incoming and "write-cache" not in incoming


@pytest.mark.parametrize("version,reconnects", [
    ("9.0.0", False), ("9.1.0", False), ("9.2.0", True), ("10.0.0", True), ("no version", False)])
def test_the_xml_suits_the_machines_libvirt(
    shared_cluster: Cluster, tmp_path: Path, version: str, reconnects: bool
) -> None:
    cluster = shared_cluster
    name = "xml-" + version.replace(" ", "-").replace(".", "-")
    cluster.create(name, MIB)
    virsh = tmp_path / "virsh"
    virsh.write_text(f"#!/bin/sh\necho {version}\n")
    virsh.chmod(0o755)
    env = {**cluster.env, "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    disk = ElementTree.fromstring(
        run(cluster.program, "disk", "attach", name, "--libvirt", env=env).stdout)
    delays = [each.get("delay") for each in disk.findall("source/reconnect")]
    policies = [disk.findall("driver")[0].get(key) for key in ("error_policy", "rerror_policy")]
    assert (delays, policies) == (
        (["31536000"], [None, None]) if reconnects else ([], ["stop", "stop"]))


def test_resize_shows_zeros_and_only_grows(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("grown", 5120)
    old = cluster.open("grown")
    old.pwrite(b"x" * 5120, 0)
    cluster.cli("disk", "resize", "grown", "--size", "1M")
    assert old.pread(5120, 0) == b"x" * 5120
    assert cluster.read("grown") == b"x" * 5120 + bytes(MIB - 5120)
    cluster.refused("disk", "resize", "grown", "--size", "4K")


def test_rename_keeps_data_and_snapshots(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("before")
    cluster.create("taken")
    cluster.write("before", 0, ONE)
    cluster.cli("snapshot", "create", "before@s")
    cluster.refused("disk", "rename", "before", "taken")
    unopened = cluster.attach("before")
    cluster.cli("disk", "rename", "before", "after")
    assert cluster.read("after", 0, len(ONE)) == cluster.read("after@s", 0, len(ONE)) == ONE
    assert "no disk named" in cluster.refused_attach("before")
    with pytest.raises(nbd.Error):
        cluster.open(unopened)


def test_a_name_used_again_shows_nothing_of_the_old_disk(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("again", "1M")
    cluster.write("again", 0, os.urandom(MIB))
    cluster.cli("disk", "rm", "again")
    cluster.create("again", "1M")
    assert_same(cluster.read("again"), bytes(MIB))


def test_snapshots_and_rollback(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("roll", len(ONE))
    client = cluster.open("roll")
    for name, data in [("one", ONE), ("two", TWO)]:
        client.pwrite(data, 0)
        cluster.cli("snapshot", "create", f"roll@{name}")
    client.pwrite(THREE, 0)
    cluster.refused("snapshot", "create", "roll@one")
    cluster.refused("disk", "rollback", "roll@one")
    client.shutdown()
    assert [s["name"] for s in cluster.json("snapshot", "ls", "roll")] == ["one", "two"]

    cluster.cli("disk", "rollback", "roll@one")
    assert (cluster.read("roll"), cluster.read("roll@two", host="host1")) == (ONE, TWO)
    assert "snapshot" in cluster.refused("disk", "rm", "roll")
    cluster.cli("snapshot", "rm", "roll@one", "roll@two")
    assert cluster.read("roll") == ONE
    cluster.cli("disk", "rm", "roll")


def test_clones_are_apart_and_outlive_their_image(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("image", "16K")
    cluster.write("image", 0, ONE + ONE)
    cluster.cli("snapshot", "create", "image@v1")
    assert cluster.json("clone", "image@v1", "desk", "--count", 3) == [
        "desk-0001",
        "desk-0002",
        "desk-0003",
    ]
    assert cluster.json("disk", "info", "desk-0002")["parent"] == "image@v1"
    cluster.refused("clone", "image@v1", "desk", "--count", 3)
    cluster.create("desk-0005")
    cluster.refused("clone", "image@v1", "desk", "--count", 6)
    assert cluster.json("clone", "image@v1", "desk", "--count", 4) == ["desk-0004"]
    cluster.cli("disk", "rm", "desk-0004", "desk-0005")

    cluster.write("desk-0001", 512, TWO)
    cluster.write("desk-0002", 0, THREE, host="host1")
    cluster.write("desk-0003", 0, THREE)
    cluster.cli("disk", "reset", "desk-0003")
    cluster.cli("snapshot", "rm", "image@v1")
    cluster.cli("disk", "rm", "image")
    assert cluster.read("desk-0001") == ONE[:512] + TWO + ONE[512:]
    assert cluster.read("desk-0002") == THREE + ONE
    assert cluster.read("desk-0003") == ONE + ONE


def test_a_removed_image_is_told_from_the_next_of_its_name(shared_cluster: Cluster) -> None:
    cluster = shared_cluster

    def parents(disk: str) -> tuple[str | None, str | None]:
        listed, alone = cluster.json("disk", "ls", disk)[0], cluster.json("disk", "info", disk)
        assert all(listed[key] == alone[key] for key in ("parent", "removed_parent"))
        return listed["parent"], listed["removed_parent"]

    cluster.create("remade", "16K")
    cluster.cli("snapshot", "create", "remade@v2")
    cluster.cli("clone", "remade@v2", "stale")
    cluster.cli("snapshot", "create", "remade@spare")
    assert cluster.cli("snapshot", "rm", "remade@spare").stderr == ""
    assert "remade@v2 had 1 clone" in cluster.cli("snapshot", "rm", "remade@v2").stderr
    assert parents("stale") == ("remade@v2", "remade@v2")

    cluster.cli("snapshot", "create", "remade@v2")
    cluster.cli("clone", "remade@v2", "fresh")
    assert (parents("stale"), parents("fresh")) == ((None, "remade@v2"), ("remade@v2", None))
    assert "remade@v2 (removed)" in cluster.cli("disk", "ls", "stale").stdout
    cluster.cli("disk", "reset", "stale")
    assert parents("stale") == (None, "remade@v2")
    cluster.cli("disk", "reset", "stale", "--to", "remade@v2")
    assert parents("stale") == ("remade@v2", None)


def test_json_says_what_became_of_each_name(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("each", "16K")
    cluster.cli("snapshot", "create", "each@v1")
    cluster.cli("clone", "each@v1", "each-clone")
    for command, name, missing in [
        ("disk reset", "each-clone", "missing"),
        ("disk detach", "each-clone", "missing"),
        ("disk rm", "each-clone", "missing"),
        ("snapshot rm", "each@v1", "each@missing"),
        ("node away --cancel", "node0", "missing"),
    ]:
        said = cluster.cli(*command.split(), missing, name, "--json", status=3).stdout
        failed, done = json.loads(said)
        assert done == {"name": name, "result": "done", "error": None, "warning": None}
        assert (failed["name"], failed["result"]) == (missing, "failed")
        assert missing in failed["error"]


def test_two_thousand_clones(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("big", "1T")
    cluster.write("big", 512 * GIB, ONE)
    cluster.cli("snapshot", "create", "big@s")
    names = cluster.cli("clone", "big@s", "many", "--count", 2000).stdout.split()
    assert [disk["name"] for disk in cluster.json("disk", "ls", "many-")] == names
    assert cluster.read("many-2000", 512 * GIB, len(ONE)) == ONE
    cluster.cli("disk", "rm", *names)


def test_each_snapshot_under_load_is_a_point_in_the_history(shared_cluster: Cluster) -> None:
    cluster, blocks = shared_cluster, 64
    cluster.create("history", blocks * 4 * KIB)
    client = cluster.open("history")
    acknowledged = 0

    def snapshots(prefix: str) -> list[tuple[str, int, int]]:
        taken = []
        for number in range(10):
            before = acknowledged
            cluster.cli("snapshot", "create", name := f"history@{prefix}{number}")
            taken.append((name, before, acknowledged + 1))
        return taken

    with ThreadPoolExecutor() as pool:
        loops = [pool.submit(snapshots, prefix) for prefix in "ab"]
        while not all(loop.done() for loop in loops):
            number = acknowledged + 1
            client.pwrite(number.to_bytes(8, "little") * 512, number % blocks * 4 * KIB)
            acknowledged = number

    for name, least, most in loops[0].result() + loops[1].result():
        data = cluster.read(name, host="host1")
        numbers = [
            int.from_bytes(data[at : at + 8], "little") for at in range(0, len(data), 4 * KIB)
        ]
        last = max(numbers)
        assert least <= last <= most
        assert numbers == [max(0, last - (last - block) % blocks) for block in range(blocks)]


def test_limits_change_one_at_a_time(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("limited")
    cluster.cli("disk", "limit", "limited", "--iops", 500, "--bandwidth", "50M")
    cluster.cli("disk", "limit", "limited", "--iops", 0, "--weight", 4)
    expected = {"weight": 4, "iops": None, "bytes_per_second": 50 * MIB}
    assert cluster.json("disk", "limit", "limited") == expected
    assert cluster.json("disk", "info", "limited")["limits"] == expected


def test_status_has_the_documented_fields(shared_cluster: Cluster) -> None:
    status = shared_cluster.json("status")
    assert status["health"] == "ok"
    assert 0 < status["log"]["capacity_bytes"] <= 3 * 128 * MIB
    assert {"used_bytes", "capacity_bytes", "degraded_bytes"} <= status["pool"].keys()
    assert {"written_bytes", "destaged_bytes", "cleaned_bytes"} <= status["totals"].keys()
    assert {"name", "up", "socket", "disks", "map_bytes"} <= status["hosts"][0].keys()
    assert [(node["name"], node["up"]) for node in shared_cluster.json("node", "ls")] == [
        (f"node{number}", True) for number in range(3)
    ]
    assert "3 of 3 up" in shared_cluster.cli("status").stdout
    assert "host1" in shared_cluster.cli("host", "ls").stdout
