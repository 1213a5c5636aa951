"""What one host and one disk can do, by fio. Every block is read back and checked."""

from __future__ import annotations

import argparse
import os
import signal
import sys
import tempfile
import time
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Callable, ContextManager, Iterator, Sequence

from procfs import task

from .fio import fio
from .stores import FioTarget, Millpond
from .tools import MIB, Failure, run

# Each block carries its place and its checksum, so reads of any size can check it.
MARKED: dict[str, object] = {
    "verify": "crc32c",
    "verify_interval": "4k",
    "verify_fatal": 1,
    "verify_state_save": 0,
}
STREAM: dict[str, object] = {"bs": "1M", "iodepth": 16}


class OneHost(Millpond):
    FIO_HOSTS = 1

    def with_room_for(self, size: int) -> ContextManager[None]:
        """Like the bare files, the pools have been written once, and need no new space."""
        self.written_bytes = size * 3 // 4
        return self.running()

    def cpu_seconds(self, role: str) -> float:
        pids = [pid for name, pid in self.processes().items() if name.startswith(role)]
        return sum(task(pid).cpu_seconds for pid in pids)


@dataclass
class Trial:
    """With no store it measures bare files, each write durable."""

    store: OneHost | None
    scratch: Path
    size: int
    lines: list[str] = field(default_factory=list)

    @contextmanager
    def disks(self, count: int, size: int) -> Iterator[list[FioTarget]]:
        if self.store:
            with self.store.with_room_for(count * size):
                yield [self.store.create(f"disk{i}", size) for i in range(count)]
            return
        with tempfile.TemporaryDirectory(dir=self.scratch) as folder:
            direct = ["--ioengine=libaio", "--direct=1", "--sync=dsync", f"--size={size}"]
            files = [[*direct, f"--filename={folder}/{i}"] for i in range(count)]
            fio(files, {}, rw="write", **STREAM)
            yield files

    def cpu_seconds(self) -> list[float]:
        return [self.store.cpu_seconds(role) if self.store else 0 for role in ("host", "node")]

    def note(self, row: str, figure: str, *details: float) -> None:
        cells = [row, figure, *(f"{detail:,.1f}" for detail in details), *[""] * (4 - len(details))]
        self.lines.append(f"| {' | '.join(cells)} |")
        print(self.lines[-1], file=sys.stderr)

    def time(self, row: str, disks: Sequence[FioTarget], **how: object) -> None:
        before = self.cpu_seconds()
        result = fio(disks, {}, do_verify=int("read" in str(how["rw"])), **MARKED, **how)
        spent = zip(self.cpu_seconds(), before)
        cpu = [(now - then) * 1e6 / result.requests for now, then in spent]
        figure = f"{result.per_second:,.0f} a second"
        if how["bs"] != "4k":
            figure = f"{result.mib_per_second:,.0f} MiB/s"
        self.note(row, figure, result.p50_ms * 1000, result.p99_ms * 1000, *cpu)

    def small_writes(self, row: str, count: int, depth: int, size: int) -> None:
        with self.disks(count, size // count) as disks:
            self.time(row, disks, rw="randwrite", bs="4k", iodepth=depth)
            fio(disks, {}, rw="read", **STREAM, **MARKED)


def eight_disks(trial: Trial) -> None:
    trial.small_writes("4 KiB writes, eight disks at depth 16", 8, 16, trial.size // 2)


def deep_writes(trial: Trial) -> None:
    trial.small_writes("4 KiB writes at depth 128", 1, 128, trial.size // 2)


def single_writes(trial: Trial) -> None:
    trial.small_writes("4 KiB writes, one at a time", 1, 1, trial.size // 64)


def sequential(trial: Trial) -> None:
    with trial.disks(1, trial.size) as disks:
        trial.time("Sequential writes", disks, rw="write", **STREAM)
        trial.time("Sequential reads", disks, rw="read", **STREAM)


def small_reads(trial: Trial) -> None:
    with trial.disks(1, trial.size) as disks:
        fio(disks, {}, rw="write", do_verify=0, **STREAM, **MARKED)
        row = "4 KiB reads at depth 64, each block once"
        trial.time(row, disks, rw="randread", bs="4k", iodepth=64)


def import_and_export(trial: Trial) -> None:
    def time_copy(row: str, copy: Callable[[str, Path], None], file: Path) -> None:
        began = time.monotonic()
        copy("disk", file)
        run("sync", file)
        trial.note(row, f"{trial.size / MIB / (time.monotonic() - began):,.0f} MiB/s")

    if trial.store is None:
        return
    with trial.store.with_room_for(trial.size):
        file = trial.scratch / "disk.raw"
        plain = [[f"--filename={file}", f"--size={trial.size}", "--bs=1M"]]
        fio(plain, {}, rw="write", do_verify=0, end_fsync=1, **MARKED)
        time_copy("Import", trial.store.import_file, file)
        file.unlink()
        time_copy("Export", trial.store.export_file, file)
        fio(plain, {}, rw="read", **MARKED)
        file.unlink()


ROWS = {
    "eight-disks": eight_disks,
    "deep-writes": deep_writes,
    "single-writes": single_writes,
    "small-reads": small_reads,
    "sequential": sequential,
    "import-export": import_and_export,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/one-host", description=__doc__)
    add = parser.add_argument
    add("program", help="the path of millpond, or `bare` for files with nothing in between")
    add("--rows", nargs="+", choices=ROWS, default=list(ROWS), metavar="ROW", help=", ".join(ROWS))
    add("--scratch", type=Path, default=os.environ.get("TMPDIR", "/var/tmp"), help="for all files")
    add("--data-mib", type=int, default=2048, help="of a disk; less for 4 KiB writes (2048)")
    add("--dev", default="", metavar="FLAGS", help="more flags of `dev up`, with their values")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that clusters are stopped
    # Small caches, so that reads reach the nodes' files.
    layout = ["--host-memory", "1G", "--node-cache", "64M", *arguments.dev.split()]
    with tempfile.TemporaryDirectory(dir=arguments.scratch) as folder:
        store = OneHost(Path(arguments.program).resolve(), Path(folder), 0, layout)
        is_bare = arguments.program == "bare"
        trial = Trial(None if is_bare else store, Path(folder), arguments.data_mib * MIB)
        try:
            for row in arguments.rows:
                ROWS[row](trial)
        except (Failure, KeyboardInterrupt) as failure:
            print(f"one-host: {str(failure) or 'interrupted'}", file=sys.stderr)
            return 1
    print("| | Speed | p50, µs | p99, µs | Host's CPU, µs a request | Nodes' |")
    print("|---" * 6 + "|", *trial.lines, sep="\n")
    return 0
