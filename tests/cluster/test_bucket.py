"""The commands that need only a bucket and the recovery key, on a stored bucket in MinIO."""

import base64
import hashlib
import json
import os
import re
import socket
import ssl
import subprocess
from pathlib import Path
from typing import Any, Callable

import pytest
from cluster import MIB, MILLPOND, Cluster, run, wait_until
from s3 import Bucket, Server
from s3_relay import FAULTS, relay_to
from test_schedules import restart_ahead

STORED = Path(__file__).parents[1] / "fixtures" / "bucket-1"
POINTS = ["acme:desk@s3", "acme:desk@s4", "acme:desk@s5", "acme:desk@s6", "golden@s1"]


class Operator:
    """Has a file with only [backup], and the recovery key."""

    def __init__(self, bucket: Bucket, folder: Path) -> None:
        self.bucket = bucket
        self.config = folder / "bucket.toml"
        self.key = folder / "recovery.key"
        self.key.write_text("01" + "00" * 31)
        self.configure()

    def configure(self, **settings: str) -> None:
        self.config.write_text("")
        self.bucket.configure(self.config, prefix="site/a", **settings)

    def backup(self, *words: str, status: int | None = 0) -> subprocess.CompletedProcess[str]:
        key = ("--recovery-key", self.key)
        return run(MILLPOND, "--config", self.config, "backup", *words, *key, status=status)

    def points(self, *words: str) -> list[str]:
        listed = json.loads(self.backup(*words, "--json").stdout)
        return [f"{each['disk']}@{each['snapshot']}" for each in listed]


@pytest.fixture
def operator(bucket: Bucket, tmp_path: Path) -> Operator:
    for file in filter(Path.is_file, STORED.rglob("*")):
        bucket.put(f"site/a/{file.relative_to(STORED)}", file.read_bytes())
    return Operator(bucket, tmp_path)


def site_with(make_cluster: Callable[..., Cluster], bucket: Bucket, **settings: str) -> Cluster:
    site = make_cluster(hosts=1)
    site.kill("manager0")
    bucket.configure(site.config, **settings)
    site.start("manager0")
    site.wait_for_health("ok")
    return site


def test_points_are_listed_expired_and_removed(operator: Operator, bucket: Bucket) -> None:
    bucket.put("site/a/packs/acme/notes.txt", b"not Millpond's")
    assert operator.points("ls") == POINTS
    assert operator.points("ls", "golden") == ["golden@s1"]
    assert operator.points("ls", "--tenant", "acme") == [each[5:] for each in POINTS[:4]]
    assert "5 restore points, and found 0 faults" in operator.backup("verify").stdout
    assert "no restore point" in operator.backup("verify", "absent", status=1).stderr

    for mistake in (("rm", "golden"), ("expire", "--all"), ("expire", "--keep-last", "1")):
        operator.backup(*mistake, status=2)
    assert "image of acme:desk" in operator.backup("rm", "golden@s1", status=1).stderr
    assert "has no golden@s2" in operator.backup("rm", POINTS[0], "golden@s2", status=1).stderr
    expire = ("expire", "--all", "--keep-daily", "2")
    assert operator.points(*expire, "--dry-run") == POINTS[:2]
    assert operator.points("ls") == POINTS

    before = bucket.size()
    assert operator.points(*expire) == POINTS[:2]
    assert operator.points("ls") == POINTS[2:] and bucket.size() < before
    operator.backup("verify")
    assert operator.points("rm", "golden", "acme:desk", "--all") == POINTS[2:]
    assert list(bucket.objects("site/a/packs/")) == ["site/a/packs/acme/notes.txt"]
    assert not bucket.objects("site/a/layers/")


def test_damaged_and_missing_objects_are_named(operator: Operator, bucket: Bucket) -> None:
    (pack,) = bucket.objects("site/a/packs/default/")
    record = max(bucket.objects("site/a/points/acme/"))
    sound = bucket.get(pack)
    bucket.delete(pack)
    bucket.put(record, bucket.get(record)[:-1])
    faults = json.loads(operator.backup("verify", "--json", status=1).stdout)["faults"]
    assert {each["error"]: len(each["points"]) for each in faults} == {
        f"the bucket's object {pack.removeprefix('site/a/')} is missing": 5,
        f"the bucket's object {record.removeprefix('site/a/')} is damaged": 1,
    }
    listing = operator.backup("ls", status=1)
    assert "golden@s1" in listing.stdout and "acme:desk@0000000000000006" in listing.stderr
    operator.backup("rm", "acme:desk@0000000000000006")
    bucket.put(pack, sound)
    operator.backup("verify")


