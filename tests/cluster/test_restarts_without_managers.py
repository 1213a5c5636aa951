"""Attached disks are promised to go on while every manager is down."""

import time

import pytest
from cluster import Cluster


@pytest.mark.xfail(
    strict=True,
    raises=TimeoutError,
    reason="known issue 14: a node that has restarted takes no writes until a new epoch",
)
def test_a_disk_goes_on_while_nodes_restart_in_turn(cluster: Cluster) -> None:
    cluster.create("d")
    handle = cluster.open("d")
    handle.pwrite(b"a" * 4096, 0)
    cluster.kill(*cluster.processes("manager"))
    for node in ("node0", "node1"):
        cluster.kill(node)
        cluster.start(node)

    cookie = handle.aio_pwrite(b"b" * 4096, 0)
    deadline = time.monotonic() + 8
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            raise TimeoutError("the write is not answered")
        handle.poll(100)
