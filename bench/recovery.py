#!/usr/bin/python3
"""Times `metadata recover` after a power cut that costs every member of etcd, and a node.

    bench/recovery.py --disks 12000 --snapshots 7

The cluster lives under $TMPDIR.
"""

import argparse

from metadata import PATIENCE, Site, populate
from scratch_cluster import scratch_cluster, wait_until


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--disks", type=int, default=12000)
    parser.add_argument("--snapshots", type=int, default=7, help="of each disk")
    options = parser.parse_args()

    with scratch_cluster() as cluster:
        site = Site(cluster)
        site.up(etcd=3, managers=2, log_size="64M", pool_size="2G")
        names = populate(site, options.disks)
        with site.timed(f"{options.snapshots} snapshots of each"):
            for night in range(options.snapshots):
                cluster.cli("snapshot", "create-each", f"night{night}", "--prefix", "desk")

        def listings() -> tuple[object, object]:
            return cluster.json("disk", "ls"), cluster.json("snapshot", "ls", names[-1])

        before = listings()
        site.kill_all()
        for name in (*cluster.processes("etcd"), "node0"):
            cluster.wipe(name)
        with site.timed("start"):
            site.up()
        with site.timed("metadata recover"):
            print(cluster.json("metadata", "recover"))
        with site.timed("from then until health is ok"):
            wait_until(lambda: cluster.status()["health"] == "ok", "health", PATIENCE)
        assert listings() == before


if __name__ == "__main__":
    main()
