"""Open bugs: metadata that is served though it should not be."""

import os
import re
import time
from pathlib import Path
from typing import Callable

import pytest

from cluster import Cluster, wait_until
from test_damaged_metadata import database, make_with_a_disk, stop_everything
from test_restore import OpenBug, require


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="a restore waits for its start for ever")
def test_a_restore_that_was_never_started_lapses(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(etcd=3, hosts=1)
    cluster.cli("metadata", "backup", tmp_path / "backup")
    cluster.kill("etcd2")
    cluster.cli("metadata", "restore", tmp_path / "backup", "--name", "etcd2")
    last_month = time.time() - 30 * 86400
    for path in (cluster.dir / "etcd2").rglob("*"):
        os.utime(path, (last_month, last_month))
    cluster.create("later")
    cluster.kill_all()
    for member in ("etcd0", "etcd1"):
        cluster.wipe(member)
    cluster.cli("dev", "up", cluster.dir, status=None)
    require(cluster.cli("disk", "ls", status=None).returncode != 0, "the old backup is served")


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="no checksum covers a revision")
def test_a_damaged_revision_in_a_lone_member_is_noticed(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_with_a_disk(make_cluster, 1)
    stop_everything(cluster)
    # The key is followed by the revisions of its creation and of its last change.
    stored = re.compile(rb"(millpond/name/keptdisk\x10[\x80-\xff]*.\x18)(.)", re.DOTALL)
    damaged, count = stored.subn(lambda found: found[1] + bytes([found[2][0] ^ 1]),
                                 database(cluster).read_bytes())
    assert count
    database(cluster).write_bytes(damaged)
    cluster.cli("dev", "up", cluster.dir, status=None)
    wait_until(lambda: cluster.cli("status", status=None).returncode == 0, "a manager")
    require("damaged" in str(cluster.status()["problems"]), "it is served")
