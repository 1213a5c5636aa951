"""Snapshots of many disks in one command, and a check that is resumed."""

from __future__ import annotations

import json

from cluster import Cluster


def test_a_night_of_snapshots_is_taken_finished_and_removed(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    for name in ("desk-a", "desk-b", "server"):
        cluster.create(name)
        cluster.write(name, 0, name.encode().ljust(512))
    taken = cluster.cli("snapshot", "create-each", "mon", "--prefix=desk-")
    assert taken.stdout == "Took 2 snapshots.\n"
    cluster.write("desk-a", 0, bytes(512))

    again = cluster.cli("snapshot", "create-each", "mon", "--all", "--json", status=3)
    results = {each["name"]: each["result"] for each in json.loads(again.stdout)}
    assert results == {"desk-a@mon": "failed", "desk-b@mon": "failed", "server@mon": "done"}
    skipped = cluster.cli("snapshot", "create-each", "mon", "desk-a", "server", "--skip-existing")
    assert skipped.stdout == "Took 0 snapshots; 2 disks had one already.\n"
    assert cluster.read("desk-a@mon", 0, 512) == b"desk-a".ljust(512)

    cluster.cli("snapshot", "rm-each", "mon", status=2)
    cluster.cli("snapshot", "rm-each", "mon", "--prefix", "", status=2)
    cluster.cli("snapshot", "rm-each", "mon", "server", "--all", status=2)
    assert cluster.cli("snapshot", "rm-each", "mon", "--all").stdout == "Removed 3 snapshots.\n"


def test_a_tenant_chooses_only_its_own_disks(shared_cluster: Cluster) -> None:
    def chosen(*words: str) -> list[str]:
        return [each["name"] for each in cluster.json(*words)]

    cluster = shared_cluster
    cluster.cli("tenant", "create", "acme")
    for name in ("acme:web", "acme-like"):
        cluster.create(name)
    assert chosen("snapshot", "create-each", "tue", "--prefix=acme") == ["acme-like@tue"]
    for choice in ("--all", "--prefix=w", "web"):
        for verb in ("create-each", "rm-each"):
            assert chosen("--tenant=acme", "snapshot", verb, "tue", choice) == ["web@tue"]
    assert len(cluster.json("snapshot", "ls", "acme-like")) == 1


def test_with_nothing_to_resume_a_check_is_whole(shared_cluster: Cluster) -> None:
    shared_cluster.create("checked")
    report = shared_cluster.json("check", "--resume")
    assert report["faults"] == [] and report["layers"] > 0
