"""What `metadata backup` leaves beside its file."""

import os
import shutil
from pathlib import Path
from signal import SIGKILL

from cluster import Cluster, run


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
