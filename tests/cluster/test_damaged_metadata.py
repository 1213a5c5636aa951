"""One member of etcd has a damaged database, which etcd itself does not notice."""

import base64
import http.client
import json
import os
import shutil
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable

import pytest

from cluster import MIB, MILLPOND, Cluster, assert_same, wait_until
from recovery import recover_with_restarts

MEMBERS = ("etcd0", "etcd1", "etcd2")
DATA = os.urandom(MIB)
Damage = Callable[[Cluster], None]


def address(cluster: Cluster, member: str) -> str:
    return str(cluster.settings()["etcd"][member]["address"])


def connect(cluster: Cluster, member: str) -> Callable[..., Any]:
    tls = ssl.create_default_context(cafile=cluster.dir / "certs/ca.crt")
    tls.load_cert_chain(cluster.dir / "certs/client.crt", cluster.dir / "certs/client.key")
    connection = http.client.HTTPSConnection(address(cluster, member), context=tls)

    def call(path: str, **request: str) -> Any:
        connection.request("POST", f"/v3/{path}", json.dumps(request))
        return json.loads(connection.getresponse().read())

    return call


def age(cluster: Cluster) -> None:
    """After 5,000 entries, a member that lacks them is sent the leader's database."""

    def commit(_: int) -> None:
        call = connect(cluster, "etcd0")
        for _ in range(160):
            call("kv/put", key="eA==")

    with ThreadPoolExecutor(32) as threads:
        list(threads.map(commit, range(32)))


def database(cluster: Cluster) -> Path:
    return cluster.dir / "etcd0/member/snap/db"


def make_with_a_disk(make_cluster: Callable[..., Cluster], members: int = 3) -> Cluster:
    cluster = make_cluster(etcd=members, hosts=1)
    cluster.create("keptdisk")
    cluster.write("keptdisk", 0, DATA)
    cluster.cli("disk", "detach", "keptdisk")
    return cluster


def stop_everything(cluster: Cluster) -> None:
    """So that etcd0's database has all the records, and none is replayed from its log."""
    cluster.kill(*(name for name, p in cluster.processes().items() if p["role"] != "etcd"))
    call = connect(cluster, "etcd0")
    for mark in (os.urandom(16), os.urandom(16)):

        def is_stored() -> bool:
            call("kv/put", key="eA==", value=base64.b64encode(mark).decode())
            return mark in database(cluster).read_bytes()

        wait_until(is_stored, "a commit of etcd's database")
    cluster.kill_all()


def replace(sound: bytes, damaged: bytes) -> Damage:
    def damage(cluster: Cluster) -> None:
        image = database(cluster).read_bytes()
        assert sound in image
        database(cluster).write_bytes(image.replace(sound, damaged))

    return damage


IN_A_VALUE = replace(b"\x08keptdisk", b"\x08keptdisj")
IN_A_KEY = replace(b"millpond/layer/", b"millpond/laxer/")


def start_two_under_the_damaged_one(cluster: Cluster) -> None:
    cluster.start("etcd0", "etcd1")

    def leads() -> bool:
        cluster.cli("start-without", "etcd2", status=None)
        if "no longer waits" not in cluster.log("etcd0") + cluster.log("etcd1"):
            return False
        try:
            status = connect(cluster, "etcd0")("maintenance/status")
            damaged = status["header"]["member_id"]
            connect(cluster, "etcd1")("maintenance/transfer-leadership", targetID=damaged)
        except (OSError, KeyError):
            return False
        return bool(status.get("leader") == damaged)

    wait_until(leads, "the damaged member leading")


def await_removal(cluster: Cluster) -> None:
    wait_until(lambda: not cluster.processes()["etcd0"]["pid"], "the damaged member's removal")
    assert f"{address(cluster, 'etcd0')} is being removed" in cluster.log("manager0")


def check_whole(cluster: Cluster) -> None:
    cluster.up()
    assert [disk["name"] for disk in cluster.json("disk", "ls")] == ["keptdisk"]
    assert_same(cluster.read("keptdisk", 0, MIB), DATA)
    for member in MEMBERS:
        image = (cluster.dir / member / "member/snap/db").read_bytes()
        assert b"keptdisj" not in image and b"laxer" not in image, member


@pytest.mark.parametrize("damage", [IN_A_VALUE, IN_A_KEY], ids=["value", "key"])
def test_a_damaged_leader_is_outvoted_and_not_copied(
    make_cluster: Callable[..., Cluster], damage: Damage
) -> None:
    cluster = make_with_a_disk(make_cluster)
    stop_everything(cluster)
    damage(cluster)
    start_two_under_the_damaged_one(cluster)
    cluster.start("etcd2")
    wait_until(lambda: "starts from its own disk" in cluster.log("etcd2"), "the third's choice")

    cluster.start("manager0")
    await_removal(cluster)
    check_whole(cluster)
    cluster.wait_for_health("ok")
    assert [path.parent.name for path in cluster.dir.glob("etcd*/kept-*")] == ["etcd0"]


