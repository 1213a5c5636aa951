"""Drives that hang or cannot be used, which must cost a node only their own copies."""

import contextlib
import os
import signal
from pathlib import Path
from typing import Callable

import pytest

from cluster import Cluster, run, wait_until
from test_drives import file_on_fuse, is_up, name_drive, problems

# A loop has at most this many threads for computing.
MANY = 8


def test_many_hung_drives_stop_no_reload(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(log_size="8M", pool_size="64M")
    pid, plain = cluster.processes()["node0"]["pid"], cluster.config.read_text()

    def reload(*names: str) -> None:
        taken = cluster.log("node0").count("taking the drives")
        tables = (f'\n[node.node0.drive.{name}]\npath = "{tmp_path / name}"\n' for name in names)
        cluster.config.write_text(plain + "".join(tables))
        os.kill(pid, signal.SIGHUP)
        wait_until(lambda: cluster.log("node0").count("taking the drives") > taken, "the reload")

    def count_stalled() -> int:
        return sum("hung" in node["name"] and node["ailment"] == "stalled"
                   for node in cluster.status()["nodes"])

    names = [f"hung{i}" for i in range(MANY)]
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(file_on_fuse(tmp_path / name)) for name in names]
        reload(*names)
        for name in names:
            cluster.wait_for_member(f"node0.{name}", up=True)
        for server in servers:
            server.send_signal(signal.SIGSTOP)
        wait_until(lambda: count_stalled() == MANY, "status naming them")
        reload(*names)
        reload(*names, "sound")
        wait_until(lambda: is_up(cluster, "node0.sound"), "the sound drive")
        assert cluster.processes()["node0"]["pid"] == pid


def test_a_device_with_large_sectors_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    backing = tmp_path / "backing"
    run("truncate", "--size=256M", backing)
    made = run("losetup", "--find", "--show", "--sector-size=16384", backing, status=None)
    if made.returncode != 0:
        pytest.skip("such a loop device needs root, and Linux 6.15")
    try:
        name_drive(cluster, "node0", "large", made.stdout.strip())
        wait_until(lambda: "has sectors of 16384 bytes" in problems(cluster), "the refusal")
    finally:
        cluster.down()
        run("losetup", "--detach", made.stdout.strip())
