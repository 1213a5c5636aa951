"""Nodes on a slow file system that has no way to refuse to wait."""

import time
from pathlib import Path

import pytest

from cluster import Cluster
from guest import finish, start_guests
from tests.promises.write_cache import WriteCache, can_mount

NODES = ("node0", "node1", "node2")


def loops_in_the_file_system(pid: int) -> set[str]:
    found = set()
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            # In this order, since a new worker bears its maker's name for a moment.
            place, name = (task / "wchan").read_text(), (task / "comm").read_text().strip()
        except OSError:  # The thread has ended.
            continue
        if name.startswith(("log", "pool", "shard", "iou-wrk")) and "fuse" in place:
            found.add(f"{name} in {place}")
    return found


@pytest.mark.skipif(not can_mount(), reason="needs FUSE")
def test_no_loop_waits_for_a_file(cluster: Cluster) -> None:
    """One that did would miss heartbeats, and its node would be called down.

    A worker of io_uring that did would hold up the writes to some other files.
    """
    cluster.kill(*NODES)
    layers = [WriteCache(cluster.dir / name) for name in NODES]
    try:
        cluster.start(*NODES)
        cluster.wait_for_health("ok")
        guests = start_guests(cluster, 16)
        pids = [process["pid"] for process in cluster.processes("node").values()]
        for layer in layers:
            layer.order("slow 200")
        waiting: set[str] = set()
        for _ in range(100):
            time.sleep(0.05)
            waiting.update(*map(loops_in_the_file_system, pids))
        for layer in layers:
            layer.order("slow 0")
        finish(guests)
        assert not waiting
    finally:
        cluster.down()
        for layer in layers:
            layer.remove()