def test_a_leader_that_skips_every_entry_is_outvoted_and_not_copied(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_with_a_disk(make_cluster)
    stop_everything(cluster)
    # etcd takes every entry up to this index as applied.
    replace(b"consistent_index\0\0\0\0\0", b"consistent_index\0\0\0\0\1")(cluster)
    start_two_under_the_damaged_one(cluster)
    cluster.start("etcd2")
    wait_until(lambda: "starts from its own disk" in cluster.log("etcd2"), "the third's choice")

    cluster.start("manager0")
    await_removal(cluster)
    check_whole(cluster)
    cluster.create("later")


def test_a_member_that_is_far_behind_lends_the_leaders_copy_no_second_voice(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_with_a_disk(make_cluster)
    cluster.kill("etcd2")
    age(cluster)
    stop_everything(cluster)
    IN_A_VALUE(cluster)
    start_two_under_the_damaged_one(cluster)
    with ThreadPoolExecutor() as threads:
        threads.submit(cluster.cli, "dev", "start", cluster.dir, "manager0", status=None)
        third = threads.submit(cluster.start, "etcd2")
        wait_until(lambda: "has no recent copy" in cluster.log("etcd2"), "the third's refusal")
        wait_until(lambda: "copy is damaged" in str(cluster.status()["problems"]), "a refusal")
        assert "is being removed" not in cluster.log("manager0")

        # The remedy that it names.
        damaged = connect(cluster, "etcd0")("maintenance/status")["header"]["member_id"]
        connect(cluster, "etcd1")("cluster/member/remove", ID=damaged)
        wait_until(lambda: not cluster.processes()["etcd0"]["pid"], "the removal")
        third.result()
    check_whole(cluster)


def test_a_member_does_not_replay_its_log_without_its_database(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_with_a_disk(make_cluster, members=1)
    cluster.kill_all()
    shutil.rmtree(database(cluster).parent)
    assert "no data" in cluster.refused("dev", "up", cluster.dir)
    cluster.cli("metadata", "recover")
    assert_same(cluster.read("keptdisk", 0, MIB), DATA)


@pytest.mark.parametrize("ahead", [False, True])
def test_two_members_start_though_etcd_crashes_on_the_database_of_the_first(
    make_cluster: Callable[..., Cluster], ahead: bool
) -> None:
    def applied(member: str) -> str:
        return str(connect(cluster, member)("maintenance/status")["raftAppliedIndex"])

    cluster = make_with_a_disk(make_cluster)
    if ahead:
        cluster.kill("etcd2")
        cluster.create("later")
    else:
        cluster.kill(*(name for name in cluster.processes() if name not in MEMBERS))
        wait_until(lambda: len(set(map(applied, MEMBERS))) == 1, "equal logs")
    cluster.kill_all()
    image = database(cluster).read_bytes()
    database(cluster).write_bytes(image[:8192].ljust(len(image), b"\0"))

    cluster.start("etcd1", "etcd2")
    # As a supervisor would.
    starts = (cluster.cli("dev", "start", cluster.dir, "etcd0", status=None) for _ in range(3))
    assert any(start.returncode == 0 for start in starts)
    assert "panic" in cluster.log("etcd0")
    if ahead:
        cluster.up()
        cluster.cli("disk", "rm", "later")
    check_whole(cluster)


@pytest.mark.parametrize("members, sound, damaged", [
    pytest.param(1, b"\x08keptdisk", b"\x08keptdisj", id="a name"),
    pytest.param(3, b"\x08keptdisk", b"\x08keptdisj", id="a name in three members"),
    pytest.param(1, b"millpond/layer/", b"millpond/laxer/", id="a layer's key"),
    pytest.param(1, b"millpond/disk/", b"milmpond/disk/", id="a key's prefix"),
])
def test_damage_that_most_members_share_is_not_served(
    make_cluster: Callable[..., Cluster], members: int, sound: bytes, damaged: bytes
) -> None:
    cluster = make_with_a_disk(make_cluster, members)
    stop_everything(cluster)
    # As when the leader has sent its database to the others before any manager has seen the damage.
    for path in cluster.dir.glob("etcd*/member/snap/db"):
        path.write_bytes(path.read_bytes().replace(sound, damaged))
    with ThreadPoolExecutor() as threads:
        list(threads.map(cluster.start, cluster.processes("etcd")))
    with subprocess.Popen([MILLPOND, "manager", "--name", "manager0"], env=cluster.env) as manager:
        try:
            def is_named() -> bool:
                return "is damaged in etcd" in str(cluster.status()["problems"])

            wait_until(is_named, "status naming the damage", timeout=30)
            assert "is damaged" in cluster.refused("disk", "ls")
            with ThreadPoolExecutor() as threads:
                threads.map(cluster.start, cluster.processes("node"))
                recover_with_restarts(cluster, *cluster.processes("etcd"))
        finally:
            manager.kill()
    cluster.up()
    assert_same(cluster.read("keptdisk", 0, MIB), DATA)
