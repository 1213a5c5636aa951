"""etcd's releases, and its leader. Put another etcd first in $PATH to run any test with that."""

import itertools
import json
import os
import shutil
import subprocess
from pathlib import Path
from signal import SIGTERM
from typing import Callable

import pytest

from cluster import MILLPOND, Cluster, run, wait_until
from test_health import volume  # noqa: F401


def pose_as(version: str, folder: Path, cluster: Cluster) -> dict[str, str]:
    """An environment whose etcd gives that version."""
    folder.mkdir(exist_ok=True)
    (folder / "etcd").write_text(f'#!/bin/sh\necho "etcd Version: {version}"\n')
    (folder / "etcd").chmod(0o755)
    return dict(cluster.env, PATH=f"{folder}:{os.environ['PATH']}")


def test_debian_13s_release_is_accepted_but_no_step_from_it_to_3_6(
    cluster: Cluster, tmp_path: Path
) -> None:
    def start(version: str, status: int) -> str:
        env = pose_as(version, tmp_path / "bin", cluster)
        return run(MILLPOND, "etcd", status=status, env=env).stderr

    cluster.kill_all()
    assert "3.5.9 is too old" in start("3.5.9", 1)
    start("3.5.16", 0)
    assert "first run 3.5.26" in start("3.6.4", 1)
    start("3.5.26", 0)
    start("3.6.4", 0)


def test_a_member_that_has_restarted_is_not_called_down(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(etcd=3, managers=1)
    for name in cluster.processes("etcd"):
        cluster.wait_for_health("ok")
        cluster.kill(name, number=SIGTERM)
        cluster.start(name)
        assert "is down" not in str(cluster.status()["problems"])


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


@pytest.mark.parametrize("apart", [False, True])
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
    wait_until(is_named, "status naming it")
    (volume / "filler").unlink()
    cluster.wait_for_health("ok")


def needs_every_member(cluster: Cluster) -> bool:
    status = cluster.status()
    is_said = any("no member of etcd may stop" in each["what"] for each in status["problems"])
    assert not is_said or status["health"] != "ok"
    return is_said


def test_status_warns_of_a_lone_member_of_etcd(cluster: Cluster) -> None:
    assert len(cluster.processes("etcd")) == 1
    assert "no member of etcd may stop" in str(cluster.status()["problems"])


def test_health_is_not_ok_with_two_members(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(etcd=2, hosts=1)
    wait_until(lambda: needs_every_member(cluster), "a verdict on etcd")
