"""Holds every opening against the names that commands printed: promises 3a and 3c to 3e."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from .findings import Findings, Promise
from .history import History, Life, latest_effect, printed_names
from .holds import released_at
from .record import DONE, REFUSED, TOOL, UNANSWERED, UNATTACHED, VM, Command, Connection
from .upkeep import may_be_silent


def check_admissions(history: History, findings: Findings) -> None:
    """A disk's name is for one host."""
    printed = {(export, token, "" if "@" in export else host)
               for _, export, host, token in printed_names(history.commands) if token}
    for link in (link for link in history.connections.values() if link.host):
        host = "" if "@" in link.export else link.host
        if (link.export, link.token, host) not in printed:
            findings.check(Promise.ADMITTED, link.opened is None, "no command had printed", link)


class Attachments:
    """Of one disk, through all its lives."""

    def __init__(self, history: History, lives: list[Life]) -> None:
        self._history = history
        self._commands = [command for command in history.commands if command.words[0] == "disk"
                          and [word.partition("@")[0] for word in command.words[2:3]]
                          == [lives[0].disk]]
        self._prints: dict[str, list[Command]] = defaultdict(list)
        self._hosts: dict[str, str] = {}
        for command, export, host, token in printed_names(self._commands):
            if "@" not in export:
                self._prints[token].append(command)
                self._hosts[token] = host
        self._links = sorted((link for life in lives for link in life.connections),
                             key=lambda link: link.start)
        self._last_answered: dict[int, float] = defaultdict(lambda: -math.inf)
        self._first_write: dict[str, float] = defaultdict(lambda: math.inf)
        for sent in (sent for life in lives for sent in life.requests):
            link = history.connections[sent.connection]
            if sent.outcome == DONE and sent.kind == "write" and link.has_id:
                self._first_write[link.token] = min(self._first_write[link.token], sent.end)
            if sent.outcome != UNANSWERED:
                self._last_answered[sent.connection] = max(self._last_answered[sent.connection],
                                                           sent.start)

    def check(self, findings: Findings) -> None:
        for token, host in self._hosts.items():
            own = [link for link in self._links
                   if link.has_id and link.token == token and link.host == host]
            if own:
                self._check_single(own, findings)
                self._check_ended(own, findings)
                self._check_kept(own, findings)

    def _check_single(self, own: list[Connection], findings: Findings) -> None:
        """Of two connections that were open at once, one was closed before the other opened."""
        for link in own:
            if link.second_process:
                findings.check(Promise.SINGLE, link.opened is None, "another's name opened:", link)
        for first, second in itertools.permutations(own if own[0].kind != TOOL else [], 2):
            if (first.opened or math.inf) <= (second.opened or second.end) < first.end:
                served = second.opened is not None and self._last_answered[first.id] > second.opened
                findings.check(Promise.SINGLE, not served, first, "went on beside", second)

    def _check_ended(self, own: list[Connection], findings: Findings) -> None:
        ended, why = min(self._ends(own), key=lambda end: end[0], default=(math.inf, None))
        for link in own:
            if link.start > ended:
                findings.check(Promise.BARRED, link.opened is None, link, "came after", why)
        for command in self._prints[own[0].token]:
            if command.start > ended:
                findings.broken(Promise.BARRED, command, "printed it again after", why)

    def _ends(self, own: list[Connection]) -> Iterator[tuple[float, object]]:
        """Times by which it had surely ended, each with its evidence."""
        made = min(self._prints[own[0].token], key=lambda command: command.end)
        tried = min((link.start for link in own if not link.refused), default=math.inf)
        for command in self._commands:
            if command.outcome == DONE and command.start > made.end:
                # A forced attach spares, on its own host, the process that runs it.
                spared = (command.words[1:5] == ["attach", own[0].export, "--host", own[0].host]
                          and not own[0].relayed and tried < command.end)
                called_off = (made.words[1] == "migrate" and "--cancel" in command.words
                              and command.end < tried)
                if _ends_all(command) and not spared or called_off:
                    yield command.end, command
        for link in own:
            if UNATTACHED in link.error and link.start > made.end:
                yield link.end, link
            if link.let_go and link.kind == VM:
                due = released_at(link, self._history)
                if not any(other is not link and not other.refused and other.start < due
                           and link.start < other.end for other in own):
                    yield due, link
        opened = min((link.opened for link in own if link.opened and self._is_writer(link)),
                     default=math.inf)
        for link in self._links:
            if link.token != own[0].token and link.start > opened and link.opened is not None:
                if self._is_writer(link):
                    yield link.opened, link

    def _is_writer(self, link: Connection) -> bool:
        """From its opening."""
        return (link.has_id and link.kind != TOOL and not link.read_only
                and not self._is_destination(link))

    def _is_destination(self, link: Connection) -> bool:
        if link.has_id:
            return any(command.words[1] == "migrate" for command in self._prints[link.token])
        return any(command.words[1:5] == ["migrate", link.export, "--to", link.host]
                   and command.start < link.end for command in self._commands)

    def _check_kept(self, own: list[Connection], findings: Findings) -> None:
        """The first refusal is judged against all that had happened since the last opening."""
        lost = min((link for link in own if UNATTACHED in link.error and not link.second_process),
                   key=lambda link: link.end, default=None)
        tries = [link for link in own if not link.refused and (not lost or link.start < lost.end)]
        opened = [link for link in tries if link.opened is not None]
        findings.checked[Promise.HELD] += sum(link.dropped for link in opened[:-1])
        if lost and opened:
            last = max((link for link in opened if link.start < lost.start),
                       key=lambda link: link.start, default=opened[0])
            since = [link for link in tries if link.end > last.start]
            findings.check(Promise.HELD, self._may_have_ended(last, since, lost.end),
                           "nothing had ended", last, "before", lost)

    def _may_have_ended(self, last: Connection, since: list[Connection], by: float) -> bool:
        commands = [command for command in self._commands if command.outcome != REFUSED
                    and command.start < by and last.start < latest_effect(command)]
        if any(map(_ends_all, commands)) or any(link.left and link.kind == VM for link in since):
            return True
        others = [link for link in self._links if link.token != last.token and not link.refused
                  and link.start < by and last.start < link.end]
        if any(self._is_destination(link) and self._first_write[link.token] > last.start
               for link in [last, *others]):
            return True
        attaches = [command for command in self._commands if command.words[1] == "attach"
                    and command.start < by and last.start < latest_effect(command)]
        if any(link.left or link.vanished or not (link.relayed or link.dropped) for link in since):
            return bool(others or attaches)  # It was idle.
        elsewhere = [(link.start, link.opened or link.end) for link in self._links
                     if link.host != last.host and last.start < link.end and link.start < by
                     and UNATTACHED not in link.error]
        elsewhere += [(command.start, min(by, latest_effect(command))) for command in attaches
                      if command.words[4] != last.host]
        # A process that asks for the disk elsewhere gives up what it has no connection to.
        return any(not last.relayed or may_be_silent(last.host, start, end, self._history.faults)
                   for start, end in elsewhere)


def _ends_all(command: Command) -> bool:
    verb = command.words[1]
    return verb in ("reset", "rollback", "rename", "rm") or (
        verb in ("attach", "detach") and "--force" in command.words)
