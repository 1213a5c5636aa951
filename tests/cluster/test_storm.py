"""`millpond bench storm` on real clusters."""

from __future__ import annotations

import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable

import nbd
import pytest

from cluster import MIB, MILLPOND, PATIENCE, Cluster, run, wait_until

MakeCluster = Callable[..., Cluster]


def start_storm(cluster: Cluster, *flags: object) -> subprocess.Popen[str]:
    return subprocess.Popen(
        [MILLPOND, "bench", "storm", "--json", *map(str, flags)],
        env=cluster.env,
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )


def await_boot(storm: subprocess.Popen[str]) -> None:
    assert storm.stderr is not None
    said = ""
    while "booting" not in said:
        line = storm.stderr.readline()
        assert line, f"the storm never started:\n{said}"
        said += line


def report_of(storm: subprocess.Popen[str], status: int = 0) -> Any:
    output, progress = storm.communicate(timeout=PATIENCE)
    assert output, progress
    report = json.loads(output)
    assert storm.returncode == status, (report["tally"]["wrong_reads"], report["tally"]["failures"])
    return report


def test_real_boots_are_replayed_and_their_traffic_is_counted(cluster: Cluster) -> None:
    flags = ["--workload", "recorded", "--desktops", 2, "--images", 1, "--seconds", 0.1]
    report = report_of(start_storm(cluster, *flags, "--closed-loop", "--settle"))
    tally = report["tally"]
    assert report["right"] and tally["wait_to_desktop"]["count"] == 2
    assert tally["latencies"]["others"]["count"] > 0 and report["settle_seconds"] > 0
    assert tally["image_read_bytes"] >= report["needed_image_bytes"] > 100 * MIB
    # Their host was cold, and the data compresses by less than half.
    assert report["fetched_per_needed"] > 0.5
    assert report["roles"]["node"]["device_written_bytes"] > 0


