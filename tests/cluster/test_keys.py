"""The recovery key, and a master key that is missing or wrong."""

import os
import re
from pathlib import Path

from cluster import MIB, MILLPOND, Cluster, assert_same, run, wait_until
from test_upgrade import old, sizes  # noqa: F401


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
    for name in ("manager0", "host0"):
        limits = Path(f"/proc/{cluster.processes()[name]['pid']}/limits").read_text()
        assert re.search(r"Max core file size +0 ", limits)


def test_an_upgraded_cluster_gets_keys_and_tells_of_them(old: Cluster) -> None:  # noqa: F811
    cluster, data, backup = old, os.urandom(MIB), old.dir / "backup"
    cluster.create("d", "1M")
    cluster.cli("metadata", "backup", backup)
    cluster.down()
    cluster.program = MILLPOND
    cluster.up()
    wait_until(lambda: "millpond key show" in problems(cluster), "the reminder")
    cluster.wait_for_health("ok")
    key = cluster.cli("key", "show").stdout
    wait_until(lambda: "millpond key show" not in problems(cluster), "the reminder going")
    wait_for_keystore(cluster)

    # The backup is older than the keys, and new certificates give another master key.
    cluster.down()
    for member in cluster.processes("etcd"):
        cluster.cli("metadata", "restore", backup, "--name", member)
    for file in cluster.dir.glob("certs/client.*"):
        file.unlink()
    cluster.cli("dev", "up", cluster.dir, status=None)
    wait_until(lambda: "millpond key restore" in problems(cluster), lambda: problems(cluster))
    restore(cluster, key)
    wait_until(lambda: "keystore" not in problems(cluster), lambda: problems(cluster))
    cluster.write("d", 0, data)
    assert_same(cluster.read("d", host="host1"), data)
