"""A running node follows its list of drives, and what their paths turn out to be."""

import signal
import subprocess
from pathlib import Path
from typing import Callable

from cluster import MILLPOND, Cluster, wait_until
from test_drives import name_drive

SMALL = {"log_size": "8M", "pool_size": "64M"}


def test_a_drive_starts_once_its_directory_has_appeared(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(**SMALL)
    (tmp_path / "mount").symlink_to("late")
    name_drive(cluster, "node0", "1", tmp_path / "mount" / "data")
    wait_until(lambda: "drive node0.1 has stopped" in cluster.log("node0"), "its first try")
    (tmp_path / "ready" / "data").mkdir(parents=True)
    (tmp_path / "ready").rename(tmp_path / "late")
    cluster.wait_for_member("node0.1", up=True)


def test_a_reload_reads_where_a_link_leads_now(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(**SMALL)
    link, newer = (cluster.config.with_name(name) for name in ("link.toml", "newer.toml"))
    link.symlink_to(cluster.config)
    newer.write_text(cluster.config.read_text() + '\n[node.node0.drive.1]\npath = "added/"\n')
    cluster.kill("node0")
    cluster.wait_for_member("node0", up=False)
    with subprocess.Popen([MILLPOND, "node", "--name", "node0", "--config", link]) as node:
        try:
            cluster.wait_for_member("node0", up=True)
            link.unlink()
            link.symlink_to(newer)
            node.send_signal(signal.SIGHUP)
            cluster.wait_for_member("node0.1", up=True)
        finally:
            node.kill()