def test_an_old_morning_follows_a_month_and_a_restart(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(pool_size="1G")
    flags = ["--workload", "recorded", "--desktops", 1, "--seconds", 0.1, "--closed-loop", "--keep"]
    old = ["--old", "--aged", "1M", "--fill", 30, "--rewrites", 1]
    output, progress = start_storm(cluster, *flags, *old).communicate(timeout=5 * PATIENCE)
    assert output, progress
    report = json.loads(output)
    assert report["right"] and report["warm_hosts"] == 0 and report["pool_percent"] >= 25
    # Room that is kept back for a rebuild is not there to be filled.
    pool = cluster.json("status")["pool"]
    assert 100 * int(pool["used_bytes"]) / int(pool["capacity_bytes"]) < report["pool_percent"] + 5
    disks = {disk["name"].split("-")[3]: disk["name"] for disk in cluster.json("disk", "ls")[::-1]}
    assert len(cluster.json("snapshot", "ls", disks["desk0"])) == 7


def test_a_storm_on_aged_disks_verifies_reports_and_cleans_up(cluster: Cluster) -> None:
    report = report_of(start_storm(cluster, "--desktops", 8, "--seconds", 2, "--aged", "1M"))
    assert report["right"] and report["warm_hosts"] == 0
    assert report["tally"]["snapshots"]["count"] == 8 and report["clones"] == 26
    assert report["write_amplification"] > 2
    assert set(report["roles"]) == {"client", "etcd", "host", "manager", "node"}
    assert cluster.json("disk", "ls") == []


def test_a_wrong_byte_fails_the_storm(cluster: Cluster, tmp_path: Path) -> None:
    """Another client zeroes the disk under the desktop, through a server that allows that."""
    image, socket = tmp_path / "image", tmp_path / "socket"
    run("truncate", "--size=64M", image)
    uri = f"nbd+unix:///?socket={socket}"
    serve = ["qemu-nbd", "--format=raw", "--shared=0", "--persistent", f"--socket={socket}"]
    with subprocess.Popen([*serve, image]) as server:
        try:
            wait_until(lambda: run("nbdinfo", uri, status=None).returncode == 0, "qemu-nbd")
            intruder = nbd.NBD()
            intruder.connect_uri(uri)
            storm = start_storm(cluster, "--seconds", 3, "--overwrite", uri)
            await_boot(storm)
            intruder.zero(64 * MIB, 0)
            report = report_of(storm, status=1)
        finally:
            server.kill()
    assert not report["right"]
    assert "the sector at byte" in report["tally"]["wrong_reads"]["first"][0]


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_desktops_follow_their_disks_when_a_host_and_a_node_fail(
    make_cluster: MakeCluster, fault: str
) -> None:
    cluster = make_cluster(hosts=3)
    storm = start_storm(cluster, "--desktops", 32, "--seconds", 4, "--snapshots", 0, "--clones", 0)
    await_boot(storm)
    getattr(cluster, fault)("host0", "node0")
    report = report_of(storm)
    cluster.kill(*(name for name in ("host0", "node0") if cluster.processes()[name]["pid"]))
    assert report["tally"]["reconnections"] >= 16
    everyone, undisturbed = report["tally"]["latencies"], report["undisturbed"]
    assert undisturbed["writes"]["count"] < everyone["writes"]["count"]


def test_a_tenants_lost_desktops_go_to_hosts_within_reach(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(hosts=4)
    cluster.cli("tenant", "create", "acme")
    flags = ["--desktops", 16, "--seconds", 4, "--snapshots", 0, "--clones", 0, "--keep"]
    storm = start_storm(cluster, *flags, "--tenant", "acme", "--host", "host0", "--host", "host1")
    await_boot(storm)
    cluster.kill("host0")
    assert report_of(storm)["tally"]["reconnections"] >= 16
    assert cluster.json("disk", "ls") == []
    assert sum("desk" in each["name"] for each in cluster.json("disk", "ls", "acme:")) == 16


def test_a_desktop_gets_back_in_where_its_attachment_has_ended(cluster: Cluster) -> None:
    flags = ["--desktops", 1, "--seconds", 3, "--snapshots", 0, "--clones", 0, "--host", "host0"]
    storm = start_storm(cluster, *flags)
    await_boot(storm)
    storm.send_signal(signal.SIGSTOP)
    try:
        (disk,) = (each["name"] for each in cluster.json("disk", "ls") if "desk" in each["name"])
        cluster.cli("disk", "attach", disk, "--force", "--host", "host1")
        cluster.read(disk, 0, 512, host="host1")
        cluster.kill("host1")
        wait_until(lambda: cluster.owner(disk) == "host0", "the disk's return")
        left = cluster.json("disk", "info", disk)["clients"]
        assert {(each["host"], each["role"]) for each in left} == {("host1", "idle")}
    finally:
        storm.send_signal(signal.SIGCONT)
    assert report_of(storm)["tally"]["reconnections"] > 0


def test_shards_share_images_and_merge(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(hosts=4)
    flags = ["--desktops", 9, "--seconds", 1, "--start-at", int(time.time()) + 15]
    shards = [start_storm(cluster, *flags, "--shard", f"{i}/2") for i in range(2)]
    reports = [report_of(shard) for shard in shards]
    files = [tmp_path / f"shard{i}.json" for i in range(2)]
    for file, report in zip(files, reports):
        file.write_text(json.dumps(report))
    merged = cluster.json("bench", "merge", *files)
    assert (merged["desktops"], merged["images"], merged["hosts"]) == (9, 2, 2)
    assert merged["tally"]["read_bytes"] == sum(r["tally"]["read_bytes"] for r in reports)
    assert (merged["roles"]["client"]["processes"], merged["roles"]["node"]["processes"]) == (2, 3)
    assert cluster.json("disk", "ls") == []


def test_a_storm_removes_snapshots_that_land_as_it_cleans_up(cluster: Cluster) -> None:
    storm = start_storm(cluster, "--desktops", 20, "--seconds", 60, "--snapshots", 0)
    await_boot(storm)
    names = [disk["name"] for disk in cluster.json("disk", "ls") if disk["owner"]]

    def snapshot_late(place: int) -> None:
        time.sleep(place * 0.01)
        cluster.cli("snapshot", "create", f"{names[place]}@late", status=None)

    with ThreadPoolExecutor(len(names)) as threads:
        storm.send_signal(signal.SIGINT)
        list(threads.map(snapshot_late, range(len(names))))
    assert "interrupted" in storm.communicate(timeout=PATIENCE)[1]
    assert cluster.json("disk", "ls") == []


def test_an_interrupted_storm_removes_its_disks(cluster: Cluster) -> None:
    storm = start_storm(cluster, "--desktops", 4, "--seconds", 20)
    await_boot(storm)
    storm.send_signal(signal.SIGINT)
    assert "interrupted" in storm.communicate(timeout=PATIENCE)[1]
    assert storm.returncode == 1
    assert cluster.json("disk", "ls") == []
