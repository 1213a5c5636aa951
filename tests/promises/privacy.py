"""Holds what hosts' cache files held against who wrote it: promise 4c."""

from .findings import Findings, Promise
from .history import History
from .record import Cached


def check_cache_files(history: History, files: list[Cached], findings: Findings) -> None:
    """A write can be a part of an image only if its disk had a snapshot afterwards.

    No snapshot of a clone is warmed.
    """
    shared = {sent.stamp: any(sent.start < cut.end for cut in life.cuts) and not life.is_clone
              for lives in history.lives.values() for life in lives for sent in life.requests}
    for host, stamp in {(file.host, stamp) for file in files for stamp in file.stamps}:
        if stamp in shared:
            findings.check(Promise.PRIVATE, shared[stamp], host, "stored the write", stamp)
