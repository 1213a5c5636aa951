"""Guests' blocks are compressed and encrypted wherever the cluster keeps them."""

import mmap
import random
from pathlib import Path
from typing import Callable

from cluster import KIB, MIB, Cluster, assert_same, wait_until

SECRET = b"the payroll of Acme"


def secrets(size: int, seed: int) -> bytes:
    """Each sector starts with the secret, which a compressor would keep as it is. Half is zeros."""
    dice = random.Random(seed)
    sectors = (SECRET + dice.randbytes(256 - len(SECRET)) + bytes(256) for _ in range(size // 512))
    return b"".join(sectors)


def files_with_the_secret(cluster: Cluster) -> list[Path]:
    found = []
    for path in cluster.dir.rglob("*"):
        if path.is_file() and path.stat().st_size > 0:
            with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
                found += [path] if data.find(SECRET) >= 0 else []
    return found


def test_no_log_pool_or_cache_file_has_any_of_a_guests_text(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(log_size="32M", pool_size="256M", host_memory="32M", host_cache="32M")
    model = bytearray(secrets(16 * MIB, 1))
    (tmp_path / "image.raw").write_bytes(model)
    cluster.cli("disk", "import", "golden", tmp_path / "image.raw")
    cluster.cli("snapshot", "create", "golden@v1")
    cluster.cli("clone", "golden@v1", "desk", "--count", 2)
    cluster.cli("image", "warm", "golden@v1")
    caches = list(cluster.dir.glob("host*/cache"))
    assert caches and all(len(path.read_bytes().replace(b"\0", b"")) > 4 * MIB for path in caches)
    assert cluster.status()["pool"]["used_bytes"] < 2 * len(model)

    # Whole blocks, patches over the image, and parts of blocks that must be put together.
    dice = random.Random(2)
    for round_ in range(2):
        client = cluster.open("desk-0001")
        for length in [512, 1536, 4 * KIB, 6 * KIB] * 50 + [MIB]:
            at = dice.randrange(4 * KIB) * 512
            model[at : at + length] = secrets(length, at + round_)
            client.pwrite(bytes(model[at : at + length]), at)
        client.shutdown()
        assert files_with_the_secret(cluster) == []
        cluster.cli("disk", "detach", "desk-0001")
    wait_until(lambda: cluster.status()["pool"]["unsettled_bytes"] == 0, "settling")
    assert_same(cluster.read("desk-0001", host="host1"), model)
    assert files_with_the_secret(cluster) == []
