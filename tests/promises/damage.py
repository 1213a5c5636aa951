"""What can happen to a process's stored files."""

import os
import random
import shutil
import subprocess
from pathlib import Path

BLOCK = 4096
SUPERBLOCKS = 4 * BLOCK  # With both copies gone, a device is rightly refused as foreign.
INDEX_SHARE = 0.04  # A pool's index lies within this much of its front: docs/dev/formats/pool.md.


def wipe(folder: Path) -> None:
    shutil.rmtree(folder)
    folder.mkdir(mode=0o700)


def discard(folder: Path) -> None:
    """It is never seen half removed."""
    litter = folder.with_name(f"{folder.name}.litter")
    shutil.rmtree(litter, ignore_errors=True)
    if folder.exists():
        shutil.rmtree(folder.rename(litter))


def copy(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", f"{source}/.", str(target)], check=True)


def put_back(source: Path, target: Path) -> None:
    """One file."""
    target.unlink(missing_ok=True)
    subprocess.run(["cp", "-a", "--sparse=always", str(source), str(target)], check=True)


def flip_bits(path: Path, rng: random.Random, spare_index: bool = False) -> None:
    """Flips a bit in each of up to 200 blocks that are not blank."""
    size = path.stat().st_size
    floor = SUPERBLOCKS + (int(size * INDEX_SHARE) if spare_index else 0)
    left = rng.choice([1, 10, 200])
    with path.open("r+b", buffering=0) as file:
        for _ in range(5000):
            position = rng.randrange(floor, size)
            around = os.pread(file.fileno(), 64, position)
            if left and any(around):
                os.pwrite(file.fileno(), bytes([around[0] ^ 1 << rng.randrange(8)]), position)
                left -= 1
        os.fsync(file.fileno())
