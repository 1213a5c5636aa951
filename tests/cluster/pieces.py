"""Finding an encrypted block on a drive. docs/dev/formats/piece.md has the layout."""

import mmap
import struct

from cluster import Cluster


def spoil_every_copy(cluster: Cluster, length: int = 4096) -> None:
    """Of one write of that length to the start of a block, which did not compress."""
    wanted = struct.pack("<IHBB", 0, length, length // 512, 0)
    spoiled = 0
    for path in cluster.dir.glob("node*/pool*"):
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as pool:
            at = pool.find(wanted)
            spoiled += at >= 0
            # A destage that was tried twice has left the block in a dead segment too.
            while at >= 0:
                wanted = pool[at : at + 24]  # with its MAC
                pool[at + 2000] ^= 0x10
                at = pool.find(wanted, at + 1)
            pool.flush()
    assert spoiled == 2
