"""A snapshot's printed name tells nothing of other disks."""

from __future__ import annotations

import os
import re
import struct
from pathlib import Path
from socket import AF_UNIX, socket as Socket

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


def test_a_bitmap_is_never_of_another_snapshot(shared_cluster: Cluster) -> None:
    def counted(text: bytes) -> bytes:
        return struct.pack(">I", len(text)) + text

    def is_granted(option: int, payload: bytes = b"") -> bool:
        wire.sendall(b"IHAVEOPT" + struct.pack(">I", option) + counted(payload))
        while True:
            kind, length = struct.unpack(">12xII", replies.read(20))
            replies.read(length)
            if kind == 1 or kind >> 31:
                return bool(kind == 1)

    go, structured_replies, set_context = 7, 8, 10
    bitmap = struct.pack(">I", 1) + counted(b"qemu:dirty-bitmap:base")
    shared_cluster.create("remade", "1M")
    for snapshot in ("remade@base", "remade@now"):
        shared_cluster.cli("snapshot", "create", snapshot)
    name = counted(shared_cluster.export_for("remade@now").encode())
    with Socket(AF_UNIX) as wire, wire.makefile("rb") as replies:
        wire.connect(shared_cluster.socket())
        replies.read(18)
        wire.sendall(struct.pack(">I", 3))
        assert is_granted(structured_replies) and is_granted(set_context, name + bitmap)
        for verb in ("rm", "create"):
            shared_cluster.cli("snapshot", verb, "remade@now")
        assert not is_granted(go, name + bytes(2))
        name = counted(shared_cluster.export_for("remade@now").encode())
        assert is_granted(set_context, name + bitmap) and is_granted(go, name + bytes(2))
