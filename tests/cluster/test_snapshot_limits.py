"""A tenant's limits hold the readers of its snapshots too."""

import time

import nbd
import pytest

from cluster import Cluster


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
