"""A block that is bad on every copy costs its own bytes, and nothing more."""

import random

import nbd
import pytest

import pieces
from cluster import KIB, MIB

BLOCK = 4 * KIB
DOOMED = random.Random(1).randbytes(BLOCK)  # nothing else here fails to compress


def spoil_every_copy(cluster, length=BLOCK):
    pieces.spoil_every_copy(cluster, length)
    # The nodes still have it in memory, and so does the host that wrote it.
    holders = ["host0", *(f"node{number}" for number in range(3))]
    cluster.kill(*holders)
    cluster.start(*holders)
    cluster.wait_for_health("ok")


def expect_lost(client, length, offset):
    with pytest.raises(nbd.Error) as failure:
        client.pread(length, offset)
    assert failure.value.errno == "EIO"


def test_a_write_to_a_part_of_it_is_kept_and_the_rest_stays_an_error(make_cluster, tmp_path):
    cluster = make_cluster(pool_size="64M", log_size="32M")
    cluster.create("d", MIB)
    client = cluster.open("d")
    client.pwrite(b"a" * BLOCK + DOOMED + b"c" * BLOCK, 0)
    client.shutdown()
    cluster.cli("disk", "detach", "d")
    spoil_every_copy(cluster)

    client = cluster.open("d", "host1")
    client.pwrite(b"w" * 512, BLOCK)
    client.pwrite(b"e" * 512, 0)
    for _ in range(2):  # from the log, and then from the pool
        assert client.pread(BLOCK + 512, 0) == b"e" * 512 + b"a" * (BLOCK - 512) + b"w" * 512
        expect_lost(client, 512, BLOCK + 512)
        expect_lost(client, BLOCK, BLOCK)
        assert client.pread(BLOCK, 2 * BLOCK) == b"c" * BLOCK
        client.shutdown()
        cluster.cli("disk", "detach", "d")
        client = cluster.open("d", "host1")

    assert "no good copy" in cluster.refused("disk", "export", "d", tmp_path / "d.raw")
    client.pwrite(b"r" * (BLOCK - 512), BLOCK + 512)
    assert client.pread(2 * BLOCK, BLOCK) == b"w" * 512 + b"r" * (BLOCK - 512) + b"c" * BLOCK
    client.shutdown()
    cluster.cli("disk", "detach", "d")
    client = cluster.open("d", "host0")
    assert client.pread(BLOCK, BLOCK) == b"w" * 512 + b"r" * (BLOCK - 512)
    client.shutdown()
    cluster.cli("disk", "rm", "d")


@pytest.mark.parametrize("lost", ["image", "patch"])
def test_a_patch_outlives_the_block_under_it_and_never_uncovers_it(make_cluster, lost):
    cluster = make_cluster(pool_size="64M", log_size="32M")
    cluster.create("d", MIB)
    cluster.write("d", 0, (DOOMED if lost == "image" else b"a" * BLOCK) + b"c" * BLOCK)
    cluster.cli("snapshot", "create", "d@s")
    cluster.cli("clone", "d@s", "c")
    patch = b"w" * 2560 if lost == "image" else DOOMED[:2560]
    cluster.write("c", 0, patch)
    cluster.cli("disk", "detach", "c", "d")
    spoil_every_copy(cluster, BLOCK if lost == "image" else 2560)

    client = cluster.open("c", "host1")
    expect_lost(client, BLOCK, 0)
    expect_lost(client, 512, 2560)
    assert client.pread(BLOCK, BLOCK) == b"c" * BLOCK
    if lost == "image":
        assert client.pread(2560, 0) == patch
    else:
        expect_lost(client, 512, 0)
    client.shutdown()
