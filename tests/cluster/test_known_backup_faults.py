"""Open bugs of backups and imports. Each test ends with what should hold."""

import base64
import json
import os
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster import GIB, KIB, MIB, Cluster, wait_until
from s3 import Bucket
from s3_relay import relay_to
from test_bucket import site_with
from test_known_network_faults import comes_soon
from test_rbd_streams import stream
from test_restore import OpenBug, require

BLOCK = b"a" * 4096


def site_named(name: str, make_cluster: Callable[..., Cluster], bucket: Bucket) -> Cluster:
    return site_with(lambda **flags: make_cluster(name, log_size="8M", **flags), bucket)


def key_of(site: Cluster) -> tuple[str, Path]:
    file = site.dir / "recovery.key"
    file.write_text(site.cli("key", "show").stdout)
    return "--recovery-key", file


@pytest.mark.xfail(strict=False, raises=OpenBug, reason="known issue 106")
def test_backups_go_on_though_one_manager_gets_nothing_from_the_bucket(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    """Not strict: a manager that stalls for a moment stops dealing the jobs."""
    cluster = make_cluster(managers=2, hosts=1)
    text = cluster.config.read_text()
    with relay_to(bucket.server) as first, relay_to(bucket.server) as second:
        relays = {"manager0": first, "manager1": second}
        for manager, relay in relays.items():
            cluster.kill(manager)
            cluster.config.write_text(text)
            bucket.configure(cluster.config, endpoint=f"http://{relay.address}", retry_for="1s")
            cluster.start(manager)
        cluster.wait_for_health("ok")
        for manager, relay in relays.items():  # A hash says which deals the jobs.
            cluster.create(manager, MIB)
            relay.faults = ["error"] * 1000
            cluster.cli("backup", "create", manager, "--no-wait")
            has_ended = comes_soon(lambda: not cluster.json("backup", "jobs"), 6)
            require(has_ended, str(cluster.json("backup", "jobs")))
            relay.faults = []


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 135")
def test_an_erasure_says_how_to_go_on_if_the_site_was_lost_before_it_could_report(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    with relay_to(bucket.server) as relay:
        site = site_with(make_cluster, bucket, endpoint=f"http://{relay.address}")
        site.cli("tenant", "create", "acme")
        site.create("acme:db", MIB)
        site.cli("backup", "create", "acme:db")
        relay.denials["PUT"] = "AccessDenied"
        site.cli("tenant", "rm", "acme", "--erase")
        site.kill_all()
        # The relay goes on refusing, since the report may still be on its way there.
        site.config.write_text(site.config.read_text().split("[backup]")[0])
        bucket.configure(site.config)
        result = site.cli("backup", "erase", "acme", status=None)
    require(result.returncode == 0 or "backup rm" in result.stderr, result.stderr)


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 136")
def test_two_sites_in_one_bucket_free_their_removed_points(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    sites = {name: site_named(name, make_cluster, bucket) for name in ("one", "two")}
    for name, site in sites.items():
        site.create(name, MIB)
    for turn in range(5):
        for name, site in sites.items():
            site.write(name, 0, os.urandom(MIB))
            site.cli("snapshot", "create", f"{name}@s{turn}")
            site.cli("backup", "create", f"{name}@s{turn}")
            if turn:
                site.cli("backup", "rm", f"{name}@s{turn - 1}", status=None)
    for name, site in sites.items():
        assert len(site.json("backup", "ls", name)) == 1
    require(bucket.size() < 4 * MIB, f"two points of 1 MiB take {bucket.size()} bytes")


@pytest.mark.xfail(strict=False, raises=OpenBug, reason="known issue 137")
def test_a_small_backup_of_a_trimmed_clone_passes_over_its_holes(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    """Not strict: a fast enough machine could read them all."""
    site = site_with(make_cluster, bucket)
    site.create("golden", "4M")
    site.write("golden", 0, os.urandom(4 * MIB))
    site.cli("snapshot", "create", "golden@v1")
    site.cli("clone", "golden@v1", "db")
    site.cli("disk", "resize", "db", "--size", "1T")
    guest = site.open("db")
    for gib in range(1, 1024):
        guest.trim(GIB, gib * GIB)
    guest.pwrite(os.urandom(2 * MIB), 0)
    site.cli("snapshot", "create", "db@mon")
    site.cli("backup", "create", "db@mon")
    site.cli("snapshot", "rm", "db@mon")
    guest.pwrite(BLOCK, 0)
    site.cli("backup", "create", "db", "--no-wait")
    has_ended = comes_soon(lambda: not site.json("backup", "jobs"), 5)
    site.kill("manager0", "host0")
    require(has_ended, "a backup of 4 KiB has not ended")


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 140")
def test_an_rbd_stream_need_not_be_in_order(shared_cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "stream").write_bytes(stream("", "", MIB, (64 * KIB, BLOCK), (0, BLOCK)))
    result = shared_cluster.cli("disk", "import", "striped", tmp_path / "stream", status=None)
    require("damaged" not in result.stderr, result.stderr)
    assert shared_cluster.read("striped", 64 * KIB, len(BLOCK)) == BLOCK


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 141")
def test_a_proxmox_template_need_not_be_renamed(shared_cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "stream").write_bytes(stream("", "__base__", MIB, (0, BLOCK)))
    result = shared_cluster.cli("disk", "import", "template", tmp_path / "stream", status=None)
    require("rbd snap rename" not in result.stderr, result.stderr)


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 142")
def test_imported_diffs_leave_nothing_in_a_disks_record(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster, rounds = make_cluster(hosts=1), 16
    cluster.create("source", MIB)
    for turn in range(rounds):
        diff, base = tmp_path / f"{turn}.diff", ["--from", f"s{turn - 1}"] if turn else []
        cluster.write("source", 0, os.urandom(4 * KIB))
        cluster.cli("snapshot", "create", f"source@s{turn}")
        cluster.cli("disk", "export-diff", f"source@s{turn}", diff, *base)
        cluster.cli("disk", "import-diff", "mirror", diff)
        if turn:
            cluster.cli("snapshot", "rm", f"source@s{turn - 1}", f"mirror@s{turn - 1}")

    def merged() -> list[int]:
        layers = json.loads(cluster.etcdctl("get", "--prefix", "millpond/layer/", "-w", "json"))
        sizes = sorted(len(base64.b64decode(each["value"])) for each in layers["kvs"])
        return sizes if len(sizes) <= 4 else []

    sizes = wait_until(merged, "the merging of removed snapshots")
    require(max(sizes) < 200, f"the layers' records have {sizes} bytes")
