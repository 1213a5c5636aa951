"""`metadata recover`, with real members of etcd."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from typing import Callable

import pytest

from api import Api
from cluster import MIB, MILLPOND, Cluster, assert_same, run, wait_until
from guest import Guest, advance, finish, start_guests
from ports import free_ports
from recovery import (awaits_recovery, back_up, go_back_to, lose_all_metadata,
                      recover_with_restarts, start_but_hosts, start_with_new_credentials)
from test_upgrade import old, release, sizes  # noqa: F401


def test_nothing_is_lost_with_every_member_of_etcd_and_a_node(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(etcd=3, managers=2, hosts=3, log_size="32M")
    operator = Api.operator(cluster)
    cluster.kill("host2")
    cluster.wait_for_member("host2", up=False)
    cluster.cli("host", "allow", "host2", "*")
    cluster.cli("host", "revoke", "host2")
    assert "in use" in cluster.refused("metadata", "recover")

    guests = start_guests(cluster, 2) + start_guests(cluster, 2, "host1")
    frozen: dict[str, bytes] = {}
    for name in ("z", "a"):
        first = guests[0]
        first.stop()
        cluster.cli("snapshot", "create", f"{first.disk}@{name}")
        cluster.cli("clone", f"{first.disk}@{name}", f"clone-{name}")
        frozen[f"{first.disk}@{name}"] = frozen[f"clone-{name}"] = bytes(first.contents)
        guests[0] = Guest(cluster, first.disk)
        advance(guests)
    cluster.create("last")

    cluster.kill_all()
    for name in (*cluster.processes("etcd"), "node1"):
        cluster.wipe(name)
    for role in ("etcd", "manager", "node"):
        cluster.start(*cluster.processes(role))
    cluster.start("host0", "host1")
    wait_until(lambda: "metadata recover" in str(cluster.status()["problems"]), "the advice")
    report = cluster.json("metadata", "recover")
    assert (report["disks"], report["snapshots"], report["unheard"]) == (7, 2, ["node1"])

    finish(guests)
    for name, contents in frozen.items():
        assert_same(cluster.read(name, host="host1"), contents, name)
    assert [each["name"] for each in cluster.json("snapshot", "ls", first.disk)] == ["z", "a"]
    assert "last" in operator.names("disks")
    assert "metadata recover" in cluster.cli("audit").stdout
    assert "host2 cannot come back" in str(cluster.status())
    assert cluster.cli("host", "allow", "host2").stdout.split() == []
    cluster.cli("host", "remove", "host2")
    cluster.wait_for_health("ok")
    cluster.cli("check")


def test_guests_go_on_while_etcd_is_emptied_and_recovered(cluster: Cluster) -> None:
    guests = start_guests(cluster, 2)
    for round in range(2):
        cluster.kill("etcd0")
        cluster.wipe("etcd0")
        assert "metadata recover" in cluster.refused("dev", "up", cluster.dir)
        cluster.cli("metadata", "recover")
        cluster.cli("snapshot", "create", f"{guests[0].disk}@{round}")
        advance(guests)
    finish(guests)
    cluster.wait_for_health("ok")


@pytest.mark.parametrize("suffix", ["memo", "memo.new"])
def test_a_manager_serves_without_its_memo_and_writes_it_once_it_can(
    make_cluster: Callable[..., Cluster], suffix: str
) -> None:
    cluster = make_cluster(hosts=1)
    memo = cluster.dir / "certs/manager-manager0.memo"
    cluster.kill("manager0")
    memo.unlink(missing_ok=True)
    # Root could write whatever the modes say, but cannot replace a folder that has something in it.
    obstacle = memo.with_suffix(f".{suffix}")
    (obstacle / "something").mkdir(parents=True)
    cluster.start("manager0")
    wait_until(lambda: "could not tell an old copy" in cluster.log("manager0"), "the warning")
    cluster.create("d")
    shutil.rmtree(obstacle)
    wait_until(memo.is_file, "the memo")
    assert cluster.log("manager0").count("could not tell an old copy") == 1


def test_an_old_etcd_is_not_served_on_the_word_of_nodes_that_were_given_up(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(hosts=1)
    cluster.create("early")
    wait_until((memo := cluster.dir / "certs/manager-manager0.memo").exists, "the memo")
    cluster.kill_all()
    noted = memo.read_bytes()
    saved = {name: cluster.save(name) for name in ("etcd0", "node1", "node2")}
    cluster.up()
    cluster.wait_for_health("ok")
    cluster.kill("node1", "node2")
    for node in ("node1", "node2"):
        cluster.wait_for_member(node, up=False)
        cluster.cli("node", "remove", node, "--force")
    cluster.create("late")
    wait_until(lambda: memo.read_bytes() != noted, "a later memo")

    cluster.kill_all()
    for name, copy in saved.items():
        cluster.restore(name, copy)
    cluster.start("etcd0", "manager0", "node1", "node2")
    wait_until(lambda: awaits_recovery(cluster), "the alarm", timeout=30)
    cluster.start("node0")
    cluster.cli("metadata", "recover")
    assert disk_names(cluster) == ["early", "late"]


def disk_names(cluster: Cluster) -> list[str]:
    return [disk["name"] for disk in cluster.json("disk", "ls")]


def test_no_backup_displaces_the_nodes_copy(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(hosts=1)
    cluster.create("d")
    cluster.write("d", 0, b"a" * 4096)
    cluster.cli("disk", "detach", "d")
    backup = back_up(cluster, tmp_path / "backup")
    cluster.write("d", 0, b"b" * 4096)
    cluster.cli("disk", "detach", "d")
    cluster.create("later")
    cluster.kill_all()
    cluster.wipe("etcd0")
    assert "metadata recover" in cluster.refused("metadata", "restore", backup, "--name", "etcd0")
    assert "has been removed" in cluster.refused("metadata", "backup", tmp_path / "next")

    peer = "https://" + cluster.settings()["etcd"]["etcd0"]["peer_address"]
    run("etcdctl", "snapshot", "restore", backup, "--name=etcd0", f"--data-dir={cluster.dir}/etcd0",
        f"--initial-cluster=etcd0={peer}", f"--initial-advertise-peer-urls={peer}",
        "--initial-cluster-token=restored", env=dict(os.environ, ETCDCTL_API="3"))
    cluster.up()
    assert awaits_recovery(cluster)
    assert "leave out --from" in cluster.refused("metadata", "recover", "--from", backup, "--force")
    assert not cluster.json("metadata", "recover")["forced"]
    assert disk_names(cluster) == ["d", "later"]
    assert cluster.read("d", 0, 4096) == b"b" * 4096


def test_a_backup_of_the_last_release_is_recovered_whole_or_refused(
    old: Cluster, tmp_path: Path  # noqa: F811
) -> None:
    cluster, backup, data = old, tmp_path / "backup", os.urandom(MIB)
    cluster.create("early", len(data))
    cluster.write("early", 0, data)
    cluster.cli("disk", "detach", "early")
    cluster.cli("metadata", "backup", backup)
    cluster.create("late")
    lose_all_metadata(cluster)
    cluster.program = MILLPOND
    (cluster.dir / "certs/client.founded").touch()
    start_but_hosts(cluster)

    image = backup.read_bytes()
    for spoilt in (b"", image[:-4096], image[:8192], image.replace(b"early", b"earlx")):
        (tmp_path / "spoilt").write_bytes(spoilt)
        refusal = cluster.refused("metadata", "recover", "--from", tmp_path / "spoilt")
        assert "is not a whole backup" in refusal
    # A member's database has no hash.
    (tmp_path / "spoilt").write_bytes(image[:-32].replace(b"\x05early", b"\x05earlx"))
    assert "is damaged" in cluster.refused("metadata", "recover", "--from", tmp_path / "spoilt")

    assert "resume-deletion" in cluster.cli("metadata", "recover", "--from", backup).stderr
    start_with_new_credentials(cluster)
    assert disk_names(cluster) == ["early"]
    assert_same(cluster.read("early"), data)
    cluster.cli("resume-deletion")
    cluster.wait_for_health("ok")


def test_the_database_of_a_recovered_member_serves_as_a_backup(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(hosts=1)
    cluster.create("d")
    for name in "zam":
        cluster.cli("snapshot", "create", f"d@{name}")
    cluster.kill("etcd0")
    cluster.wipe("etcd0")
    cluster.start("etcd0")
    cluster.cli("metadata", "recover")
    cluster.cli("snapshot", "create", "d@b")
    cluster.down()
    shutil.copy(cluster.dir / "etcd0/member/snap/db", tmp_path / "db")
    go_back_to(cluster, tmp_path / "db")
    assert [each["name"] for each in cluster.json("snapshot", "ls", "d")] == list("zamb")


@pytest.mark.parametrize("last", ["runs", "is away"])
def test_members_with_no_quorum_are_started_afresh(
    make_cluster: Callable[..., Cluster], last: str
) -> None:
    cluster = make_cluster(etcd=3, hosts=1)
    cluster.create("kept")
    cluster.kill("etcd1", "etcd2")
    for member in ("etcd1", "etcd2"):
        cluster.wipe(member)
    if last == "is away":
        cluster.kill("etcd0")
    cluster.start("etcd1", "etcd2")
    recover_with_restarts(cluster, *(["etcd0"] if last == "runs" else []))
    assert disk_names(cluster) == ["kept"]

    cluster.up()
    cluster.wait_for_health("ok")
    assert list(cluster.dir.glob("etcd0/*/**/snap/db")) != [cluster.dir / "etcd0/member/snap/db"]
    cluster.kill("etcd1")
    cluster.create("with-its-vote")


def test_a_member_that_is_slow_to_stop_is_not_left_in_the_old_etcd(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(etcd=3, hosts=1)
    cluster.create("kept")
    cluster.kill("etcd1", "etcd2")
    for member in ("etcd1", "etcd2"):
        cluster.wipe(member)
    session = cluster.processes()["etcd0"]["pid"]
    (watcher,) = set(map(int, run("pgrep", "--session", session).stdout.split())) - {session}
    os.kill(watcher, SIGSTOP)
    with ThreadPoolExecutor() as threads:
        try:
            cluster.start("etcd1", "etcd2")
            recovery = threads.submit(recover_with_restarts, cluster, "etcd0")
            wait_until(lambda: "has been recovered" in cluster.log("manager0"), "the filling")
            assert not wait([recovery], timeout=3).done
        finally:
            os.kill(watcher, SIGCONT)
        recovery.result()
    cluster.wait_for_health("ok")
    cluster.kill("etcd1")
    cluster.create("with-its-vote")
    assert disk_names(cluster) == ["kept", "with-its-vote"]


def test_members_keep_their_data_from_a_manager_that_cannot_reach_them(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(hosts=1)
    cluster.create("kept")
    cluster.kill("manager0")
    settings, address = cluster.config.read_text(), cluster.settings()["etcd"]["etcd0"]["address"]
    cluster.config.write_text(settings.replace(address, f"127.0.0.1:{free_ports(1)}"))
    manager = subprocess.Popen([MILLPOND, "manager"], env=cluster.env)
    try:
        assert "etcd still cannot be used" in cluster.refused("metadata", "recover")
    finally:
        manager.kill()
        manager.wait()
        cluster.config.write_text(settings)
    assert cluster.processes()["etcd0"]["pid"]
    cluster.start("manager0")
    assert disk_names(cluster) == ["kept"]
