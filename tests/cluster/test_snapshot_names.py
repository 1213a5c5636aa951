"""A snapshot's printed name tells nothing of other disks."""

from __future__ import annotations

import os
import re
from pathlib import Path

import nbd

from clients import Clients
from cluster import Cluster, assert_same


def has_bitmap(cluster: Cluster, name: str, base: str) -> bool:
    client = nbd.NBD()
    client.add_meta_context(context := f"qemu:dirty-bitmap:{base}")
    client.connect_uri(cluster.uri(name))
    return bool(client.can_meta_context(context))


def test_a_made_up_id_is_refused_alike_whatever_exists(strict: Cluster, clients: Clients) -> None:
    strict.create("alice")
    strict.cli("snapshot", "create", "alice@monday")
    refusals = {
        re.sub(r"\w+@\w+", "", clients.vm(f"{name}~0000000000000001").refusal)
        for name in ("alice@monday", "alice@friday", "carol@friday")
    }
    assert len(refusals) == 1 and "Start afresh" in refusals.pop()


def test_a_bitmap_against_another_disk_needs_its_printed_name(
    strict: Cluster, tmp_path: Path
) -> None:
    strict.create("other", "1M")
    for name in ("d@image", "other@secret"):
        strict.cli("snapshot", "create", name)
    strict.cli("clone", "d@image", "desk")
    strict.cli("snapshot", "create", "desk@mon")
    strict.write("desk", 0, os.urandom(4096))
    strict.cli("snapshot", "create", "desk@tue")
    own = strict.attach("desk@tue")
    for base in ("mon", "desk@mon", "d@image"):
        assert has_bitmap(strict, own, base)
    assert not has_bitmap(strict, own, "other@secret")
    assert not has_bitmap(strict, own, "other@secret~0000000000000001")
    assert not has_bitmap(strict, own.replace("desk", "other"), "secret")
    assert has_bitmap(strict, own, strict.attach("other@secret"))

    strict.cli("disk", "export-diff", "desk@tue", tmp_path / "diff", "--from", "other@secret")
    strict.cli("disk", "import-diff", "other", tmp_path / "diff")
    assert_same(strict.read("other"), strict.read("desk"))
