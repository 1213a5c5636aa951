"""Open bugs of etcd and the metadata's backups. Each test ends with what should hold."""

import os
import ssl
import time
from typing import Callable

import nbd
import pytest

from cluster import MIB, MILLPOND, Cluster, assert_same, wait_until
from test_restore import OpenBug, require
from test_upgrade import old, sizes  # noqa: F401

pytestmark = pytest.mark.xfail(strict=True, raises=OpenBug, reason="a known issue")


def test_a_backup_restores_what_the_cleaner_has_freed_since(cluster: Cluster) -> None:
    cluster.create("d", "1M")
    cluster.write("d", 0, data := os.urandom(MIB))
    cluster.cli("disk", "detach", "d")
    cluster.cli("metadata", "backup", cluster.dir / "db")
    cluster.cli("disk", "rm", "d")
    wait_until(lambda: cluster.status()["pool"]["used_bytes"] == 0, "the cleaner")
    cluster.down()
    cluster.cli("metadata", "restore", cluster.dir / "db")
    cluster.up()
    try:
        assert_same(cluster.read("d"), data)
    except nbd.Error as error:
        raise OpenBug(error) from None


def test_an_older_releases_certificates_hold_on_a_clock_that_is_behind(
    old: Cluster  # noqa: F811
) -> None:
    old.kill_all()
    old.program = MILLPOND
    old.up()
    trusted = ssl.create_default_context(cafile=old.dir / "certs/ca.crt")
    since = ssl.cert_time_to_seconds(trusted.get_ca_certs()[0]["notBefore"])
    require(since < time.time() - 365 * 86400, "a manager that is a year behind cannot reach etcd")


def test_status_says_when_the_logs_have_let_go_of_a_backups_writes(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(hosts=1, log_size="16M")
    cluster.create("d", "1M")
    cluster.write("d", 0, os.urandom(8192))
    cluster.cli("metadata", "backup", cluster.dir / "db")
    cluster.cli("disk", "detach", "d")
    require(cluster.status()["metadata_backup"]["outdated"], "the backup is called whole")
