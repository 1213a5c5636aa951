"""Metadata that looks sound to etcd, and must not be served."""

import base64
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

import pytest

from cluster import MIB, Cluster, assert_same, wait_until
from test_damaged_metadata import DATA, connect, database, make_with_a_disk, stop_everything


@pytest.mark.parametrize("history", ["a month passed", "the others ran on", "the others started",
                                     "the others started and were reinstalled"])
def test_a_restore_that_was_never_started_lapses(
    make_cluster: Callable[..., Cluster], tmp_path: Path, history: str
) -> None:
    cluster = make_cluster(etcd=3, hosts=1, log_size="8M")
    cluster.cli("metadata", "backup", tmp_path / "backup")
    cluster.create("later")
    cluster.cli("metadata", "backup", tmp_path / "newest")
    cluster.kill("etcd2") if history == "the others ran on" else cluster.kill_all()
    if history == "the others ran on":
        cluster.create("elected")
    cluster.cli("metadata", "restore", tmp_path / "backup", "--name", "etcd2")
    if history == "a month passed":
        last_month = time.time() - 30 * 86400
        for path in (cluster.dir / "etcd2").rglob("*"):
            os.utime(path, (last_month, last_month))
        for mark in cluster.dir.glob("certs/*.founded"):  # As on machines that were reinstalled.
            mark.unlink()
    elif history.startswith("the others started"):
        mark = cluster.dir / "certs/member-etcd0.founded"
        voted = mark.read_text()
        cluster.start("etcd0", "etcd1")

        def has_voted() -> bool:
            cluster.cli("metadata", "start-without", "etcd2", status=None)
            return mark.read_text() not in ("", voted)

        wait_until(has_voted, "a quorum")
    cluster.kill_all()
    for member in ("etcd0", "etcd1"):
        cluster.wipe(member)
        if history.endswith("reinstalled"):
            (cluster.dir / f"certs/member-{member}.founded").unlink()
            (cluster.dir / f"certs/member-{member}.key").touch()

    cluster.start("etcd0", "etcd1")
    with ThreadPoolExecutor() as threads:
        last = threads.submit(cluster.cli, "dev", "start", cluster.dir, "etcd2", status=None)
        wait_until(lambda: last.done() or "has lapsed" in cluster.log("etcd2"), "a verdict")
        cluster.kill("etcd2")
    assert "takes the backup" not in cluster.log("etcd0") + cluster.log("etcd1")

    cluster.cli("metadata", "restore", tmp_path / "newest", "--name", "etcd2")
    for mark in cluster.dir.glob("certs/*.founded"):  # As when a saved /etc is copied back.
        mark.touch()
    cluster.up()
    assert [disk["name"] for disk in cluster.json("disk", "ls")] == ["later"]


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
    cluster.start("etcd0", "manager0")
    wait_until(lambda: "damaged" in str(cluster.status()["problems"]), "status naming it", 30)

    # The manual's remedy.
    call, key = connect(cluster, "etcd0"), base64.b64encode(b"millpond/name/keptdisk").decode()
    call("kv/put", key=key, value=call("kv/range", key=key)["kvs"][0]["value"])
    cluster.up()
    assert_same(cluster.read("keptdisk", 0, MIB), DATA)
