"""Open bugs of restores through the API. Each test ends with what should hold."""

import os
import re
import time

import pytest

from api import Api
from cluster import MIB, Cluster, wait_until
from s3 import Bucket
from test_restore import OpenBug, require

BACKED_UP, LATER = b"b" * 4096, b"l" * 4096


def restart_manager(cluster: Cluster) -> None:
    cluster.kill("manager0")
    cluster.start("manager0")
    cluster.wait_for_health("ok")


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


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 74")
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
    require(api.get("restores/d")["state"] == "failed", "it is done, and has restored nothing")


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 75")
def test_a_manager_with_no_host_beside_it_has_a_disk_restored(strict: Cluster, point: str) -> None:
    whole = strict.config.read_text()
    sections = re.split(r"(?m)^(?=\[)", whole)
    strict.config.write_text("".join(each for each in sections if not each.startswith("[host.")))
    try:
        restart_manager(strict)
    finally:
        strict.config.write_text(whole)
    api = Api.operator(strict)
    api.post("restores", point=point, name="again")
    require(is_done_soon(api, "again"), "no host takes the restore")
    assert strict.read("again", 0, len(BACKED_UP)) == BACKED_UP


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 84")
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
        require(is_done_soon(api, "again"), "it waits for that host, though another is up")
    finally:
        strict.kill(host, "manager0")  # which is slow to stop during a restore
