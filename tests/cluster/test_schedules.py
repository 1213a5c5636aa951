"""Schedules on real processes. Their managers' clocks are set ahead, so that no test waits."""

import os
import threading
import time
from pathlib import Path
from typing import Any, Callable

from cluster import KIB, Cluster, run, wait_until
from s3 import Bucket
from s3_relay import relay_to

FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))


def restart_ahead(cluster: Cluster, manager: str, minutes: int) -> None:
    cluster.kill(*(name for name, each in cluster.processes("manager").items() if each["pid"]))
    ahead = {"LD_PRELOAD": str(FAKETIME), "FAKETIME": f"+{minutes}m", "DONT_FAKE_MONOTONIC": "1"}
    run(cluster.program, "dev", "start", cluster.dir, manager, env=cluster.env | ahead)


def only_schedule(cluster: Cluster) -> Any:
    (schedule,) = cluster.json("schedule", "ls")
    return schedule


def test_each_night_has_one_snapshot_whichever_manager_lives(
    make_cluster: Callable[..., Cluster],
) -> None:
    cluster = make_cluster(managers=2, hosts=1)
    cluster.create("d")
    cluster.cli("snapshot", "create", "d@mine")
    in_half_a_day = time.strftime("%H:%M", time.gmtime(time.time() + 12 * 3600))
    words = ("schedule", "create", "night", "--at", in_half_a_day, "--keep-daily=2")
    assert "[backup]" in cluster.refused(*words, "--backup")
    first = cluster.json(*words)["next_run"]
    names = []
    for turn, day in enumerate((1, 2, 9)):
        cluster.write("d", 0, bytes([day]) * KIB)
        restart_ahead(cluster, f"manager{turn % 2}", day * 24 * 60)
        due = first + (day - 1) * 24 * 3600
        wait_until(lambda: only_schedule(cluster)["next_run"] > due, "the run")
        wait_until(lambda: not only_schedule(cluster)["last_run"]["failures"], "its retry")
        names.append(time.strftime("night-%Y%m%d-%H%M", time.gmtime(due)))
    assert [each["name"] for each in cluster.json("snapshot", "ls", "d")] == ["mine", *names[1:]]
    assert [cluster.read(f"d@{name}", 0, KIB)[0] for name in names[1:]] == [2, 9]
    assert "2 daily" in cluster.cli("schedule", "ls").stdout
    cluster.cli("schedule", "rm", "night", "--with-snapshots")
    assert [each["name"] for each in cluster.json("snapshot", "ls", "d")] == ["mine"]


def test_its_restore_points_expire_and_no_others(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    def points() -> list[str]:
        return sorted(each["snapshot"] for each in cluster.json("backup", "ls"))

    cluster = make_cluster(hosts=1)
    bucket.configure(cluster.config)
    restart_ahead(cluster, "manager0", 0)
    cluster.create("d")
    cluster.cli("snapshot", "create", "d@by-hand")
    cluster.cli("backup", "create", "d@by-hand")
    cluster.cli("schedule", "create", "s", "--every=1m", "--keep-last=1", "--backup")
    for minutes in (1, 2):
        newest = points()[-1]
        cluster.write("d", 0, bytes([minutes]) * KIB)
        restart_ahead(cluster, "manager0", minutes)
        wait_until(lambda: points()[-1] > newest, "a backup")
    wait_until(lambda: points()[:-1] == ["by-hand"], "expiry")
    cluster.cli("backup", "verify")
    wait_until(lambda: cluster.status()["backup"]["disks"] == 1, "the disk's lag")


def test_their_room_is_freed_though_the_manager_restarts_before_it_prunes(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    def stall_pruning(path: str) -> None:
        if path.endswith("/probe"):
            has_begun.set()
            may_go_on.wait()

    has_begun, may_go_on = threading.Event(), threading.Event()
    cluster = make_cluster(hosts=1)
    with relay_to(bucket.server) as relay:
        relay.before = stall_pruning
        bucket.configure(cluster.config, endpoint=f"http://{relay.address}")
        restart_ahead(cluster, "manager0", 0)
        cluster.create("d")
        soon = time.strftime("--at=%H:%M", time.gmtime(time.time() + 3 * 60))
        cluster.cli("schedule", "create", "s", "--every=5m", soon, "--keep-last=1", "--backup")
        try:
            for minutes in (3, 8):
                before = bucket.objects("points/")
                restart_ahead(cluster, "manager0", minutes)
                wait_until(lambda: bucket.objects("points/").keys() > before.keys(), "a backup")
            wait_until(has_begun.is_set, "an expiry")
            cluster.kill("manager0")
        finally:
            may_go_on.set()
        restart_ahead(cluster, "manager0", 8)
        wait_until(lambda: len(bucket.objects("layers/")) == 1, "the pruning")


def test_status_says_if_their_room_cannot_be_freed(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    def warnings() -> list[str]:
        return [each["why"] for each in cluster.status()["problems"] if "freed" in each["what"]]

    cluster = make_cluster(hosts=1)
    with relay_to(bucket.server) as relay:
        relay.denials["DELETE"] = "AccessDenied"
        bucket.configure(cluster.config, endpoint=f"http://{relay.address}")
        restart_ahead(cluster, "manager0", 0)
        cluster.create("d")
        # No third run may come by itself: its room would be freed only an hour later.
        soon = time.strftime("--at=%H:%M", time.gmtime(time.time() + 3 * 60))
        cluster.cli("schedule", "create", "s", "--every=5m", soon, "--keep-last=1", "--backup")
        for minutes in (3, 8):
            before = bucket.objects("points/")
            restart_ahead(cluster, "manager0", minutes)
            wait_until(lambda: bucket.objects("points/").keys() > before.keys(), "a backup")
        assert "AccessDenied" in wait_until(warnings, "a warning")[0]
        relay.denials.clear()
        restart_ahead(cluster, "manager0", 8)
        wait_until(lambda: len(bucket.objects("layers/")) == 1 and not warnings(), "its end")


def test_restore_points_are_verified_by_themselves_and_status_says_what_is_damaged(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    def warnings() -> list[str]:
        return [each["why"] for each in cluster.status()["problems"] if "restored" in each["what"]]

    cluster = make_cluster(hosts=1)
    bucket.configure(cluster.config, verify_every="1s")
    restart_ahead(cluster, "manager0", 0)
    for disk in ("d", "sound"):
        cluster.create(disk)
        cluster.write(disk, 0, os.urandom(256 * KIB))
    cluster.cli("backup", "create", "d")
    (pack,) = bucket.objects("packs/")
    cluster.cli("backup", "create", "sound")
    bucket.put(pack, (content := bucket.get(pack))[::-1])
    wait_until(lambda: cluster.status()["verification"]["points"] == 2, "a pass")
    assert pack in wait_until(warnings, "a warning")[0]
    assert "; 1 damaged" in cluster.cli("status", status=None).stdout
    bucket.put(pack, content)
    wait_until(lambda: not warnings(), "its end")
