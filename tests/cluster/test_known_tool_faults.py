"""Open bugs of the operator's tools. Each test ends with what should hold."""

import os
from collections.abc import Callable

import pytest

from cluster import KIB, MIB, Cluster, wait_until
from s3 import Bucket
from s3_relay import relay_to
from test_bucket import site_with
from test_restore import OpenBug, require


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 77")
def test_a_disk_that_was_removed_beside_a_full_bucket_is_not_restored(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    with relay_to(bucket.server) as relay:
        site = site_with(make_cluster, bucket, endpoint=f"http://{relay.address}")
        site.create("d", MIB)
        site.cli("backup", "create", "d")
        relay.denials["PUT"] = "QuotaExceeded"
        site.cli("disk", "rm", "d")
        (point,) = site.json("backup", "ls")
        require(point["disk_removed"], "a reader of the bucket takes it for present")


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 81")
def test_a_disk_that_is_down_can_be_taken_from_its_client_and_removed(cluster: Cluster) -> None:
    cluster.create("d", MIB)
    cluster.open("d").pwrite(os.urandom(4 * KIB), 0)
    nodes = list(cluster.processes("node"))
    cluster.kill("host0", *nodes)
    for node in nodes:
        cluster.wipe(node)
        cluster.cli("node", "replace", node)
    cluster.start(*nodes, "host0")
    wait_until(lambda: cluster.json("disk", "info", "d")["loss"], "the loss being noticed")
    result = cluster.cli("disk", "detach", "d", "--force", status=None)
    require(result.returncode == 0, result.stderr)
    cluster.cli("disk", "rm", "d")
