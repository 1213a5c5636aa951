"""Clients that a host misjudges. Each test states what should hold, and is expected to fail."""

from __future__ import annotations

import pytest

from cluster import Cluster
from test_holds import Vm


class Unmet(Exception):
    """Only this counts as the expected failure, so a broken set-up does not."""


def expect(holds: bool) -> None:
    if not holds:
        raise Unmet


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=Unmet, reason=reason)


@known("a snapshot's plain name opens whichever snapshot has it now")
def test_a_plain_snapshot_name_is_not_swapped_under_its_reader(cluster: Cluster) -> None:
    cluster.create("d", "1M")
    cluster.cli("snapshot", "create", "d@s")
    cluster.write("d", 0, b"\1" * 4096)
    reader = Vm(cluster.socket(), "d@s", delay=5, read_only=True)
    try:
        assert reader.does("read -P 0")
        cluster.kill("host0")
        cluster.start("host0")
        cluster.wait_for_member("host0", up=True)
        cluster.cli("snapshot", "rm", "d@s")
        cluster.cli("snapshot", "create", "d@s")
        expect(not reader.does("read -P 1"))
    finally:
        reader.kill()