@pytest.mark.parametrize("rot", ["throttle", "cut", "archived"])
def test_an_object_that_the_server_cannot_give_is_named_and_stops_nothing_else(
    operator: Operator, bucket: Bucket, rot: str
) -> None:
    (pack,) = bucket.objects("site/a/packs/default/")
    record = max(bucket.objects("site/a/points/acme/"))
    with relay_to(bucket.server) as relay:
        operator.configure(endpoint=f"http://{relay.address}", retry_for="1s")
        relay.rot = {pack: rot, record: rot}
        faults = json.loads(operator.backup("verify", "--json", status=1).stdout)["faults"]
        for name, points in ((pack, 5), (record, 1)):
            (fault,) = [each for each in faults if name.removeprefix("site/a/") in each["error"]]
            assert len(fault["points"]) == points
        assert bucket.objects("site/a/suspect/packs/")
        assert "golden@s1" in operator.backup("ls", status=1).stdout
        operator.backup("rm", "acme:desk@0000000000000006", status=None)
    operator.configure()
    assert operator.points("ls") == POINTS[:3] + POINTS[4:]


def test_a_server_that_gives_no_object_has_an_outage(operator: Operator, bucket: Bucket) -> None:
    with relay_to(bucket.server) as relay:
        operator.configure(endpoint=f"http://{relay.address}", retry_for="1s")
        relay.rot = dict.fromkeys(bucket.objects(), "throttle")
        complaint = operator.backup("verify", status=1).stderr
    assert "SlowDown" in complaint and "damaged" not in complaint


@pytest.mark.parametrize("fault", FAULTS)
def test_commands_outlast_a_fault_in_every_request(operator: Operator, fault: str) -> None:
    with relay_to(operator.bucket.server, [fault]) as relay:
        operator.configure(endpoint=f"http://{relay.address}")
        assert operator.points("rm", POINTS[0]) == POINTS[:1]
        assert relay.requests["PUT"] and relay.requests["DELETE"]
        assert "4 restore points, and found 0 faults" in operator.backup("verify").stdout


def test_a_bucket_that_is_over_its_quota_is_named(operator: Operator) -> None:
    with relay_to(operator.bucket.server) as relay:
        operator.configure(endpoint=f"http://{relay.address}")
        relay.denials["PUT"] = "QuotaExceeded"
        assert "raise the bucket's quota" in operator.backup("prune", status=1).stderr


def test_a_bucket_that_takes_no_put_is_freed(operator: Operator, bucket: Bucket) -> None:
    with relay_to(bucket.server) as relay:
        operator.configure(endpoint=f"http://{relay.address}")
        relay.denials["PUT"] = "QuotaExceeded"
        assert operator.points("rm", "acme:desk", "--all") == POINTS[:4]
    operator.configure()
    assert not bucket.objects("site/a/packs/acme/") and not bucket.objects("site/a/layers/acme/")
    assert operator.points("ls") == POINTS[4:]
    operator.backup("verify")


def test_a_bucket_with_object_lock_takes_backups_and_removals(
    make_cluster: Callable[..., Cluster], s3_server: Server
) -> None:
    locked = s3_server.new_bucket("x-amz-bucket-object-lock-enabled: true")
    rule = b"""<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>
        <DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention>
        </Rule></ObjectLockConfiguration>"""
    digest = "Content-MD5: " + base64.b64encode(hashlib.md5(rule).digest()).decode()
    assert s3_server.request("PUT", f"/{locked.name}?object-lock=", rule, digest)[0] == 200
    cluster = site_with(make_cluster, locked)
    cluster.create("d", MIB)
    points = []
    for _ in range(2):
        cluster.write("d", 0, data := os.urandom(MIB))
        points.append(cluster.cli("backup", "create", "d").stdout.strip())
    cluster.cli("backup", "rm", points[0])
    assert len(locked.objects("packs/")) == 1
    cluster.cli("backup", "restore", "d", "copy")
    assert cluster.read("copy") == data


