#!/usr/bin/python3
"""Times commits at 2,000 a second, which wait for the nodes' copy of the metadata.

    MILLPOND=PROGRAM bench/metadata_copy.py build/bench/metadata_commits/metadata_commits

With --disks it first makes so many disks with seven snapshots each. It then also times a
command that needs a node which has been wiped. The cluster lives under $TMPDIR.
"""

import argparse
import subprocess

from metadata import Site, populate
from scratch_cluster import scratch_cluster, wait_until

SNAPSHOTS = 7


def time_refill(site: Site) -> None:
    cluster = site.cluster
    for node in ("node0", "node1"):
        cluster.kill(node)
    cluster.wipe("node0")
    resize = ("disk", "resize", "golden0", "--size", "50G")
    with site.timed("a change, after a wiped node starts"):
        cluster.start("node0")
        wait_until(lambda: cluster.cli(*resize, status=None).returncode == 0, "the copy", 600)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("committer")
    parser.add_argument("--disks", type=int, default=0)
    options = parser.parse_args()
    with scratch_cluster() as cluster:
        site = Site(cluster)
        site.up(hosts=2, managers=3, etcd=3, log_size="32M", pool_size="4G")
        if options.disks:
            populate(site, options.disks)
            with site.timed(f"{SNAPSHOTS} snapshots of each"):
                for number in range(SNAPSHOTS):
                    site.cli("snapshot", "create-each", f"s{number}", "--prefix=desk")
        with site.timed("2000 commits a second"):
            subprocess.run([options.committer, cluster.config, "2000", "10"], check=True)
        if options.disks:
            time_refill(site)


if __name__ == "__main__":
    main()
