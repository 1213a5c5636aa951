"""The whole cluster restarts: all at once, or one process at a time."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

from cluster import MIB, Cluster, assert_same, wait_until
from guest import Guest, advance, finish, start_guests


def test_killing_everything_loses_no_write_or_snapshot(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(log_size="32M")
    guests = start_guests(cluster, 3) + start_guests(cluster, 3, "host1")
    snapshots: dict[str, bytes] = {}
    for round in range(3):
        first = guests[0]
        first.stop()
        cluster.cli("snapshot", "create", name := f"{first.disk}@{round}")
        snapshots[name] = bytes(first.contents)
        guests[0] = Guest(cluster, first.disk)
        advance(guests)

        cluster.kill_all()
        cluster.up()
        finish(guests)
        for name, contents in snapshots.items():
            assert_same(cluster.read(name, host="host1"), contents, name)
        guests = [Guest(cluster, guest.disk, guest.host) for guest in guests]
    finish(guests)
    cluster.wait_for_health("ok")
    cluster.cli("check")


def test_after_a_clean_stop_a_detached_clone_needs_no_log(cluster: Cluster) -> None:
    cluster.create("golden")
    cluster.cli("snapshot", "create", "golden@v1")
    cluster.cli("clone", "golden@v1", "desk")
    data = os.urandom(4 * MIB)
    cluster.write("desk", 0, data)
    cluster.cli("disk", "detach", "desk")
    for name in cluster.processes("node"):
        cluster.cli("node", "replace-log", name)
    cluster.down()
    for name in cluster.processes("node"):
        (cluster.dir / name / "log").unlink()
    cluster.up()
    assert_same(cluster.read("desk")[: len(data)], data)
    cluster.wait_for_health("ok")


def test_a_rolling_restart_costs_guests_no_error(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(etcd=3, managers=2, log_size="32M")
    guests = start_guests(cluster, 2, reconnects=True) + start_guests(
        cluster, 2, "host1", reconnects=True
    )
    for name in cluster.processes():
        cluster.kill(name, number=signal.SIGTERM)
        cluster.start(name)
        cluster.wait_for_health("ok")
        advance(guests)
    finish(guests)
    cluster.cli("check")


def test_etcd_starts_without_a_member_only_when_told_to(
    make_cluster: Callable[..., Cluster],
) -> None:
    cluster = make_cluster(etcd=3)
    cluster.create("kept")
    assert "waiting" in cluster.refused("start-without", "etcd2")
    cluster.kill(*cluster.processes("etcd"))
    cluster.start("etcd0", "etcd1")
    log = cluster.dir / "logs" / "etcd1.log"
    wait_until(lambda: "start-without etcd2`" in log.read_text(), "etcd1 asking for etcd2")
    assert "start-without" in str(cluster.status()["problems"])
    cluster.refused("start-without", "etcd9")
    cluster.cli("start-without", "etcd2")
    absent = cluster.settings()["etcd"]["etcd2"]["address"]
    only = [f"the member of etcd at {absent} is down, so no further one may stop"]
    wait_until(lambda: [p["what"] for p in cluster.status()["problems"]] == only, "the others")
    assert "etcdctl member remove" in cluster.status()["problems"][0]["action"]
    assert [disk["name"] for disk in cluster.json("disk", "ls")] == ["kept"]
    cluster.start("etcd2")
    cluster.wait_for_health("ok")


def test_one_command_starts_the_site_without_a_machine(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(etcd=3, hosts=1, log_size="8M")
    cluster.create("d", "1M")
    data = os.urandom(4096)
    guest = cluster.open("d")
    guest.pwrite(data, 0)
    cluster.kill_all()
    with ThreadPoolExecutor(8) as threads:  # Each start waits a while for its role to serve.
        list(threads.map(cluster.start, set(cluster.processes()) - {"etcd2", "node2"}))
    wait_until(lambda: "start-without etcd2`" in cluster.log("etcd1"), "etcd1 asking for etcd2")
    assert "start-without MACHINE" in cluster.refused("metadata", "trust")
    cluster.cli("start-without", "etcd2", "node2")
    assert_same(cluster.read("d")[:4096], data)
    cluster.start("etcd2", "node2")
    cluster.wait_for_health("ok")


def test_health_is_not_ok_while_etcd_has_no_member_to_spare(
    make_cluster: Callable[..., Cluster],
) -> None:
    cluster = make_cluster(etcd=5, log_size="32M")
    members = cluster.settings()["etcd"]

    def shown(*names: str) -> bool:
        status = cluster.status()
        told = [problem["what"] for problem in status["problems"]]
        return (
            status["health"] == ("ok" if len(names) < 2 else "degraded")
            and len(told) == len(names)
            and all(members[name]["address"] in str(told) for name in names)
        )

    cluster.kill("etcd0")
    wait_until(lambda: shown("etcd0"), cluster.status)
    cluster.freeze("etcd4")
    assert cluster.status()["health"] == "degraded"
    wait_until(lambda: shown("etcd0", "etcd4"), cluster.status)
    cluster.thaw("etcd4")
    cluster.start("etcd0")
    wait_until(shown, cluster.status)


def test_a_member_whose_first_try_to_join_fails_tries_again(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(etcd=3)
    cluster.create("kept")
    cluster.kill("etcd0")
    failing = tmp_path / "bin" / "etcd"
    failing.parent.mkdir()
    tell_version = f'[ "$1" = --version ] && exec {shutil.which("etcd")} --version'
    failing.write_text(f"#!/bin/sh\n{tell_version}\nrm {failing}\nexit 1\n")
    failing.chmod(0o700)
    cluster.env["PATH"] = f"{failing.parent}:{os.environ['PATH']}"
    cluster.start("etcd0")
    assert not failing.exists()
    cluster.kill("etcd1")
    cluster.create("with-its-vote")
