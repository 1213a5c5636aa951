"""A cluster whose master key 0.8.0 derived from cluster.key gets another."""

import os
from pathlib import Path

import pytest

import test_upgrade
from cluster import MILLPOND, Cluster, run, wait_until
from test_keys import OWN_ETCD, problems, restore, wait_for_keystore
from test_upgrade import RELEASE, assert_stored, store_a_family

FIRST_TO_ENCRYPT = RELEASE.parents[1] / "0.8.0" / "millpond"
sizes = test_upgrade.sizes


def replace_the_key(cluster: Cluster, new: Path) -> None:
    def wait_for(words: str, shown: bool) -> None:
        wait_until(lambda: (words in problems(cluster)) == shown, lambda: problems(cluster))

    wait_for("upgrade", False)
    wait_for("any machine's files give the master key", True)
    former = cluster.cli("key", "show").stdout
    for unfit in ("master.key", "cluster.key", "millpond.toml", "absent"):
        cluster.refused("key", "replace", cluster.dir / unfit)
    assert (cluster.dir / "master.key").read_text() == former

    cluster.kill("manager1")
    cluster.cli("key", "replace", new)
    wait_for("the new master key is not in use yet", True)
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


@pytest.mark.skipif(not FIRST_TO_ENCRYPT.exists(), reason="run scripts/build-release")
def test_a_master_key_that_every_machine_had_is_replaced(
    tmp_path: Path, sizes: dict[str, str]
) -> None:
    cluster = Cluster(tmp_path / "pond")
    (new := tmp_path / "recovery.key").write_text(os.urandom(32).hex() + "\n")
    try:
        cluster.program = str(RELEASE)
        cluster.up(managers=2, **sizes, pool_size="1G", node_cache="8M")
        cluster.down()
        (own_etcd := cluster.dir / "own-etcd.toml").write_text(OWN_ETCD)
        run(MILLPOND, "--config", own_etcd, "key", "pin")
        cluster.program = str(FIRST_TO_ENCRYPT)
        cluster.up()
        stored = store_a_family(cluster)
        cluster.program = MILLPOND
        assert "finish the upgrade" in cluster.refused("key", "replace", new)
        cluster.down()
        cluster.up()
        assert "metadata backup" not in str(cluster.status()["problems"])
        replace_the_key(cluster, new)
        assert "metadata backup" in str(cluster.status()["problems"])

        cluster.kill_all()
        next(cluster.dir.glob("master.key.former*")).unlink()
        (cluster.dir / "cluster.key").write_text(os.urandom(32).hex())
        cluster.up()
        assert_stored(cluster, stored, "host0")
        cluster.cli("check")
    finally:
        cluster.destroy()
