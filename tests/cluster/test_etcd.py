"""etcd's releases, and its leader. Put another etcd first in $PATH to run any test with that."""

import itertools
import json
import os
import shutil
import subprocess
from pathlib import Path
from typing import Callable

from cluster import MIB, MILLPOND, Cluster, run, wait_until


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
