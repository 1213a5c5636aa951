"""Holds what a disk's clients were let do against their tokens: promises 3 and 3a."""

import math

from .findings import Findings, Promise
from .history import Life
from .record import DONE, Connection, Request


def check_tokens(lives: list[Life], findings: Findings) -> None:
    """A token is good for one life of its disk, and only until another client takes over."""
    links = {link.id: link for life in lives for link in life.connections}
    written = sorted((sent for life in lives for sent in life.requests
                      if sent.kind == "write" and sent.outcome == DONE), key=lambda sent: sent.end)
    first_life: dict[str, Life] = {}
    replaced: dict[str, float] = {}
    for life in lives:
        for link in sorted(life.connections, key=lambda link: link.start):
            if token := link.token:
                if token not in replaced:
                    replaced[token] = _replaced_at(token, links, written)
                if link.opened is not None:
                    first_life.setdefault(token, life)
                if first_life.get(token, life) is not life or link.start > replaced[token]:
                    findings.check(Promise.BARRED, link.opened is None,
                                   "its token had lost the disk:", link)
    for sent in written:
        if token := links[sent.connection].token:
            if sent.start > replaced[token]:
                findings.broken(Promise.ONE_WRITER, "another client had written since", token,
                                "had, and yet it wrote", sent)


def _replaced_at(token: str, links: dict[int, Connection], written: list[Request]) -> float:
    """When another client's write first followed one of this one's, which had not let go."""
    left = max((link.end for link in links.values() if link.token == token and link.left),
               default=-math.inf)
    own = next((sent.end for sent in written
                if links[sent.connection].token == token and sent.start > left), math.inf)
    return next((sent.end for sent in written
                 if links[sent.connection].token != token and sent.start > own), math.inf)


def may_have_had_a_rival(life: Life, link: Connection, by: float) -> bool:
    """Whether another client had sent a change on that host, and had not let go when this came."""
    came = min(own.start for own in life.connections if own.token == link.token)
    last = {other.token: other for other in sorted(life.connections, key=lambda other: other.start)
            if other.host == link.host and other.token != link.token and other.opened is not None}
    rivals = {other.id for other in life.connections
              if other.host == link.host and other.token in last
              and not (last[other.token].let_go and last[other.token].end < came)}
    return any(sent.changes and sent.connection in rivals and sent.start < by
               for sent in life.requests)
