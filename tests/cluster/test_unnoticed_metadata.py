"""Metadata that looks sound to etcd, and must not be served."""

import base64
import re
from typing import Callable

from cluster import MIB, Cluster, assert_same, wait_until
from test_damaged_metadata import DATA, connect, database, make_with_a_disk, stop_everything


def test_a_damaged_revision_in_a_lone_member_is_noticed(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_with_a_disk(make_cluster, 1)
    stop_everything(cluster)
    # The key is followed by the revisions of its creation and of its last change.
    stored = re.compile(rb"(millpond/name/keptdisk\x10[\x80-\xff]*.\x18)(.)", re.DOTALL)
    damaged, count = stored.subn(lambda found: found[1] + bytes([found[2][0] ^ 1]),
                                 database(cluster).read_bytes())
    assert count
    database(cluster).write_bytes(damaged)
    cluster.start("etcd0", "manager0")
    wait_until(lambda: "damaged" in str(cluster.status()["problems"]), "status naming it", 30)

    # The manual's remedy.
    call, key = connect(cluster, "etcd0"), base64.b64encode(b"millpond/name/keptdisk").decode()
    call("kv/put", key=key, value=call("kv/range", key=key)["kvs"][0]["value"])
    cluster.up()
    assert_same(cluster.read("keptdisk", 0, MIB), DATA)
