"""What `metadata backup` leaves beside its file, and what `status` says of it."""

import os
import shutil
from pathlib import Path
from signal import SIGKILL

from cluster import MIB, MILLPOND, Cluster, run, wait_until
from test_upgrade import old, sizes  # noqa: F401


def test_a_backup_spares_a_file_of_etcdctls_unfinished_name(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    (tmp_path / "b.part").write_text("precious")
    shared_cluster.cli("metadata", "backup", tmp_path / "b")
    assert (tmp_path / "b.part").read_text() == "precious"


def test_a_backup_that_was_killed_can_be_repeated(shared_cluster: Cluster, tmp_path: Path) -> None:
    cluster, folder, stand_in = shared_cluster, tmp_path / "backups", tmp_path / "etcdctl"
    folder.mkdir()
    stand_in.write_text(
        f'#!/bin/sh\n[ "$2" = save ] || exec {shutil.which("etcdctl")} "$@"\n'
        'echo half >"$3.part"\nkill -9 $PPID\n')
    stand_in.chmod(0o755)
    env = dict(cluster.env, PATH=f"{tmp_path}:{os.environ['PATH']}")
    run(cluster.program, "metadata", "backup", folder / "b", env=env, status=-SIGKILL)
    assert not (folder / "b").exists()
    cluster.cli("metadata", "backup", folder / "b")
    assert os.listdir(folder) == ["b"]


def test_status_says_when_data_has_been_freed_since_the_backup(cluster: Cluster) -> None:
    assert "no backup is on record" in cluster.cli("status").stdout
    cluster.create("d", "1M")
    cluster.write("d", 0, os.urandom(MIB))
    cluster.cli("disk", "detach", "d")
    cluster.cli("metadata", "backup", cluster.dir / "db")
    assert not cluster.status()["metadata_backup"]["outdated"]
    cluster.cli("disk", "rm", "d")
    wait_until(lambda: cluster.status()["pool"]["used_bytes"] == 0, "the cleaner")
    assert cluster.status()["metadata_backup"]["outdated"]


def test_status_says_that_the_conversion_has_outdated_the_backup(
    old: Cluster  # noqa: F811
) -> None:
    old.create("d", "1M")
    old.write("d", 0, os.urandom(MIB))
    old.cli("disk", "detach", "d")
    old.cli("metadata", "backup", old.dir / "db")
    old.kill_all()
    old.program = MILLPOND
    old.up()
    wait_until(lambda: old.status()["pool"]["unencrypted_bytes"] == 0, "the conversion")
    assert "metadata backup" in str(old.status()["problems"])
    old.cli("metadata", "backup", old.dir / "new-db")
    assert "metadata backup" not in str(old.status()["problems"])


def test_a_restore_does_not_make_an_earlier_backup_look_whole(cluster: Cluster) -> None:
    cluster.create("d", "1M")
    cluster.write("d", 0, os.urandom(MIB))
    cluster.cli("disk", "detach", "d")
    for name in ("earlier", "later"):
        cluster.cli("metadata", "backup", cluster.dir / name)
    cluster.cli("disk", "rm", "d")
    wait_until(lambda: cluster.status()["pool"]["used_bytes"] == 0, "the cleaner")
    cluster.kill_all()
    cluster.cli("metadata", "restore", cluster.dir / "later")
    cluster.up()
    assert cluster.status()["metadata_backup"]["outdated"]
