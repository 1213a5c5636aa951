"""Holds every read of a disk or a snapshot against the writes that it could have seen."""

import bisect
import math
from collections import defaultdict

from .findings import Findings, Promise
from .history import Cut, History, Life
from .record import DONE, UNANSWERED, Request, Run
from .register import Register, Span
from .stamp import GARBAGE, ZERO

RECORD_SECTORS = 512  # A longer write is several records, and may be refused in its middle.


class Contents:
    def __init__(self, history: History, findings: Findings) -> None:
        self._history, self._findings = history, findings
        self._writes = {sent.stamp: sent for sent in history.requests if sent.kind == "write"}
        self._images = {name: self._image(cut) for name, cut in history.cuts.items()}
        # A snapshot is no older than the youngest write in it, nor than those taken with it.
        self._earliest: dict[float, float] = defaultdict(lambda: -math.inf)
        for name, cut in history.cuts.items():
            starts = [self._writes[stamp].start for _, _, stamp in self._images[name]
                      if stamp in self._writes]
            self._earliest[cut.start] = min(
                cut.end, max([self._earliest[cut.start], cut.start, *starts]))

    def check(self, life: Life, fences: dict[int, float]) -> None:
        if life.parent is not None and not self._images[life.parent]:
            return  # Only in a run that was cut short, which is a violation itself.
        base = self._images[life.parent] if life.parent else []
        base = [*base, (max((last for _, last, _ in base), default=0), 1 << 62, ZERO)]
        writes: list[tuple[Run, Span]] = [
            (run, Span(-math.inf, -math.inf, run[2], life)) for run in base]
        reads: list[tuple[Run, Span]] = []
        for sent in life.requests:
            if not sent.changes:
                reads += [(run, Span(sent.start, sent.end, run[2], sent)) for run in sent.runs]
            elif (end := _latest_effect(sent, fences[sent.connection])) >= sent.start:
                writes.append(((sent.first, sent.last, sent.stamp),
                               Span(sent.start, end, sent.stamp, sent)))
        for cut in life.cuts:
            reads += [(run, Span(self._earliest[cut.start], cut.end, run[2], cut))
                      for run in self._images[cut.name]]
        self._count(life)

        # Each stretch is judged by its first sector. A status adds none, to keep them few.
        edges = sorted({edge for run, span in writes + reads if not _is_status(span)
                        for edge in run[:2]})
        blamed: set[int] = set()
        for edge, wrote, saw in zip(edges, _spread(writes, edges), _spread(reads, edges)):
            acknowledged = [span for span in wrote
                            if isinstance(span.source, Request) and span.source.outcome == DONE]
            register = Register(wrote, acknowledged + saw)
            for read in saw:
                write = register.source(read)
                hider = write and register.hider(write, read)
                if (not write or hider) and id(read.source) not in blamed:
                    blamed.add(id(read.source))
                    self._findings.broken(
                        self._blame(life, read, write, hider), f"{life.disk}, sector {edge}:",
                        _describe(read), "gave", self._writes.get(read.stamp, read.stamp),
                        *(["after", _describe(hider)] if hider else []))

    def _count(self, life: Life) -> None:
        checked = self._findings.checked
        for sent in life.requests:
            if sent.kind == "read" and sent.outcome == DONE:
                checked.update([Promise.FRESH, Promise.INTACT])
                checked[Promise.BACKUPS if life.restored else Promise.CLONES] += bool(life.parent)
            elif sent.kind == "status":
                checked[Promise.STATUS] += sent.outcome == DONE
            elif sent.changes:
                checked[{DONE: Promise.DURABLE, "ENOSPC": Promise.OVERLOAD}.get(
                    sent.outcome, Promise.ONE_WRITER)] += 1
        checked.update(_promise_of(cut) for cut in life.cuts if cut.reads)

    def _blame(self, life: Life, read: Span, write: Span | None, hider: Span | None) -> Promise:
        """Which promise a wrong read breaks most plainly."""
        origin = self._writes.get(read.stamp)
        if life.restored:
            return Promise.BACKUPS
        if _is_status(read) or (hider and _is_status(hider)):
            return Promise.STATUS
        if read.stamp == GARBAGE or (read.stamp != ZERO and not origin):
            return Promise.INTACT
        if origin and origin.outcome == "ENOSPC":
            return Promise.OVERLOAD
        late = write and origin and origin.outcome == UNANSWERED
        if isinstance(read.source, Cut):
            return _promise_of(read.source)
        if hider and isinstance(hider.source, Cut) and not late:
            return _promise_of(hider.source)
        if not write and not any(origin is sent for sent in life.requests):
            return Promise.CLONES
        if origin and origin.outcome != DONE:
            return Promise.ONE_WRITER
        if hider and _acknowledged(hider) and not _same_link(hider, read):
            return Promise.DURABLE
        return Promise.FRESH

    def _image(self, cut: Cut) -> list[Run]:
        """A snapshot's contents, on which all its readers must agree."""
        seen: dict[tuple[int, int], Request] = {}
        for read in cut.reads:
            first = seen.setdefault((read.first, read.last), read)
            if first is not read:
                self._findings.check(Promise.SNAPSHOT, first.runs == read.runs,
                                     cut.name, "changed from", first, "to", read)
        return [run for read in seen.values() for run in read.runs]


def _latest_effect(write: Request, fenced: float) -> float:
    """Earlier than its start if it must have none."""
    if write.outcome == UNANSWERED:
        return fenced
    in_pieces = write.kind == "write"
    if write.outcome == DONE or in_pieces and write.last - write.first > RECORD_SECTORS:
        return write.end
    return -math.inf


def _spread(spans: list[tuple[Run, Span]], edges: list[int]) -> list[list[Span]]:
    """The spans that cover each stretch between two edges."""
    stretches: list[list[Span]] = [[] for _ in edges]
    for (first, last, _), span in spans:
        for index in range(bisect.bisect_left(edges, first), bisect.bisect_left(edges, last)):
            stretches[index].append(span)
    return stretches


def _promise_of(cut: Cut) -> Promise:
    return Promise.BACKUPS if cut.exported else Promise.SNAPSHOT


def _is_status(span: Span) -> bool:
    return isinstance(span.source, Request) and span.source.kind == "status"


def _acknowledged(span: Span) -> bool:
    return isinstance(span.source, Request) and span.source.changes


def _same_link(a: Span, b: Span) -> bool:
    return (isinstance(a.source, Request) and isinstance(b.source, Request)
            and a.source.connection == b.source.connection)


def _describe(span: Span) -> str:
    source = span.source
    what = (f"{source.kind} on connection {source.connection}" if isinstance(source, Request)
            else f"snapshot {source.name}" if isinstance(source, Cut) else "the start")
    return f"{what} (stamp {span.stamp}, {span.start:.4f} to {span.end:.4f})"
