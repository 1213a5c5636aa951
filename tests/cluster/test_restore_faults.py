"""Restores through the API, while names change and hosts fail or are absent."""

import os
import re
import time
from typing import Callable

import pytest

from api import Api
from cluster import MIB, Cluster, wait_until
from s3 import Bucket

BACKED_UP, LATER = b"b" * 4096, b"l" * 4096


def restart_manager(cluster: Cluster, name: str = "manager0") -> None:
    cluster.kill(name)
    cluster.start(name)
    cluster.wait_for_health("ok")


def restart_without_hosts(cluster: Cluster, manager: str = "manager0") -> None:
    whole = cluster.config.read_text()
    sections = re.split(r"(?m)^(?=\[)", whole)
    cluster.config.write_text("".join(each for each in sections if not each.startswith("[host.")))
    try:
        restart_manager(cluster, manager)
    finally:
        cluster.config.write_text(whole)


def is_done_soon(api: Api, name: str) -> bool:
    """One that cannot go on ends only after a minute, if at all."""
    path, deadline = f"restores/{name}", time.monotonic() + 15
    wait_until(lambda: api.get(path)["ended"] or time.monotonic() > deadline, "the restore's end")
    return bool(api.get(path)["state"] == "done")


@pytest.fixture
def point(strict: Cluster, bucket: Bucket) -> str:
    """The name of a restore point of `d`."""
    bucket.configure(strict.config)
    restart_manager(strict)
    strict.write("d", 0, BACKED_UP)
    strict.cli("backup", "create", "d")
    return Api.operator(strict, "lister").names("restore-points")[0]


def test_a_restore_fails_if_the_original_gets_its_name_back(strict: Cluster, point: str) -> None:
    api = Api.operator(strict)
    strict.write("d", 0, LATER)
    strict.cli("disk", "detach", "d")
    strict.cli("disk", "rename", "d", "aside")
    strict.kill("host0", "host1")  # so that the restore waits
    for host in ("host0", "host1"):
        strict.wait_for_member(host, up=False)
    api.post("restores", point=point)
    strict.cli("disk", "rename", "aside", "d")
    strict.start("host0", "host1")
    wait_until(lambda: api.get("restores/d")["ended"], "the restore's end")
    assert strict.read("d", 0, len(LATER)) == LATER
    assert api.get("restores/d")["state"] == "failed", "it is done, and has restored nothing"


def test_a_manager_with_no_host_has_another_restore_the_disk(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    cluster = make_cluster(managers=2)
    cluster.create("d", "1M")
    bucket.configure(cluster.config)
    managers = sorted(cluster.processes("manager"))
    for manager in managers:
        restart_manager(cluster, manager)
    cluster.write("d", 0, BACKED_UP)
    cluster.cli("backup", "create", "d")
    api = Api.operator(cluster)
    (name,) = api.names("restore-points")
    for bare, other in (managers, managers[::-1]):  # One of them leads restores.
        restart_manager(cluster, other)
        restart_without_hosts(cluster, bare)
        api.post("restores", point=name, name=bare)
        assert is_done_soon(api, bare)
        assert cluster.read(bare, 0, len(BACKED_UP)) == BACKED_UP


def test_a_restore_leaves_a_frozen_host(strict: Cluster, point: str) -> None:
    api = Api.operator(strict)
    strict.write("d", 0, os.urandom(MIB))
    strict.cli("backup", "create", "d")
    (larger,) = set(api.names("restore-points")) - {point}
    api.patch("", disk_bandwidth=4096)  # so that it is still under way
    api.post("restores", point=larger, name="again")
    host = wait_until(lambda: "again" in api.names() and strict.owner("again"), "its host")
    strict.freeze(host)
    try:
        api.patch("", disk_bandwidth=0)
        assert is_done_soon(api, "again"), "it waits for that host, though another is up"
    finally:
        strict.kill(host)
