"""Members of etcd that are not where, or what, the configuration says."""

from concurrent.futures import ThreadPoolExecutor
from typing import Callable

from cluster import Cluster, wait_until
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


def test_start_without_also_tells_a_member_that_is_still_starting(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(etcd=3, hosts=1, log_size="8M")
    cluster.kill("etcd0", "etcd1", "etcd2")
    cluster.start("etcd0")
    wait_until(lambda: "start-without" in cluster.log("etcd0"), "the first one's wait")
    with ThreadPoolExecutor() as threads:
        command = threads.submit(cluster.cli, "start-without", "etcd2")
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
