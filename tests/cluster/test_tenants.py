"""Tenants from the command line, on one cluster. Each test has tenants of its own."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGTERM
from typing import Any, Callable
from urllib.request import urlopen

import nbd
from cluster import Cluster, run, wait_until
from test_schedules import FAKETIME
from watching import setting

MIB = 1 << 20


class Tenant:
    def __init__(self, cluster: Cluster, name: str, *flags: object) -> None:
        self.cluster, self.name = cluster, name
        cluster.cli("tenant", "create", name, *flags)

    def cli(self, *words: object) -> str:
        return self.cluster.cli("--tenant", self.name, *words).stdout

    def json(self, *words: object) -> Any:
        return self.cluster.json("--tenant", self.name, *words)

    def refused(self, *words: object) -> str:
        return self.cluster.refused("--tenant", self.name, *words)

    def make(self, disk: str, data: bytes) -> None:
        """With a snapshot `v1` of that data."""
        self.cli("disk", "create", disk, "--size", "8M")
        self.cluster.write(f"{self.name}:{disk}", 0, data)
        self.cli("snapshot", "create", f"{disk}@v1")

    def info(self) -> Any:
        return self.cluster.json("tenant", "info", self.name)


def test_each_tenant_has_its_own_names(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    one, two = Tenant(cluster, "one"), Tenant(cluster, "two")
    one.make("d", b"1" * 512)
    two.make("d", b"2" * 512)
    two.cli("disk", "rename", "d", "secret")
    assert [disk["name"] for disk in one.json("disk", "ls")] == ["d"]
    assert cluster.json("disk", "ls") == []
    everything = {disk["name"] for disk in cluster.json("disk", "ls", "--all-tenants")}
    assert {"one:d", "two:secret"} <= everything
    assert [tenant["name"] for tenant in one.json("tenant", "ls")] == ["one"]
    assert "no disk named secret; `millpond --tenant one " in one.refused("disk", "rm", "secret")
    for command in ("info", "rm", "attach", "limit"):
        said = one.refused("disk", command, "two:secret")
        assert said == one.refused("disk", command, "two:absent")
    assert "no tenant named typo" in cluster.refused("--tenant", "typo", "disk", "ls")

    one.cli("snapshot", "create-each", "nightly", "--all")
    assert len(one.json("snapshot", "ls", "d")) == len(two.json("snapshot", "ls", "secret")) + 1

    assert "name='one:d'" in one.cli("disk", "attach", "d", "--libvirt")
    guest = nbd.NBD()
    guest.connect_uri(one.cli("disk", "attach", "d", "--host", "host0").strip())
    assert guest.pread(512, 0) == b"1" * 512
    assert "export=one:d" in one.cli("disk", "migrate", "d", "--to", "host1", "--qemu")
    one.cli("disk", "migrate", "d", "--cancel")
    [shown] = one.json("top", "--disk", "d")["disks"]
    assert (shown["name"], shown["host"]) == ("d", "host0")
    guest.shutdown()

    assert "has 1 disk" in cluster.refused("tenant", "rm", "two")
    two.cli("snapshot", "rm", "secret@v1")
    two.cli("disk", "rm", "secret")
    cluster.cli("tenant", "rm", "two")
    assert "no tenant named two" in cluster.refused("tenant", "info", "two")


def test_an_offered_image_is_cloned_and_no_more(shared_cluster: Cluster, tmp_path: Path) -> None:
    owner, guest = Tenant(shared_cluster, "owner"), Tenant(shared_cluster, "guest")
    data = os.urandom(8192)
    owner.make("golden", data)
    assert "is on offer" in guest.refused("clone", "owner:golden@v1", "d")
    owner.cli("image", "offer", "golden@v1", "--to", "guest")
    assert [offer["name"] for offer in guest.json("image", "offers")] == ["owner:golden@v1"]
    assert guest.json("clone", "owner:golden@v1", "d") == ["d"]
    assert guest.json("disk", "info", "d")["parent"] == "owner:golden@v1"
    shared_cluster.write("guest:d", 512, b"x" * 512)
    assert shared_cluster.read("guest:d", 0, 8192) == data[:512] + b"x" * 512 + data[1024:]

    guest.cli("snapshot", "create", "d@s")
    guest.refused("disk", "export", "owner:golden@v1", tmp_path / "image")
    guest.refused("disk", "export-diff", "d@s", tmp_path / "diff", "--from", "owner:golden@v1")
    guest.refused("image", "offer", "owner:golden@v1", "--all")
    owner.cli("image", "withdraw", "golden@v1", "--from", "guest")
    assert "is on offer" in guest.refused("clone", "owner:golden@v1", "e")
    guest.cli("disk", "reset", "d")
    assert shared_cluster.read("guest:d", 0, 8192) == data


def test_files_and_backups_carry_a_disk_between_tenants(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    old, new = Tenant(shared_cluster, "old"), Tenant(shared_cluster, "new", "--quota", "16M")
    old.make("d", b"a" * 8192)
    shared_cluster.write("old:d", 4096, b"b" * 4096)
    old.cli("snapshot", "create", "d@v2")
    old.cli("disk", "export-diff", "d@v1", tmp_path / "1")
    old.cli("disk", "export-diff", "d@v2", tmp_path / "2", "--from", "v1")
    old.cli("disk", "export", "d", tmp_path / "raw")
    for backup in "12":
        new.cli("disk", "import-diff", "d", tmp_path / backup)
    new.cli("disk", "import", "e", tmp_path / "raw")
    for disk in ("new:d", "new:e"):
        assert shared_cluster.read(disk, 0, 8192) == b"a" * 4096 + b"b" * 4096
    assert "has a quota of 16" in new.refused("disk", "import", "f", tmp_path / "raw")
    shared_cluster.cli("tenant", "set", "new", "--no-quota")
    shared_cluster.cli("disk", "import-diff", "new:f", tmp_path / "2")
    assert new.json("disk", "info", "f")["parent"] == "d@v1"


def test_a_backup_by_full_name_takes_no_namesake_for_its_base(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    cli = shared_cluster.cli
    shared_cluster.create("blank", "8M")
    cli("snapshot", "create", "blank@v1")
    cli("image", "offer", "blank@v1", "--all")
    cli("tenant", "create", "full")
    for disk in ("twin", "full:twin"):
        cli("clone", "blank@v1", disk)
    shared_cluster.write("full:twin", 0, b"m" * 4096)
    cli("snapshot", "create", "twin@mon")
    cli("snapshot", "create", "full:twin@mon")
    cli("disk", "reset", "full:twin", "--force")
    shared_cluster.write("full:twin", 4096, b"t" * 4096)
    cli("snapshot", "create", "full:twin@tue")
    cli("disk", "export-diff", "full:twin@mon", tmp_path / "mon")
    cli("disk", "export-diff", "full:twin@tue", tmp_path / "tue", "--from", "mon")
    for day in ("mon", "tue"):
        cli("disk", "import-diff", "full:restored", tmp_path / day)
    assert shared_cluster.read("full:restored", 0, 8192) == bytes(4096) + b"t" * 4096


def test_a_host_is_allowed_a_tenants_disks_by_their_local_names(shared_cluster: Cluster) -> None:
    lab = Tenant(shared_cluster, "lab")
    assert lab.cli("host", "allow", "spare", "desk-*").split() == ["lab:desk-*"]
    assert "not tenant lab's" in lab.refused("host", "allow", "spare", "default:desk-*")
    assert "every tenant" in shared_cluster.refused(
        "--tenant", "default", "host", "allow", "spare", "*"
    )
    assert "is no registered host" in lab.refused("host", "revoke", "spare")


def test_racing_snapshots_of_a_running_disk_meet_the_limit(shared_cluster: Cluster) -> None:
    tenant = Tenant(shared_cluster, "keeper", "--max-snapshots", 2)
    tenant.make("d", bytes(512))

    def take(number: int) -> int:
        name = f"keeper:d@{number}"
        return shared_cluster.cli("snapshot", "create", name, status=None).returncode

    with ThreadPoolExecutor(8) as threads:
        assert sorted(threads.map(take, range(8))) == [0] + [1] * 7


def test_a_tenants_limit_holds_each_of_its_disks(shared_cluster: Cluster) -> None:
    tenant = Tenant(shared_cluster, "capped")
    tenant.make("d", bytes(512))
    tenant.cli("disk", "limit", "d", "--iops", 100_000)
    guest = shared_cluster.open("capped:d")
    shared_cluster.cli("tenant", "set", "capped", "--disk-iops", 10)

    def is_held() -> bool:
        began = time.monotonic()
        for _ in range(12):
            guest.pread(512, 0)
        return time.monotonic() - began > 0.9

    wait_until(is_held, "the limit applies")
    guest.shutdown()


def test_usage_outlasts_restarts(cluster: Cluster) -> None:
    loud, quiet = Tenant(cluster, "loud"), Tenant(cluster, "quiet")
    minute = time.strftime("%H:%M")
    loud.make("d", os.urandom(2 * MIB))
    quiet.make("d", b"q" * MIB)
    loud.cli("disk", "detach", "d")
    wait_until(lambda: quiet.info()["io"]["written_bytes"] == MIB, "the writes are counted")
    cluster.kill("manager0", "host0")
    cluster.start("manager0", "host0")
    cluster.wait_for_health("ok")
    cluster.read("loud:d", 0, MIB)
    cluster.kill("host0", number=SIGTERM)

    wait_until(lambda: loud.info()["io"]["read_bytes"] == MIB, "the last read is counted")
    wait_until(lambda: loud.info()["stored_bytes"] and quiet.info()["stored_bytes"], "a listing")
    info = loud.info()
    assert (info["disks"], info["provisioned_bytes"]) == (1, 8 * MIB)
    assert info["io"]["written_bytes"] == info["used_bytes"] == 2 * MIB <= info["stored_bytes"]
    assert quiet.info()["stored_bytes"] < MIB / 2

    busiest = ("disk", "busiest", "--at", minute, "--for", "1h")
    assert [disk["name"] for disk in cluster.json(*busiest)["disks"]] == ["loud:d", "quiet:d"]
    [own] = quiet.json(*busiest)["disks"]
    assert (own["name"], own["io"]["written_bytes"]) == ("d", MIB)

    def fetch(site: str, path: str) -> str:
        return str(urlopen(f"http://{setting(cluster, 'manager', site)}/{path}").read().decode())

    metrics = fetch("metrics_address", "metrics")
    assert 'millpond_tenant_io_read_bytes_total{tenant="loud"} 1048576' in metrics
    page = json.loads(fetch("page_address", "tenants.json"))
    assert [tenant["name"] for tenant in page] == ["default", "loud", "quiet"]


def test_a_running_clone_is_flattened_from_another_tenants_image(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    cluster, data = shared_cluster, bytearray(os.urandom(4 * MIB))
    lender, user = Tenant(cluster, "lender"), Tenant(cluster, "borrower")
    lender.make("golden", bytes(data))
    lender.cli("image", "offer", "golden@v1", "--to", "borrower")
    user.cli("clone", "lender:golden@v1", "d")
    user.cli("clone", "lender:golden@v1", "detached")
    user.cli("snapshot", "create", "d@before")
    image, client = bytes(data), cluster.open("borrower:d")
    with ThreadPoolExecutor() as threads:
        flattening, block = threads.submit(user.json, "disk", "flatten", "d", "detached"), 0
        while not flattening.done():
            at, block = block * 4096, (block + 1) % 16
            data[at : at + 4096] = os.urandom(4096)
            client.pwrite(bytes(data[at : at + 4096]), at)
            time.sleep(0.01)
    assert [each["result"] for each in flattening.result()] == ["done", "done"]
    assert user.json("disk", "info", "d")["parent"] is None
    user.cli("disk", "flatten", "d")
    assert "no disk named" in user.refused("disk", "flatten", "absent")

    lender.cli("snapshot", "rm", "golden@v1")
    lender.cli("disk", "rm", "golden")
    assert client.pread(len(data), 0) == data
    for name in ("borrower:d@before", "borrower:detached"):
        assert cluster.read(name, 0, len(image), "host1") == image
    user.cli("snapshot", "create", "d@after")
    user.cli("disk", "export-diff", "d@after", tmp_path / "diff", "--from", "before")
    assert (tmp_path / "diff").stat().st_size < MIB // 4
    client.shutdown()


def test_clients_read_on_when_the_tenant_of_their_former_image_is_erased(
    shared_cluster: Cluster,
) -> None:
    cluster, data = shared_cluster, os.urandom(MIB)
    vendor, user = Tenant(cluster, "former-vendor"), Tenant(cluster, "former-buyer")
    vendor.make("golden", data)
    vendor.cli("image", "offer", "golden@v1", "--to", user.name)
    user.cli("clone", f"{vendor.name}:golden@v1", "d")
    user.cli("snapshot", "create", "d@before")
    clients = [cluster.open(f"{user.name}:{name}", "host1") for name in ("d", "d@before")]
    user.cli("disk", "flatten", "d")
    cluster.cli("tenant", "rm", vendor.name, "--erase")
    for client in reversed(clients):
        assert client.pread(len(data), 0) == data
        client.shutdown()


def test_the_audit_log_tells_a_change_from_its_opposite(shared_cluster: Cluster) -> None:
    tenant = Tenant(shared_cluster, "undecided")
    tenant.make("d", b"d" * 512)
    tenant.cli("disk", "protect", "d")
    tenant.cli("disk", "unprotect", "d")
    tenant.cli("image", "offer", "d@v1", "--to", "default")
    tenant.cli("image", "withdraw", "d@v1", "--from", "default")
    lines = tenant.cli("audit", "--json").splitlines()
    operations = [json.loads(line)["operation"] for line in lines]
    assert operations[-4:] == ["protect", "unprotect", "image offer", "image withdraw"]


def test_a_manager_that_starts_while_another_is_away_knows_that_all_are_upgraded(
    make_cluster: Callable[..., Cluster],
) -> None:
    cluster = make_cluster(managers=2)
    Tenant(cluster, "first")
    cluster.kill("manager0", "manager1")
    cluster.start("manager0")
    Tenant(cluster, "second")


def test_a_tenants_audit_log_names_no_other_tenant(shared_cluster: Cluster) -> None:
    vendor, customer = Tenant(shared_cluster, "vendor"), Tenant(shared_cluster, "customer")
    vendor.make("golden", b"g" * 512)
    vendor.cli("image", "offer", "golden@v1", "--to", customer.name)
    log = vendor.cli("audit")
    assert "image offer" in log
    assert customer.name not in log


def test_a_host_whose_clock_was_ahead_has_its_busy_disks_listed(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(hosts=1)
    for days in (1, 2, 3, 4, 0):
        cluster.kill("host0", number=SIGTERM)  # It stores its counts as it stops.
        ahead = {"LD_PRELOAD": str(FAKETIME), "FAKETIME": f"+{days}d", "DONT_FAKE_MONOTONIC": "1"}
        run(cluster.program, "dev", "start", cluster.dir, "host0", env=cluster.env | ahead)
        cluster.wait_for_member("host0", up=True)
        cluster.create(f"d{days}", "1M")
        cluster.write(f"d{days}", 0, b"a" * 4096)
    busiest = ("disk", "busiest", "--for", "1h")
    wait_until(lambda: "d0" in [each["name"] for each in cluster.json(*busiest)["disks"]], "d0")
