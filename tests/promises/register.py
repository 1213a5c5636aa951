"""What one stretch of sectors may read as, given all that is known of it.

A read may give a write that began before the read ended, unless that write was *hidden*: some other
value was seen, or acknowledged, wholly after the write took effect and wholly before the read.
"""

import bisect
import itertools
import math
from collections import defaultdict
from typing import NamedTuple


class Span(NamedTuple):
    """The stretch held `stamp` at some instant from `start` to `end`; for a write, it may have."""

    start: float
    end: float
    stamp: int
    source: object


NOTHING = Span(-math.inf, -math.inf, -2, None)


def _ends_later(a: Span, b: Span) -> Span:
    return b if b.end > a.end else a


class Register:
    def __init__(self, writes: list[Span], certain: list[Span]) -> None:
        """`writes` may have happened. `certain` are the acknowledged ones, and the reads."""
        first_seen: dict[int, float] = {}
        certain = sorted(certain, key=lambda span: span.end)
        self._ends = [span.end for span in certain]
        # For each prefix: the span that starts last, and the one that does with another stamp.
        self._latest = [(NOTHING, NOTHING)]
        for span in certain:
            first_seen.setdefault(span.stamp, span.end)
            best, other = self._latest[-1]
            if span.start > best.start:
                best, other = span, other if span.stamp == best.stamp else best
            elif span.start > other.start and span.stamp != best.stamp:
                other = span
            self._latest.append((best, other))

        by_stamp = defaultdict(list)
        for span in sorted(writes, key=lambda span: span.start):
            by_stamp[span.stamp].append(span)
        self._writes = {}
        for stamp, spans in by_stamp.items():
            if len(spans) == 1:  # It had happened by the time that it was first seen.
                spans = [spans[0]._replace(end=min(spans[0].end, first_seen.get(stamp, math.inf)))]
            ends_last = itertools.accumulate(spans, _ends_later)
            self._writes[stamp] = [span.start for span in spans], list(ends_last)

    def source(self, read: Span) -> Span | None:
        """Of the writes that could have given this read, the hardest to hide."""
        starts, ends_last = self._writes.get(read.stamp, ([], []))
        begun = bisect.bisect_right(starts, read.end)
        return ends_last[begun - 1] if begun else None

    def hider(self, write: Span, read: Span) -> Span | None:
        best, other = self._latest[bisect.bisect_left(self._ends, read.start)]
        rival = other if best.stamp == read.stamp else best
        return rival if rival.start > write.end else None
