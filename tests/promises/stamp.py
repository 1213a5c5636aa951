"""Sector contents that name their write, and that depend on it and on their place throughout."""

import hashlib
import itertools
from array import array

from .record import Run

SECTOR = 512
ZERO = 0
GARBAGE = -1

_WORDS = SECTOR // 8
_PERIOD = 8_388_593  # A prime, so that no two sectors of a disk start at one place in the noise.
_NOISE = hashlib.shake_128(b"millpond").digest(_PERIOD)
_THIN_NOISE = b"".join(_NOISE[at : at + 32].ljust(128, b"-") for at in range(0, _PERIOD, 128))
_UNEVEN_NOISE = b"".join(_NOISE[at : at + (8 if at // 8192 % 20 else 256)].ljust(256, b"-")
                         for at in range(0, _PERIOD, 256))


def payload(stamp: int, first: int, last: int) -> bytearray:
    """What the write `stamp` puts in these sectors. Two writes in three compress.

    Half of those do so unevenly: one block in twenty not at all, and the rest very well.
    """
    data = bytearray((last - first) * SECTOR)
    if stamp != ZERO:
        data[:] = b"".join(_noise(stamp, first, last))
        memoryview(data).cast("Q")[::_WORDS] = array("Q", [stamp]) * (last - first)
    return data


def stamps_in(data: bytes) -> list[int]:
    """The first words of its sectors that could be stamps."""
    return [word for word in set(memoryview(data).cast("Q")[::_WORDS]) if 0 < word < 2**52]


def _noise(stamp: int, first: int, last: int) -> list[bytes]:
    position, left, pieces = stamp * 7919 + first * SECTOR, (last - first) * SECTOR, []
    noise = (_NOISE, _THIN_NOISE, _UNEVEN_NOISE)[stamp % 3]
    while left > 0:
        position %= _PERIOD
        pieces.append(noise[position : min(position + left, _PERIOD)])
        position += len(pieces[-1])
        left -= len(pieces[-1])
    return pieces


def identify(data: bytearray, first: int) -> list[Run]:
    """Which writes `data`, read at sector `first`, came from. One wrong bit makes a run GARBAGE."""
    runs, at = [], first
    for stamp, sectors in itertools.groupby(memoryview(data).cast("Q")[::_WORDS].tolist()):
        end = at + len(list(sectors))
        whole = data[(at - first) * SECTOR : (end - first) * SECTOR] == payload(stamp, at, end)
        runs.append((at, end, stamp if whole else GARBAGE))
        at = end
    return runs
