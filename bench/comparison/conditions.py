"""What real sites have and one machine lacks, as options of the benchmarks."""

from __future__ import annotations

import argparse

from links import Links, enter_namespace

from .stores import Store


def add_conditions(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--tls", action="store_true", help="encrypt connections, as between machines")
    add("--link-mbit", type=int, metavar="N", help="cap each storage process's link; needs root")
    add("--no-confirm-reads", action="store_true", help="hosts have `confirm_reads = false`")


class Conditions:
    """Links are capped only while something is measured, so that setting up stays quick."""

    def __init__(self, arguments: argparse.Namespace, store: Store) -> None:
        store.tls, store.confirm_reads = arguments.tls, not arguments.no_confirm_reads
        self._store = store
        self._mbit: int | None = arguments.link_mbit
        self._links = Links()
        if self._mbit:
            enter_namespace()

    def cap_links(self) -> None:
        self._links.lift()
        if self._mbit:
            for name, pid in self._store.processes().items():
                if name.startswith(Store.STORAGE_ROLES):
                    self._links.cap(pid, self._mbit * 125_000)

    def lift_caps(self) -> None:
        self._links.lift()
