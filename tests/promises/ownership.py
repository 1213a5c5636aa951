"""When each connection lost its disk, and what its host may no longer do from then on."""

import math

from .findings import Findings, Promise
from .history import History, Life, latest_effect
from .record import DONE, ENDING, REFUSED, Connection


def _opened(life: Life) -> list[tuple[Connection, float]]:
    return [(link, link.opened) for link in life.connections if link.opened is not None]


def _ousted_at(life: Life) -> dict[int, float]:
    """For each connection, when a later one was first open on another host."""
    links = _opened(life)
    return {old.id: min((time for new, time in links if new.start > since and new.host != old.host),
                        default=math.inf)
            for old, since in links}


def fenced_at(life: Life) -> dict[int, float]:
    """For each connection, the time after which its unanswered writes can take no effect.

    Besides a takeover: on one host, a new connection waits out the writes of a broken one.
    """
    links, ousted = _opened(life), _ousted_at(life)
    return {old.id: min([ousted[old.id], *(time for new, time in links if new.start > old.end)])
            for old, _ in links}


def check_ownership(history: History, life: Life, findings: Findings) -> None:
    ousted = _ousted_at(life)
    for sent in life.requests:
        if sent.kind != "read" and sent.outcome == DONE and sent.start > ousted[sent.connection]:
            findings.broken(Promise.ONE_WRITER, life.disk, "was open elsewhere at",
                            ousted[sent.connection], "and yet acknowledged", sent)

    attaches = [command for command in history.runs_of("disk", "attach", life.disk)
                if command.outcome != REFUSED]
    for old, since in _opened(life):
        if not _was_taken(history, life, old, since, ousted[old.id]):
            continue
        lifted = min((command.start for command in attaches
                      if old.host in command.words and latest_effect(command) > since),
                     default=math.inf)
        for new in life.connections:
            if new.host == old.host and ousted[old.id] < new.start and (
                    new.opened or new.end) < lifted:
                findings.check(Promise.BARRED, new.opened is None, old, "lost its disk at",
                               ousted[old.id], "and with no attach came", new)


def _was_taken(history: History, life: Life, old: Connection, since: float, ousted: float) -> bool:
    """Whether the disk was taken from under this connection, and not given up by an idle host."""
    if ousted < old.end:
        return True
    detached = any(command.start < ousted and since < latest_effect(command)
                   for command in history.runs_of("disk", "detach", life.disk))
    restarted = any(fault.kind in ENDING and old.host in fault.targets
                    and since < fault.end < ousted for fault in history.faults)
    reopened = any(link.host == old.host and link.start < ousted and old.end < link.end
                   for link, _ in _opened(life))
    return old.dropped and not (detached or restarted or reopened)
