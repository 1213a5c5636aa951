"""Backups from a cluster whose master key is replaced, or whose metadata goes back in time."""

import os
from collections.abc import Callable
from pathlib import Path

import pytest
import recovery
from cluster import MIB, Cluster, assert_same, wait_until
from s3 import Bucket


@pytest.fixture
def site(make_cluster: Callable[..., Cluster], bucket: Bucket) -> Cluster:
    cluster = make_cluster(hosts=1)
    cluster.kill("manager0")
    bucket.configure(cluster.config)
    cluster.start("manager0")
    cluster.wait_for_health("ok")
    return cluster


def fill(site: Cluster, disk: str) -> bytes:
    site.write(disk, 0, data := os.urandom(MIB))
    site.cli("disk", "detach", disk)
    return data


def test_the_new_key_encrypts_later_points_and_opens_earlier_ones(
    site: Cluster, bucket: Bucket, tmp_path: Path
) -> None:
    site.create("d", MIB)
    data = fill(site, "d")
    earlier = site.cli("backup", "create", "d").stdout.strip()
    (new := tmp_path / "recovery.key").write_text(os.urandom(32).hex() + "\n")
    site.cli("key", "replace", new)
    wait_until(lambda: site.cli("key", "show", status=None).stdout == new.read_text(), "the key")
    site.cli("backup", "create", "d")
    assert sorted(name[-1] for name in bucket.objects("points/")) == ["0", "1"]
    site.cli("backup", "restore", earlier, "copy", "--recovery-key", new)
    assert_same(site.read("copy"), data)


def test_a_layer_that_gets_other_contents_is_not_taken_for_the_removed_image(
    site: Cluster, tmp_path: Path
) -> None:
    def back_up_a_clone(name: str) -> bytes:
        data = fill(site, "golden")
        site.cli("snapshot", "create", "golden@v1")
        site.cli("clone", "golden@v1", name)
        site.cli("snapshot", "rm", "golden@v1")
        site.cli("backup", "create", name)
        return data

    site.create("golden", MIB)
    file = recovery.back_up(site, tmp_path / "metadata")
    contents = {"first": back_up_a_clone("first")}
    recovery.go_back_to(site, file)
    wait_until(lambda: site.cli("disk", "attach", "golden", status=None).returncode == 0, "a host")
    if site.json("disk", "info", "golden")["loss"]:
        site.cli("disk", "accept-loss", "golden")
    contents["second"] = back_up_a_clone("second")
    assert not any(each["disk_removed"] for each in site.json("backup", "ls"))
    for name, data in contents.items():
        site.cli("backup", "restore", name, f"{name}-copy")
        assert_same(site.read(f"{name}-copy"), data, name)


def test_a_disk_that_old_metadata_lacks_never_counts_as_removed(
    site: Cluster, tmp_path: Path
) -> None:
    site.create("earlier", MIB)
    file = recovery.back_up(site, tmp_path / "metadata")
    site.create("later", MIB)
    data = fill(site, "later")
    site.cli("backup", "create", "later")
    recovery.go_back_to(site, file)
    site.cli("backup", "create", "earlier")
    site.cli("resume-deletion")
    site.create("other", MIB)
    site.cli("backup", "create", "other")
    site.cli("backup", "rm", "--removed")
    site.cli("backup", "restore", "--all")
    assert_same(site.read("later"), data)


def test_a_disk_forgotten_while_the_bucket_was_away_does_not_count_as_removed(
    make_cluster: Callable[..., Cluster], bucket: Bucket, tmp_path: Path
) -> None:
    def restart_with(text: str) -> None:
        site.kill("manager0")
        site.config.write_text(text)
        site.start("manager0")

    site = make_cluster(hosts=1)
    bucket.configure(site.config)
    restart_with(usual := site.config.read_text())
    site.wait_for_health("ok")
    site.create("earlier", MIB)
    file = recovery.back_up(site, tmp_path / "metadata")
    site.create("later", MIB)
    site.write("later", 0, data := os.urandom(MIB))
    site.cli("backup", "create", "later")
    site.config.write_text(usual.replace(f'"{bucket.name}"', '"absent"'))
    recovery.go_back_to(site, file)
    site.cli("resume-deletion")
    restart_with(usual)
    site.create("other", MIB)
    site.cli("backup", "create", "other")
    site.cli("backup", "rm", "--removed")
    site.cli("backup", "restore", "--all")
    assert_same(site.read("later"), data)
