"""etcd's releases, and its leader. Put another etcd first in $PATH to run any test with that."""

import itertools
import json
import os
import shutil
import subprocess
import time
from pathlib import Path
from typing import Callable

import pytest

from cluster import MIB, MILLPOND, Cluster, run, wait_until
from test_health import volume  # noqa: F401


class Outranked(AssertionError):
    """The history that was given up is the cluster's again."""


def pose_as(version: str, folder: Path, cluster: Cluster) -> dict[str, str]:
    """An environment whose etcd gives that version, and in which only etcdutl restores."""
    folder.mkdir(exist_ok=True)
    real = shutil.which("etcdutl") or shutil.which("etcdctl")
    for name, script in {
        "etcd": f'echo "etcd Version: {version}"',
        "etcdctl": 'echo "Error: unknown command" >&2; exit 1',
        "etcdutl": f'exec {real} "$@"',
    }.items():
        (folder / name).write_text(f"#!/bin/sh\n{script}\n")
        (folder / name).chmod(0o755)
    return dict(cluster.env, PATH=f"{folder}:{os.environ['PATH']}")


def test_a_release_is_checked_and_restores_with_its_own_tool(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.create("a")
    cluster.write("a", 0, b"a" * MIB)
    cluster.cli("disk", "detach", "a")
    cluster.cli("metadata", "backup", tmp_path / "backup")
    cluster.kill_all()

    env = pose_as("3.5.9", tmp_path / "bin", cluster)
    assert "3.5.9 can forget" in run(MILLPOND, "etcd", status=1, env=env).stderr
    env = pose_as("3.6.4", tmp_path / "bin", cluster)
    run(MILLPOND, "metadata", "restore", tmp_path / "backup", env=env)
    cluster.up()
    assert "back in time" in str(cluster.status()["problems"])
    assert cluster.read("a", 0, MIB) == b"a" * MIB


def test_a_member_with_a_disk_from_before_a_restore_rejoins(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(etcd=3)
    cluster.create("kept")
    cluster.cli("metadata", "backup", tmp_path / "backup")
    cluster.create("later")
    cluster.kill_all()
    for name in ("etcd0", "etcd1"):
        cluster.cli("metadata", "restore", tmp_path / "backup", "--name", name)
    cluster.up()
    cluster.cli("resume-deletion")
    cluster.wait_for_health("ok")
    assert [disk["name"] for disk in cluster.json("disk", "ls")] == ["kept"]


@pytest.mark.parametrize("wiped, day", [
    pytest.param(False, 1, id="the same day"),
    pytest.param(True, 2, id="on new drives"),
    pytest.param(True, 1, id="both", marks=pytest.mark.xfail(
        strict=True, raises=Outranked, reason="nothing tells it from the first restore"
    )),
])
def test_a_member_that_missed_a_second_restore_of_one_backup_is_a_stranger(
    make_cluster: Callable[..., Cluster], tmp_path: Path, wiped: bool, day: int
) -> None:
    def restore(name: str, day: int, *more: object, status: int = 0) -> str:
        words = ("metadata", "restore", tmp_path / "backup", "--name", name, *more)
        now = ("faketime", "--exclude-monotonic", f"2040-01-0{day} 12:00")
        return run(*now, MILLPOND, *words, env=cluster.env, status=status).stderr

    def cluster_id() -> int:
        return int(json.loads(cluster.etcdctl("get", "any", "-wjson"))["header"]["cluster_id"])

    cluster = make_cluster(etcd=3)
    members = list(cluster.processes("etcd"))
    cluster.create("kept")
    cluster.cli("metadata", "backup", tmp_path / "backup")
    cluster.kill_all()
    for name in [*members, members[0]]:  # Until it has run, a member may be restored again.
        restore(name, 1)
    cluster.up()
    cluster.create("given-up")
    first = cluster_id()
    cluster.kill_all()
    for name in members[:2]:
        if wiped:
            cluster.wipe(name)
            restore(name, day)
        else:
            assert "--attempt 2" in restore(name, day, status=1)
            restore(name, day, "--attempt", 2)
            assert "--attempt 2" in restore(name, day, status=1)
    cluster.up()
    if cluster_id() == first:
        raise Outranked
    assert [disk["name"] for disk in cluster.json("disk", "ls")] == ["kept"]


def test_a_learner_that_is_told_its_former_id_starts_again(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(etcd=3)
    # A peer that is behind gives the id that was removed. Here the first join gets a log with it.
    data = cluster.dir / "etcd0"
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin" / "etcd").write_text(f"""#!/bin/sh
case "$*" in *state=existing*)
    if mkdir {tmp_path}/misled; then
        cp -a {data}/former-member {data}/copy && mv {data}/copy {data}/member && exit
    fi;;
esac
exec {shutil.which("etcd")} "$@"
""")
    (tmp_path / "bin" / "etcd").chmod(0o755)
    cluster.kill("etcd0")
    env = dict(cluster.env, PATH=f"{tmp_path}/bin:{os.environ['PATH']}")
    run(MILLPOND, "dev", "start", cluster.dir, "etcd0", env=env)
    assert (tmp_path / "misled").exists()
    cluster.wait_for_health("ok")


def test_a_leader_on_a_slow_disk_hands_over(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(etcd=3)
    names = {member["address"]: name for name, member in cluster.settings()["etcd"].items()}
    numbers = itertools.count()

    def leader() -> str | None:
        for member in json.loads(cluster.etcdctl("endpoint", "status", "--cluster", "-wjson")):
            if member["Status"]["header"]["member_id"] == member["Status"].get("leader"):
                return str(names[member["Endpoint"].removeprefix("https://")])
        return None

    def has_handed_over() -> bool:
        cluster.create(f"disk{next(numbers)}")
        return leader() not in (None, slow)

    slow = wait_until(leader, "a leader")
    # Short of the second after which the others would elect another by themselves.
    delay = ["-etrace=fdatasync", "-einject=fdatasync:delay_enter=300ms", "-o", os.devnull]
    pid = cluster.processes()[slow]["pid"]
    with subprocess.Popen(["strace", "-qf", *delay, f"-p{pid}"]) as tracer:
        try:
            wait_until(has_handed_over, "another leader")
        finally:
            tracer.terminate()
    assert "ms to sync" in cluster.log("manager0")


class CalledOk(Exception):
    """The one failure that the test of an open bug may have."""


@pytest.mark.parametrize("apart", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=CalledOk, reason="only a manager at its address looks at its drive"))])
def test_health_is_not_ok_while_a_members_file_system_is_full(
    make_cluster: Callable[..., Cluster], volume: Path, apart: bool  # noqa: F811
) -> None:
    def is_named() -> bool:
        status = cluster.status()
        return status["health"] == "degraded" and "has no room" in str(status["problems"])

    cluster = make_cluster(hosts=1)
    if apart:
        cluster.kill_all()
        address = cluster.settings()["etcd"]["etcd0"]["address"]
        elsewhere = address.replace("127.0.0.1", "localhost")
        cluster.config.write_text(cluster.config.read_text().replace(address, elsewhere))
        cluster.up()
        cluster.wait_for_health("ok")
    # The volume is too small for the member's files, so it gets only their folder.
    (volume / "member").symlink_to(cluster.dir / "moved" / "member")
    (cluster.dir / "etcd0").rename(cluster.dir / "moved")
    (cluster.dir / "etcd0").symlink_to(volume)
    run("fallocate", "--length=64M", volume / "filler")
    if apart:
        time.sleep(4)  # Twice as long as it takes to show otherwise.
        if cluster.status()["health"] == "ok":
            raise CalledOk
    wait_until(is_named, "status naming it")
    (volume / "filler").unlink()
    cluster.wait_for_health("ok")


@pytest.mark.parametrize("members", [2, pytest.param(1, marks=pytest.mark.xfail(
    strict=True, raises=CalledOk, reason="a cluster with one member could then never be ok"))])
def test_health_is_not_ok_with_too_few_members_to_spare_one(
    make_cluster: Callable[..., Cluster], members: int
) -> None:
    cluster = make_cluster(etcd=members, hosts=1)

    def is_decided() -> bool:
        status = cluster.status()
        if status["health"] == "ok":
            raise CalledOk
        return any("no member of etcd may stop" in each["what"] for each in status["problems"])

    wait_until(is_decided, "a verdict on etcd")
