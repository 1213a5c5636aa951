"""When each connection had and lost its disk, and what its host may no longer do from then on."""

import itertools
import math
from typing import NamedTuple

from .findings import Findings, Promise
from .history import History, Life, latest_effect
from .record import DONE, ENDING, REFUSED, UNANSWERED, Command, Connection, upgraded_at
from .tokens import may_have_had_a_rival

MOVED = "has already moved to"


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
    """Of one disk, through all its lives.

    Opening a disk claims it. At a migration's destination, only an acknowledged write does.
    """

    def __init__(self, history: History, lives: list[Life]) -> None:
        self._history, self._disk = history, lives[0].disk
        self._links = [link for life in lives for link in life.connections]
        self._opened = [(link, link.opened) for link in self._links if link.opened is not None]
        self._requests = [sent for life in lives for sent in life.requests]
        self._last_answered = {sent.connection: sent.start
                               for sent in sorted(self._requests, key=lambda sent: sent.start)
                               if sent.outcome != UNANSWERED}
        self._rewinds = {link.id: later.cause for life, later in itertools.pairwise(lives)
                         for link in life.connections if later.cause}
        self._migrations = self._find_migrations()
        self._leaves = self._migrations + [
            Leave(command.words[4], command.start, latest_effect(command))
            for command in history.runs_of("disk", "attach", self._disk, "--host")
            if command.outcome != REFUSED]
        changes = sorted((sent for sent in self._requests if sent.changes),
                         key=lambda sent: sent.end)
        self._done = [sent for sent in changes if sent.outcome == DONE]
        first_done = {sent.connection: sent for sent in reversed(self._done)}
        self._claims, self._ousted = [], {link.id: math.inf for link, _ in self._opened}
        visitors = set()
        for link, opened in self._opened:
            if not _overlapping(self._migrations, link, opened):
                self._claims.append(Claim(link, link.start, opened))
                continue
            visitors.add(link.id)
            if sent := first_done.get(link.id):
                self._claims.append(Claim(link, sent.start, sent.end))
        self._switches = [sent for sent in changes if sent.connection in visitors]
        for old in self._claims:
            self._ousted[old.link.id] = self._claimed_elsewhere(old.link, old.end)
        for link, opened in self._opened:
            if link.id in visitors:
                self._ousted[link.id] = min(self._ousted[link.id], self._unwelcome(link, opened))
            if rewind := self._rewinds.get(link.id):
                self._ousted[link.id] = min(self._ousted[link.id], rewind.end)

    def fenced_at(self) -> dict[int, float]:
        """For each connection, the time after which its unanswered writes can take no effect.

        Besides a takeover: on one host, a new connection waits out the writes of a broken one.
        A proxy's may still be open, until its own client comes back. To a host of an earlier
        release so may a remote one, when another client comes only to read.
        """
        fenced = self._ousted.copy()
        upgraded = upgraded_at(self._history.faults)
        for (old, _), (new, opened) in itertools.product(self._opened, repeat=2):
            may_seem_open = old.proxied or (old.remote and new.read_only and new.start < upgraded)
            if (new.host == old.host and new.start > old.end
                    and (not may_seem_open or new.token == old.token)):
                fenced[old.id] = min(fenced[old.id], opened)
        return fenced

    def check(self, findings: Findings) -> None:
        for sent in self._requests:
            ousted, rewind = self._ousted[sent.connection], self._rewinds.get(sent.connection)
            if sent.outcome == "EPERM":
                link = self._history.connections[sent.connection]
                life = self._history.life(self._disk, link.start)
                excused = self._may_have_migrated(link, sent.end) or (
                    sent.changes and may_have_had_a_rival(self._history, life, link, sent.end))
                findings.check(Promise.NO_ERRORS, excused, self._disk, sent)
            elif sent.outcome == DONE and sent.changes and sent.start > ousted:
                findings.broken(Promise.ONE_WRITER, self._disk, "had left its connection at",
                                ousted, "and yet acknowledged", sent)
            elif sent.outcome == DONE and rewind and sent.start > rewind.end:
                findings.broken(Promise.FRESH, "a connection outlived", rewind, "to give", sent)
        for claim in filter(self._was_taken, self._claims):
            host, ousted = claim.link.host, self._ousted[claim.link.id]
            lifted = min((leave.start for leave in self._leaves
                          if leave.host == host and leave.end > claim.start), default=math.inf)
            for new in self._links:
                if (new.host == host and not new.token and ousted < new.start
                        and (new.opened or new.end) < lifted):
                    findings.check(Promise.BARRED, new.opened is None, claim.link,
                                   "lost its disk at", ousted, "and with no attach came", new)

    def _claimed_elsewhere(self, link: Connection, after: float) -> float:
        return min((new.end for new in self._claims
                    if new.start > after and new.link.host != link.host), default=math.inf)

    def _unwelcome(self, visitor: Connection, opened: float) -> float:
        """When another host was seen to own the disk, after the visitor's last leave."""
        after = max(opened, *(leave.end
                              for leave in _overlapping(self._leaves, visitor, visitor.end)))
        links = self._history.connections
        written = next((sent.end for sent in self._done
                        if sent.start > after and links[sent.connection].host != visitor.host),
                       math.inf)
        return min(written, self._claimed_elsewhere(visitor, after))

    def _may_have_migrated(self, link: Connection, by: float) -> bool:
        """Whether a migration's destination had tried to write, in this connection's life."""
        links = self._history.connections
        return any(switch.start < by
                   and self._rewinds.get(switch.connection) is self._rewinds.get(link.id)
                   and links[switch.connection].host != link.host
                   for switch in self._switches)

    def _find_migrations(self) -> list[Leave]:
        words = ("disk", "migrate", self._disk)
        cancels = self._history.runs_of(*words, "--cancel")
        return [Leave(command.words[4], command.start,
                      min((self._settled_by(cancel, command.words[4]) for cancel in cancels
                           if cancel.start > latest_effect(command)), default=math.inf))
                for command in self._history.runs_of(*words, "--to") if command.outcome != REFUSED]

    def _settled_by(self, cancel: Command, host: str) -> float:
        """One that is refused as too late leaves the disk to the write that was under way."""
        if cancel.outcome != DONE and MOVED not in cancel.output:
            return math.inf
        links = self._history.connections
        is_late = f"{MOVED} {host}," in cancel.output
        return min((sent.end for sent in self._requests
                    if is_late and sent.changes and links[sent.connection].host == host
                    and sent.start < cancel.end < sent.end), default=cancel.end)

    def _was_taken(self, claim: Claim) -> bool:
        """Whether the disk was taken from under this link, and not given up by an idle host.

        A host that has restarted is barred too, unless it may have had the client again since.
        This is for clients that came by the plain name. `check_tokens` keeps the others out.
        """
        old, ousted = claim.link, self._ousted[claim.link.id]
        rewound = old.id in self._rewinds and self._rewinds[old.id].end == ousted
        died = not rewound and self._may_have_died(claim, ousted)
        if old.token or died and claim.start < upgraded_at(self._history.faults):
            return False
        if ousted < old.end and not died:
            return True
        detached = any(command.start < ousted and claim.start < latest_effect(command)
                       for command in self._history.runs_of("disk", "detach", self._disk))
        reopened = any(link.host == old.host and link.start < ousted and old.end < link.end
                       for link in self._links if not link.token
                       and (link.opened is not None or ((rewound or died) and not link.error)))
        return (old.dropped or ousted < old.end) and not (detached or reopened)

    def _may_have_died(self, claim: Claim, ousted: float) -> bool:
        """Whether the process that served this link may have been replaced before `ousted`.

        The link can seem open long after, since a loss of power closes nothing. But what was
        sent after a process had ended, and was answered, shows that the link is its successor's.
        """
        served = max(claim.start, self._last_answered.get(claim.link.id, -math.inf))
        return any(fault.kind in ENDING and claim.link.host in fault.targets
                   and served < min(fault.start, fault.end) and fault.end < ousted
                   for fault in self._history.faults)


def _overlapping(leaves: list[Leave], link: Connection, until: float) -> list[Leave]:
    return [leave for leave in leaves
            if leave.host == link.host and leave.start < until and link.start < leave.end]
