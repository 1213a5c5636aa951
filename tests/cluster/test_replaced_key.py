"""A cluster whose master key 0.8.0 derived from cluster.key gets another."""

import os
from pathlib import Path
from typing import Callable

from cluster import MIB, Cluster, wait_until
from stored import SHAPE, become_one_before_encryption, change_cluster_key, derive_master_key
from test_keys import problems, restore, wait_for_keystore
from test_upgrade import assert_stored, replace_master_key


def replace_the_key(cluster: Cluster, new: Path) -> None:
    def wait_for(words: str, shown: bool) -> None:
        wait_until(lambda: (words in problems(cluster)) == shown, lambda: problems(cluster))

    wait_for("upgrade", False)
    wait_for("any machine's files give the master key", True)
    assert "must first be replaced" in cluster.refused("tenant", "create", "acme")
    assert "millpond key replace" in cluster.refused("cluster-key", "add")
    former = cluster.cli("key", "show").stdout
    for unfit in ("master.key", "cluster.key", "millpond.toml", "absent"):
        cluster.refused("key", "replace", cluster.dir / unfit)
    assert (cluster.dir / "master.key").read_text() == former

    cluster.kill("manager1")
    cluster.cli("key", "replace", new)
    wait_for("the new master key is not in use yet", True)
    assert "is being replaced" in cluster.refused("tenant", "create", "acme")
    assert cluster.cli("key", "show").stdout == former
    cluster.kill_all()
    cluster.up()
    wait_until(lambda: cluster.cli("key", "show").stdout == new.read_text(), "the new key")
    cluster.kill_all()
    cluster.up()
    wait_for("master key", False)

    cluster.cli("key", "replace", new)
    (kept,) = cluster.dir.glob("master.key.former*")
    assert "only once" in cluster.refused("key", "replace", kept)
    assert "not this cluster's" in restore(cluster, former, status=1)


def test_a_replacement_that_was_given_up_lets_no_wrong_key_in(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "pond")
    (new := tmp_path / "recovery.key").write_text(os.urandom(32).hex())
    try:
        cluster.up(managers=2, log_size="16M", pool_size="1G")
        wait_for_keystore(cluster)
        former = cluster.cli("key", "show").stdout
        cluster.kill("manager1")
        cluster.cli("key", "replace", new)
        restore(cluster, former)
        (cluster.dir / "master.key").write_text(os.urandom(32).hex())
        cluster.start("manager1")
        wait_until(lambda: problems(cluster).count("fingerprint") == 2, lambda: problems(cluster))
        restore(cluster, former)
    finally:
        cluster.destroy()


def test_a_master_key_that_every_machine_had_is_replaced(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(**SHAPE, managers=2)
    (new := tmp_path / "recovery.key").write_text(os.urandom(32).hex() + "\n")
    stored = become_one_before_encryption(cluster)
    derive_master_key(cluster, source := os.urandom(32).hex())
    cluster.up()
    wait_for_keystore(cluster)
    wait_until(lambda: cluster.status()["pool"]["unencrypted_bytes"] == 0, "the conversion")
    cluster.down()
    change_cluster_key(cluster, source)
    cluster.up()
    replace_the_key(cluster, new)
    cluster.cli("tenant", "create", "acme")
    cluster.create("acme:d", MIB)
    cluster.write("acme:d", 0, stored.setdefault("acme:d", os.urandom(MIB)))

    cluster.kill_all()
    next(cluster.dir.glob("master.key.former*")).unlink()
    change_cluster_key(cluster, os.urandom(32).hex())
    cluster.up()
    assert_stored(cluster, {cluster.attach(name): data for name, data in stored.items()}, "host0")
    cluster.cli("check")


def test_the_master_key_is_not_replaced_while_a_tenant_has_a_key(
    cluster: Cluster, tmp_path: Path
) -> None:
    (new := tmp_path / "recovery.key").write_text(os.urandom(32).hex() + "\n")
    cluster.cli("tenant", "create", "acme")
    former = (cluster.dir / "master.key").read_text()
    assert "once there are tenants" in cluster.refused("key", "replace", new)
    assert [file.read_text() for file in cluster.dir.glob("master.key*")] == [former]
    cluster.cli("tenant", "rm", "acme", "--erase")
    cluster.cli("key", "replace", new)
    wait_until(lambda: cluster.cli("key", "show").stdout == new.read_text(), "the new key")


def test_what_is_written_under_the_second_key_counts_for_default(cluster: Cluster) -> None:
    wait_for_keystore(cluster)
    replace_master_key(cluster)
    cluster.create("d", MIB)
    for _ in range(2):  # The second opening finds the key's number in the disk's record.
        cluster.write("d", 0, os.urandom(MIB))
        cluster.cli("disk", "detach", "d")
    wait_until(lambda: cluster.json("tenant", "info", "default")["io"]["written_bytes"] == 2 * MIB,
               "its usage")
