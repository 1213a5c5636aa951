"""A process with the wrong key stops at once. One that only meets a manager with it does not."""

import os
import shutil
import subprocess
from pathlib import Path
from typing import Callable

import pytest

from cluster import MILLPOND, Cluster, run, wait_until

REFUSAL = "do not have the same key"


def config_with_another_key(cluster: Cluster, folder: Path) -> Path:
    folder.mkdir()
    shutil.copytree(cluster.dir / "certs", folder / "certs")
    (folder / "cluster.key").touch(0o600)
    (folder / "cluster.key").write_text(os.urandom(32).hex() + "\n")
    return Path(shutil.copy(cluster.config, folder))


@pytest.mark.parametrize("role", ["node", "host"])
def test_the_wrong_key_is_fatal_even_with_a_manager_down(
    make_cluster: Callable[..., Cluster], tmp_path: Path, role: str
) -> None:
    cluster = make_cluster(managers=3)
    cluster.kill(f"{role}0", "manager1")
    config = config_with_another_key(cluster, tmp_path / "other")
    config.write_text(config.read_text().replace("credential_file", "# credential_file"))
    error = run(MILLPOND, "--config", config, role, f"--name={role}0", status=1).stderr
    assert REFUSAL in error and "copy the cluster's key" in error


def test_nodes_and_hosts_wait_for_their_own_manager(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(managers=2)
    starters = [*cluster.processes("node"), *cluster.processes("host")]
    cluster.kill("manager0", "manager1", *starters)
    config = config_with_another_key(cluster, tmp_path / "other")
    stray = subprocess.Popen([MILLPOND, "--config", config, "manager", "--name=manager0"])
    try:
        starts = [
            subprocess.Popen([MILLPOND, "dev", "start", cluster.dir, name]) for name in starters
        ]
        wait_until(lambda: all(REFUSAL in cluster.log(name) for name in starters), "the refusals")
        assert "no manager can serve" in cluster.refused("disk", "ls")
        cluster.start("manager1")
        assert [start.wait() for start in starts] == [0] * len(starts)
        for name in starters:
            cluster.wait_for_member(name, up=True)
        cluster.create("a")
        cluster.write("a", 0, b"x" * 512)
    finally:
        stray.kill()
        stray.wait()
