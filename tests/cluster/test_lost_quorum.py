"""Going on after etcd has lost its quorum for good."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

import pytest

from cluster import MIB, Cluster, wait_until


def leave_only_etcd0_with_data(cluster: Cluster) -> None:
    # As a member leaves it that stops while it rejoins: two voters, and a learner with no data.
    listed = [line.split(", ") for line in cluster.etcdctl("member", "list").splitlines()]
    third = next(member for member in listed if member[2] == "etcd2")
    cluster.kill("etcd2")
    cluster.wipe("etcd2")
    cluster.create("elected")
    cluster.etcdctl("member", "remove", third[0])
    cluster.etcdctl("member", "add", "etcd2", "--learner", f"--peer-urls={third[3]}")
    cluster.create("last")
    # etcd notes that an entry is committed only when it syncs the next.
    cluster.etcdctl("put", "unnoted", "confirmed")
    cluster.kill("etcd0", "etcd1")
    cluster.kill_all()
    cluster.wipe("etcd1")


def test_the_last_member_with_data_gives_a_backup_of_every_commit(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(etcd=3)
    cluster.create("kept")
    cluster.write("kept", 0, b"k" * MIB)
    words = ("metadata", "backup", tmp_path / "backup", "--from-stopped")
    assert "is running" in cluster.cli(*words, "etcd0", status=1).stderr
    leave_only_etcd0_with_data(cluster)

    assert "has no data" in cluster.cli(*words, "etcd1", status=1).stderr
    cluster.cli(*words, "etcd0")
    for name in cluster.processes("etcd"):
        cluster.cli("metadata", "restore", tmp_path / "backup", "--name", name)
    cluster.start(*cluster.processes())
    wait_until(lambda: "back in time" in cluster.cli("status", status=None).stdout, "the warning")
    assert [disk["name"] for disk in cluster.json("disk", "ls")] == ["elected", "kept", "last"]
    cluster.cli("resume-deletion")
    cluster.wait_for_health("ok")
    assert "confirmed" in cluster.etcdctl("get", "unnoted")
    assert cluster.read("kept", 0, MIB) == b"k" * MIB


class GaveUp(Exception):
    """The one failure that the test of an open bug may have."""


@pytest.mark.xfail(strict=True, raises=GaveUp, reason="the last disk could be an old copy")
def test_etcd_recovers_unaided_from_the_last_member_with_data(
    make_cluster: Callable[..., Cluster]
) -> None:
    def sends_for_the_operator() -> bool:
        return all("metadata recover" in cluster.log(name) for name in ("etcd1", "etcd2"))

    cluster = make_cluster(etcd=3, hosts=1)
    leave_only_etcd0_with_data(cluster)
    cluster.start("etcd0", "etcd1")
    with ThreadPoolExecutor() as threads:
        last = threads.submit(cluster.start, "etcd2")
        try:
            # A member also says that while it waits for a quorum that is on its way.
            wait_until(last.done, "a quorum", timeout=8)
        except AssertionError:
            wait_until(sends_for_the_operator, "the members' advice")
            raise GaveUp from None
        finally:
            cluster.kill_all()
    cluster.up()
    assert [disk["name"] for disk in cluster.json("disk", "ls")] == ["elected", "last"]