def test_no_backup_builds_on_a_pack_that_the_server_cannot_give(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    with relay_to(bucket.server) as relay:
        site = site_with(make_cluster, bucket, endpoint=f"http://{relay.address}", retry_for="1s")
        site.create("d", 2 * MIB)
        site.write("d", 0, os.urandom(MIB))
        site.cli("backup", "create", "d")
        relay.rot = dict.fromkeys(bucket.objects("packs/"), "throttle")
        site.cli("backup", "verify", status=1)
        site.write("d", MIB, os.urandom(MIB))
        site.cli("backup", "create", "d")
        site.cli("backup", "restore", "d", "copy")
        assert site.read("copy") == site.read("d")


def test_a_new_master_key_opens_the_bucket_before_the_next_backup(
    make_cluster: Callable[..., Cluster], bucket: Bucket, tmp_path: Path
) -> None:
    site = site_with(make_cluster, bucket)
    site.create("d", MIB)
    point = site.cli("backup", "create", "d").stdout.strip()
    (key := tmp_path / "new.key").write_text(os.urandom(32).hex())
    site.cli("key", "replace", key)
    listing = ("backup", "ls", "--recovery-key", key)
    wait_until(lambda: point in site.cli(*listing, status=None).stdout, "the new key opening it")


def test_a_damaged_record_hides_no_other_disk_of_its_tenant(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    site = site_with(make_cluster, bucket)
    site.cli("tenant", "create", "acme")
    for disk in ("acme:app", "acme:db"):
        site.create(disk, MIB)
        site.cli("backup", "create", disk)
    (first,) = bucket.objects("points/acme/app/")
    bucket.put(first, bucket.get(first)[:-1])
    site.cli("backup", "restore", "acme:db", "acme:copy")


def test_a_lost_newest_record_fails_the_verification(operator: Operator, bucket: Bucket) -> None:
    operator.backup("rm", POINTS[2])  # which leaves a merged layer: the stored ones had no markers
    bucket.delete(record := max(bucket.objects("site/a/points/acme/")))
    complaint = operator.backup("verify", status=1).stderr
    assert f"{record.removeprefix('site/a/')} is missing; needed by acme:desk@" in complaint
    operator.backup("rm", complaint.split()[-1])
    operator.backup("verify")


def test_a_lag_counts_from_the_newest_point_that_is_left(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    def lag(disk: str) -> Any:
        return site.json("disk", "info", disk)["lag_seconds"]

    site = site_with(make_cluster, bucket)
    for disk in ("d", "e", "kept"):
        site.create(disk, MIB)
    site.cli("backup", "create", "d", "kept")
    restart_ahead(site, "manager0", 10)  # the bucket allows for a quarter of an hour
    later = site.cli("backup", "create", "d", "e", "kept").stdout.split()
    assert lag("d") < 600
    site.cli("backup", "rm", *(each for each in later if not each.startswith("kept")))
    wait_until(lambda: lag("d") >= 600 and lag("e") is None, "the lags to change")
    assert lag("kept") < 600


def test_erasure_destroys_earlier_versions_or_says_that_they_are_left(
    make_cluster: Callable[..., Cluster], s3_server: Server
) -> None:
    def versions() -> list[str]:
        listing = s3_server.request("GET", f"/{bucket.name}?versions=")[1].decode()
        return re.findall(r"<Key>((?:keys|points|layers|packs|uploads)/acme/[^<]*)", listing)

    def hold(name: str, state: str) -> None:
        listing = s3_server.request("GET", f"/{bucket.name}?versions=")[1].decode()
        found = re.search(f"<Version><Key>{name}</Key>.*?<VersionId>([^<]*)", listing)
        assert found
        body = f"<LegalHold><Status>{state}</Status></LegalHold>".encode()
        digest = "Content-MD5: " + base64.b64encode(hashlib.md5(body).digest()).decode()
        path = f"/{bucket.name}/{name}?legal-hold=&versionId={found[1]}"
        assert s3_server.request("PUT", path, body, digest)[0] == 200

    bucket = s3_server.new_bucket("x-amz-bucket-object-lock-enabled: true")
    with relay_to(s3_server) as relay:
        site = site_with(make_cluster, bucket, endpoint=f"http://{relay.address}")
        site.cli("tenant", "create", "acme")
        site.create("acme:db", MIB)
        site.write("acme:db", 0, os.urandom(MIB))
        site.cli("backup", "create", "acme:db")
        (pack,) = bucket.objects("packs/")
        hold(pack, "ON")
        site.cli("tenant", "rm", "acme", "--erase")
        site.cli("tenant", "create", "acme")
        site.create("acme:later", MIB)
        site.cli("backup", "create", "acme:later")
        assert "keeps 1 earlier version" in site.cli("backup", "erase", "acme", status=3).stderr
        assert not bucket.objects("packs/")
        hold(pack, "OFF")
        site.cli("backup", "erase", "acme")
        site.cli("backup", "verify")
    left = [name for name in versions() if not name.startswith("uploads/acme/later/")]
    assert sorted(left) == sorted(name for name in bucket.objects() if name in left)
    assert len(left) == 3  # the later tenant's key, record and layer


def test_erasure_spares_the_versions_of_what_somebody_else_has_deleted(
    make_cluster: Callable[..., Cluster], s3_server: Server
) -> None:
    def versions() -> set[str]:
        listing = s3_server.request("GET", f"/{bucket.name}?versions=")[1].decode()
        return set(re.findall(r"<Version><Key>([^<]*)", listing))

    bucket = s3_server.new_bucket("x-amz-bucket-object-lock-enabled: true")
    site = site_with(make_cluster, bucket)
    site.cli("tenant", "create", "acme")
    site.create("acme:db", MIB)
    site.cli("backup", "create", "acme:db")
    site.down()
    names = {name for name in bucket.objects() if "/acme/" in name}
    for name in names:
        bucket.delete(name)
    site.cli("backup", "erase", "acme", status=1)
    assert names and names <= versions()


def test_a_full_bucket_is_freed_of_a_tenant_that_is_then_erased(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    with relay_to(bucket.server) as relay:
        site = site_with(make_cluster, bucket, endpoint=f"http://{relay.address}")
        site.cli("tenant", "create", "acme")
        site.create("acme:db", MIB)
        site.cli("backup", "create", "acme:db")
        relay.denials["PUT"] = "QuotaExceeded"
        site.cli("backup", "erase", "acme", status=1)
        site.cli("tenant", "rm", "acme", "--erase")
        site.cli("backup", "erase", "acme")
    assert not [name for name in bucket.objects() if "/acme/" in name and "notices" not in name]


def test_a_wrong_setting_is_named(operator: Operator) -> None:
    def complaint(**settings: str) -> str:
        operator.configure(**settings)
        text = operator.backup("ls", status=1).stderr
        assert operator.bucket.server.secret_key not in text
        return text

    wrong = operator.config.with_name("wrong.secret")
    wrong.touch(0o600)
    wrong.write_text("another")
    assert "check `secret_key_file`" in complaint(secret_key_file=wrong.name)
    assert "check `access_key`" in complaint(access_key="nobody")
    assert "check `bucket`" in complaint(bucket="absent")
    assert "without the bucket" in complaint(endpoint=operator.bucket.server.endpoint + "/b")
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        assert "cannot reach" in complaint(endpoint=f"http://127.0.0.1:{deaf.getsockname()[1]}")
    with relay_to(operator.bucket.server, ["throttle"] * 100) as relay:
        assert "SlowDown" in complaint(endpoint=f"http://{relay.address}", retry_for="1s")
        assert relay.requests["GET"] <= 8
    operator.key.write_text("02" * 32)
    assert "opens nothing" in complaint()


def test_tls_checks_the_server_and_keeps_connections(operator: Operator, tmp_path: Path) -> None:
    certificate, key = tmp_path / "s3.crt", tmp_path / "s3.key"
    subject = ("-subj", "/CN=s3", "-addext", "subjectAltName=IP:127.0.0.1")
    files = ("-keyout", key, "-out", certificate)
    run("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", *subject, *files)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    with relay_to(operator.bucket.server, tls=tls) as relay:
        operator.configure(endpoint=f"https://{relay.address}", retry_for="1s")
        assert "certificate" in operator.backup("ls", status=1).stderr and not relay.requests
        operator.configure(endpoint=f"https://{relay.address}", ca_file=certificate.name)
        assert operator.points("rm", POINTS[0]) == POINTS[:1]
        assert len(relay.connections) < relay.requests.total() / 3
        operator.backup("verify")


def test_a_backup_outlasts_every_fault(operator: Operator, cluster: Cluster) -> None:
    with relay_to(operator.bucket.server, FAULTS) as relay:
        endpoint = f"http://{relay.address}"
        operator.bucket.configure(cluster.config, prefix="site/a", endpoint=endpoint)
        cluster.kill_all()
        cluster.start(*cluster.processes())
        cluster.wait_for_health("ok")
        cluster.create("d", "16M")
        cluster.write("d", 0, os.urandom(9 * MIB))
        cluster.cli("backup", "create", "d")
    operator.key.write_text(cluster.cli("key", "show").stdout)
    verified = json.loads(operator.backup("verify", "d", "--json").stdout)
    assert verified["points"] == 1 and verified["bytes"] > 9 * MIB
