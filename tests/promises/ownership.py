"""When each connection had and lost its disk, and what its host may no longer do from then on."""

import itertools
import math
from typing import NamedTuple

from .findings import Findings, Promise
from .history import History, Life, latest_effect
from .record import DONE, ENDING, REFUSED, Connection, Request


class Leave(NamedTuple):
    """A time within which an operator may have allowed `host` to take the disk."""

    host: str
    start: float
    end: float


class Claim(NamedTuple):
    """The link's host owned the disk at some instant from `start` to `end`."""

    link: Connection
    start: float
    end: float


class Ownership:
    """Opening a disk claims it. At a migration's destination, only an acknowledged write does."""

    def __init__(self, history: History, life: Life) -> None:
        self._history, self._life = history, life
        self._opened = [(link, link.opened) for link in life.connections if link.opened is not None]
        self._migrations = self._find_migrations()
        changes = sorted((sent for sent in life.requests if sent.kind != "read"),
                         key=lambda sent: sent.end, reverse=True)
        first_done = {sent.connection: sent for sent in changes if sent.outcome == DONE}
        self._claims, visitors = [], set()
        for link, opened in self._opened:
            if not any(leave.host == link.host and leave.start < opened and link.start < leave.end
                       for leave in self._migrations):
                self._claims.append(Claim(link, link.start, opened))
                continue
            visitors.add(link.id)
            if sent := first_done.get(link.id):
                self._claims.append(Claim(link, sent.start, sent.end))
        self._switches = [sent for sent in changes if sent.connection in visitors]
        self._ousted = {link.id: math.inf for link, _ in self._opened}
        for old in self._claims:
            self._ousted[old.link.id] = min(
                (new.end for new in self._claims
                 if new.start > old.end and new.link.host != old.link.host), default=math.inf)

    def fenced_at(self) -> dict[int, float]:
        """For each connection, the time after which its unanswered writes can take no effect.

        Besides a takeover: on one host, a new connection waits out the writes of a broken one.
        """
        fenced = self._ousted.copy()
        for (old, _), (new, opened) in itertools.product(self._opened, repeat=2):
            if new.host == old.host and new.start > old.end:
                fenced[old.id] = min(fenced[old.id], opened)
        return fenced

    def check(self, findings: Findings) -> None:
        disk = self._life.disk
        for sent in self._life.requests:
            ousted = self._ousted[sent.connection]
            if sent.kind != "read" and sent.outcome == DONE and sent.start > ousted:
                findings.broken(Promise.ONE_WRITER, disk, "was owned elsewhere at", ousted,
                                "and yet acknowledged", sent)
            if sent.outcome == "EPERM":
                findings.check(Promise.NO_ERRORS, self._may_have_migrated(sent), disk, sent)
        leaves = self._migrations + [
            Leave(command.words[4], command.start, latest_effect(command))
            for command in self._history.runs_of("disk", "attach", disk, "--host")
            if command.outcome != REFUSED]
        for claim in filter(self._was_taken, self._claims):
            host, ousted = claim.link.host, self._ousted[claim.link.id]
            lifted = min((leave.start for leave in leaves
                          if leave.host == host and leave.end > claim.start), default=math.inf)
            for new in self._life.connections:
                if new.host == host and ousted < new.start and (new.opened or new.end) < lifted:
                    findings.check(Promise.BARRED, new.opened is None, claim.link,
                                   "lost its disk at", ousted, "and with no attach came", new)

    def _may_have_migrated(self, sent: Request) -> bool:
        """Whether a migration's destination had tried to write, before this was answered."""
        links = self._history.connections
        return any(switch.start < sent.end
                   and links[switch.connection].host != links[sent.connection].host
                   for switch in self._switches)

    def _find_migrations(self) -> list[Leave]:
        words = ("disk", "migrate", self._life.disk)
        cancels = [command for command in self._history.runs_of(*words, "--cancel")
                   if command.outcome == DONE]
        return [Leave(command.words[4], command.start,
                      min((cancel.end for cancel in cancels
                           if cancel.start > latest_effect(command)), default=math.inf))
                for command in self._history.runs_of(*words, "--to") if command.outcome != REFUSED]

    def _was_taken(self, claim: Claim) -> bool:
        """Whether the disk was taken from under this link, and not given up by an idle host."""
        old, ousted = claim.link, self._ousted[claim.link.id]
        if any(fault.kind in ENDING and old.host in fault.targets
               and claim.start < fault.end < ousted for fault in self._history.faults):
            return False  # Its host had started again, without the link.
        if ousted < old.end:
            return True
        detached = any(command.start < ousted and claim.start < latest_effect(command)
                       for command in self._history.runs_of("disk", "detach", self._life.disk))
        reopened = any(link.host == old.host and link.start < ousted and old.end < link.end
                       for link, _ in self._opened)
        return old.dropped and not (detached or reopened)
