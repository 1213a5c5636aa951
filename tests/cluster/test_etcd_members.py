"""Members of etcd that are not where, or what, the configuration says."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

import pytest

from cluster import Cluster, run, wait_until
from ports import free_ports


def test_members_find_data_that_is_mounted_late(make_cluster: Callable[..., Cluster]) -> None:
    cluster, late = make_cluster(etcd=3), ("etcd1", "etcd2")
    cluster.create("kept")
    cluster.kill("etcd0", *late)
    for name in late:
        (cluster.dir / name / "member").rename(cluster.dir / f"{name}.unmounted")
    cluster.start("etcd0", *late)
    wait_until(lambda: all("it has no data" in cluster.log(name) for name in late), "their waits")
    for name in late:
        (cluster.dir / f"{name}.unmounted").rename(cluster.dir / name / "member")
    wait_until(lambda: "kept" in cluster.cli("disk", "ls", status=None).stdout, "the metadata")


def test_a_member_waits_for_the_mount_that_it_last_ran_on(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(etcd=3, hosts=1, log_size="8M")
    cluster.kill("etcd2")
    cluster.wipe("etcd2")
    note = cluster.dir / "certs/member-etcd2.mounts"
    note.write_text(f"{cluster.dir.resolve()}/etcd2\n")
    with ThreadPoolExecutor() as threads:
        start = threads.submit(cluster.start, "etcd2")
        wait_until(lambda: start.done() or "is not mounted" in cluster.log("etcd2"), "its wait")
        assert not (cluster.dir / "etcd2/member").exists()
        note.unlink()
        start.result()


def test_nothing_is_restored_beneath_a_missing_mount(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(hosts=1, log_size="8M")
    cluster.cli("metadata", "backup", tmp_path / "backup")
    cluster.kill_all()
    cluster.wipe("etcd0")
    (cluster.dir / "certs/member-etcd0.mounts").write_text(f"{cluster.dir.resolve()}/etcd0\n")
    assert "is not mounted" in cluster.refused("metadata", "restore", tmp_path / "backup")
    assert not (cluster.dir / "etcd0/member").exists()
    refusal = cluster.refused("metadata", "backup", tmp_path / "next", "--from-stopped", "etcd0")
    assert "is not mounted" in refusal


def test_start_without_also_tells_a_member_that_is_still_starting(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(etcd=3, hosts=1, log_size="8M")
    cluster.kill("etcd0", "etcd1", "etcd2")
    cluster.start("etcd0")
    wait_until(lambda: "start-without" in cluster.log("etcd0"), "the first one's wait")
    with ThreadPoolExecutor() as threads:
        command = threads.submit(cluster.cli, "metadata", "start-without", "etcd2")
        wait_until(lambda: "no longer waits" in cluster.log("etcd0"), "the first one's start")
        cluster.start("etcd1")
        command.result()
    wait_until(lambda: "no longer waits" in cluster.log("etcd1"), "the second one's start", 20)


def test_a_member_stops_once_its_folder_is_covered(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(hosts=1, log_size="8M")
    (cluster.dir / "etcd0").rename(cluster.dir / "beneath")
    (cluster.dir / "etcd0").mkdir()
    wait_until(lambda: not cluster.processes()["etcd0"]["pid"], "its end", 20)
    assert "a mount has covered" in cluster.log("etcd0")


def test_health_counts_a_voter_that_has_left_the_configuration(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(etcd=3)
    cluster.wait_for_health("ok")
    address = f"127.0.0.1:{free_ports(1)}"
    cluster.etcdctl("member", "add", "former", f"--peer-urls=https://{address}")
    wait_until(lambda: f"{address} is down, so no further" in str(cluster.status()), "the problem")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a network")
@pytest.mark.parametrize("command", ["backup --from-stopped", "restore --name"])
def test_a_folder_is_not_taken_for_that_of_another_machines_member(
    cluster: Cluster, tmp_path: Path, command: str
) -> None:
    if "restore" in command:
        cluster.cli("metadata", "backup", tmp_path / "db")
    cluster.down()
    here = cluster.settings()["etcd"]["etcd0"]["peer_address"]
    cluster.config.write_text(cluster.config.read_text().replace(here, "192.0.2.1:7405"))
    # With no network, nothing is sent to that address.
    alone = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    said = run(*alone, cluster.program, "metadata", *command.split(), "etcd0", tmp_path / "db",
               env=cluster.env, status=1).stderr
    assert "run this on the machine of etcd0" in said
    # As in a rescue system, which lacks the machine's address.
    named = cluster.config.read_text().replace("[cluster]", '[cluster]\nmachine = "etcd0"')
    cluster.config.write_text(named)
    run(*alone, cluster.program, "metadata", *command.split(), "etcd0", tmp_path / "db",
        env=cluster.env)
