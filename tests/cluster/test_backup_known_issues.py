"""Known issues of backups. Each test fails only at its last line, until that is mended."""

from collections.abc import Iterator

import pytest
from cluster import Cluster
from conftest import SMALL
from s3 import Server

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory, s3_server: Server) -> Iterator[Cluster]:
    made = Cluster(tmp_path_factory.mktemp("issues") / "pond")
    try:
        made.up(**SMALL)
        made.kill("manager0")
        s3_server.new_bucket().configure(made.config)
        made.start("manager0")
        made.wait_for_health()
        yield made
    finally:
        made.destroy()


def test_a_backup_leaves_snapshots_in_their_order(site: Cluster) -> None:
    site.create("listed", "1M")
    for name in ("old", "new"):
        site.cli("snapshot", "create", f"listed@{name}")
    site.cli("backup", "create", "listed@old")
    assert [each["name"] for each in site.json("snapshot", "ls", "listed")] == ["old", "new"]


def test_a_renamed_disk_is_restored_though_its_name_was_used_again(site: Cluster) -> None:
    site.cli("tenant", "create", "acme")
    for later_name in ("acme:first", "acme:second"):
        site.create("acme:db", "1M")
        site.cli("snapshot", "create", f"acme:db@{later_name[5:]}")
        site.cli("backup", "create", f"acme:db@{later_name[5:]}")
        site.cli("disk", "rename", "acme:db", later_name)
    site.cli("--tenant", "acme", "backup", "restore", "--all")
    assert len(site.json("--tenant", "acme", "disk", "ls")) == 2 + 2
