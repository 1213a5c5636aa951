"""The recovery key, and a master key that is missing or wrong."""

import os
import re
import resource
import signal
import subprocess
from pathlib import Path
from typing import Callable

import pytest

from cluster import MIB, MILLPOND, Cluster, assert_same, run, wait_until
from stored import SHAPE, become_one_before_encryption, derive_master_key

WITHOUT_MASTER_KEY = """
etcd.e = {address = "e:1", peer_address = "e:2", dir = "etcd"}
manager.m = {address = "m:1"}
"""


def restore(cluster: Cluster, key: str, status: int = 0) -> str:
    return run(MILLPOND, "key", "restore", input=key, env=cluster.env, status=status).stderr


def problems(cluster: Cluster) -> str:
    return str(cluster.status()["problems"])


def wait_for_keystore(cluster: Cluster) -> None:
    def is_on(node: str) -> bool:
        with open(cluster.dir / node / "pool", "rb") as pool:
            return any(pool.read(4096)[128:])

    wait_until(lambda: all(is_on(f"node{n}") for n in range(3)), "every node having the keystore")


def test_the_recovery_key_puts_a_missing_or_wrong_master_key_right(cluster: Cluster) -> None:
    data = os.urandom(MIB)
    cluster.create("d", "1M")
    cluster.write("d", 0, data)
    wait_for_keystore(cluster)
    key, other = cluster.cli("key", "show").stdout, os.urandom(32).hex()
    file = cluster.dir / "master.key"
    assert "not this cluster's recovery key" in restore(cluster, other, status=1)
    assert "hexadecimal" in restore(cluster, key[1:], status=1)
    assert file.read_text() == key

    for cause in ("fingerprint", str(file)):
        cluster.kill_all()
        if cause == "fingerprint":
            file.write_text(other)
        else:
            file.unlink()
        cluster.start(*cluster.processes())
        wait_until(lambda: cause in problems(cluster), lambda: problems(cluster))
        assert cluster.status()["health"] == "unavailable"
        assert "millpond key restore" in problems(cluster)
        assert cluster.cli("key", "show", status=1).stdout == ""
        assert "millpond key restore" in cluster.refused("disk", "export", "d", cluster.dir / "d")
        restore(cluster, key)
        cluster.wait_for_health("ok")
        assert_same(cluster.read("d", host="host1"), data)

    assert [kept.read_text() for kept in cluster.dir.glob("master.key.*")] == [other]
    assert not any(key.strip() in cluster.log(name) for name in cluster.processes())


@pytest.mark.parametrize("role", ["manager", "host"])
def test_a_crash_leaves_no_core_file_whatever_the_limit(cluster: Cluster, role: str) -> None:
    """A handler that the kernel pipes cores to is bound by no limit."""
    cluster.kill(name := f"{role}0")
    words = [MILLPOND, "--config", str(cluster.config), role, "--name", name]
    with subprocess.Popen(words, cwd=cluster.dir, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr
        next(line for line in process.stderr if re.search("listens at|serves NBD", line))
        most = resource.getrlimit(resource.RLIMIT_CORE)[1]
        resource.prlimit(process.pid, resource.RLIMIT_CORE, (most, most))
        process.send_signal(signal.SIGABRT)
        ending = os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
    assert ending and ending.si_code == os.CLD_KILLED


def test_a_derived_master_key_outlasts_its_source(make_cluster: Callable[..., Cluster]) -> None:
    cluster, data = make_cluster(**SHAPE), os.urandom(MIB)
    become_one_before_encryption(cluster)
    cluster.up()
    wait_for_keystore(cluster)
    cluster.create("d", "1M")
    cluster.write("d", 0, data)
    cluster.down()
    for file in cluster.dir.glob("certs/client.*"):
        file.unlink()
    cluster.up()
    assert_same(cluster.read("d"), data)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_leaves_a_pinned_key_to_the_user_of_the_roles(tmp_path: Path) -> None:
    (config := tmp_path / "millpond.toml").write_text(WITHOUT_MASTER_KEY)
    (tmp_path / "certs").mkdir()
    for key in ("cluster.key", "certs/client.key"):
        (tmp_path / key).touch(0o600)
        (tmp_path / key).write_text(os.urandom(32).hex())
    run(MILLPOND, "--config", config, "key", "pin")
    os.chown(tmp_path / "cluster.key", 1, 1)
    run(MILLPOND, "--config", config, "key", "pin")
    assert (tmp_path / "master.key").stat().st_uid == 1


def test_no_keystore_is_made_from_the_key_that_every_machine_has(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(**SHAPE)
    stored = become_one_before_encryption(cluster)
    derive_master_key(cluster, (cluster.dir / "cluster.key").read_text())
    cluster.start(*cluster.processes())
    wait_until(lambda: "comes from cluster.key" in problems(cluster), lambda: problems(cluster))
    assert cluster.status()["health"] == "unavailable"
    assert "no recovery key yet" in cluster.refused("key", "show")
    restore(cluster, key := os.urandom(32).hex())
    wait_for_keystore(cluster)
    assert cluster.cli("key", "show").stdout.strip() == key
    cluster.wait_for_health("ok")
    assert_same(cluster.read(cluster.attach("desk")), stored["desk"])


def test_an_upgraded_cluster_gets_keys_and_tells_of_them(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(**SHAPE)
    stored = become_one_before_encryption(cluster)
    cluster.up()
    wait_until(lambda: "millpond key show" in problems(cluster), "the reminder")
    cluster.wait_for_health("ok")
    key = cluster.cli("key", "show").stdout
    wait_until(lambda: "millpond key show" not in problems(cluster), "the reminder going")
    wait_for_keystore(cluster)

    # New certificates give another master key.
    cluster.down()
    for file in (*cluster.dir.glob("certs/client.*"), cluster.dir / "master.key"):
        file.unlink()
    cluster.cli("dev", "up", cluster.dir, status=None)
    wait_until(lambda: "millpond key restore" in problems(cluster), lambda: problems(cluster))
    restore(cluster, key)
    wait_until(lambda: "keystore" not in problems(cluster), lambda: problems(cluster))
    assert_same(cluster.read(cluster.attach("desk")), stored["desk"])
