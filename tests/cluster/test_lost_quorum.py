"""Going on after etcd has lost its quorum for good."""

from typing import Callable

from cluster import MIB, Cluster
from recovery import recover_with_restarts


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
    cluster.kill("etcd0", "etcd1")
    cluster.kill_all()
    cluster.wipe("etcd1")


def test_every_commit_is_recovered_though_the_last_member_lacks_a_quorum(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(etcd=3)
    cluster.create("kept")
    cluster.write("kept", 0, b"k" * MIB)
    leave_only_etcd0_with_data(cluster)

    assert "metadata recover" in cluster.refused("dev", "up", cluster.dir)
    recover_with_restarts(cluster, "etcd0")
    assert [disk["name"] for disk in cluster.json("disk", "ls")] == ["elected", "kept", "last"]
    cluster.wait_for_health("ok")
    assert cluster.read("kept", 0, MIB) == b"k" * MIB
    kept = ("before-recovery-*/member", "kept-*")  # the second, if it was too late to found
    assert any(list(cluster.dir.glob(f"etcd0/{each}/snap/db")) for each in kept)
