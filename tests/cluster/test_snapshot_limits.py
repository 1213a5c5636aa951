"""A tenant's limits hold the readers of its snapshots too."""

import time

import nbd
import pytest

from cluster import KIB, Cluster


def test_all_readers_of_a_disks_snapshots_share_one_limit(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.cli("tenant", "create", "readers", "--disk-iops", 10)
    cluster.create("readers:d", "1M")
    names = []
    for snapshot in ("readers:d@a", "readers:d@b"):
        cluster.cli("snapshot", "create", snapshot)
        names.append(cluster.attach(snapshot))
    cluster.cli("disk", "rename", "readers:d", "readers:e")
    readers = [cluster.open(name) for name in names]

    began = time.monotonic()
    for _ in range(7):
        for reader in readers:
            reader.pread(512, 0)
    assert time.monotonic() - began > 1
    for reader in readers:
        reader.shutdown()
    with pytest.raises(nbd.Error):
        cluster.open(names[0].removeprefix("readers:"))


def test_a_new_connection_waits_for_what_the_last_one_read(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.cli("tenant", "create", "returners", "--disk-bandwidth", "1M")
    cluster.create("returners:d", "1M")
    cluster.cli("snapshot", "create", "returners:d@a")
    name = cluster.attach("returners:d@a")

    began = time.monotonic()
    for _ in range(5):
        reader = cluster.open(name)
        reader.pread(512 * KIB, 0)
        reader.shutdown()
    assert time.monotonic() - began > 1.8
