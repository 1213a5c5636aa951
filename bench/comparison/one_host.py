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
from functools import partial
from pathlib import Path
from typing import Callable, Iterator, Sequence

from procfs import task

from .conditions import Conditions, add_conditions
from .fio import BLOCK, Result, fio, like_real_files
from .stores import FioTarget, Millpond, Store
from .tools import MIB, Failure, run
from .vitastor import Vitastor

# Each block carries its place and its checksum, so reads of any size can check it.
MARKED: dict[str, object] = {
    "verify": "crc32c",
    "verify_interval": "4k",
    "verify_fatal": 1,
    "verify_state_save": 0,
}
STREAM: dict[str, object] = {"bs": "1M", "iodepth": 16}
# Each block once at most, and always in the same order, so that reads can follow writes.
SCATTERED: dict[str, object] = {"bs": BLOCK, "random_generator": "lfsr", "randseed": 1}
CACHED_BYTES = 32 * MIB
QEMU_DEPTH = 16
RESTING_CORES, REST_SECONDS, REST_PATIENCE_SECONDS = 0.15, 0.3, 10
ROLES = [("host",), Store.STORAGE_ROLES]
HEADING = ["", "Speed", "p50, µs", "p99, µs", "p99/p50", "CPU, µs a request: fio", "Hosts", "Nodes"]


class OneHost(Millpond):
    """Disks are filled through one host, and then measured through the other."""

    FIO_HOSTS = 2

    def host_for(self, name: str) -> str:
        return "host1" if name in self.detached or "-" in name else "host0"


@dataclass
class Trial:
    """With no store it measures bare files, each write durable."""

    store: Store | None
    conditions: Conditions
    scratch: Path
    size: int
    seconds: float
    most_depth: int
    marked: dict[str, object]
    names: list[str] = field(default_factory=list)  # of the disks in use
    pids: dict[str, int] = field(default_factory=dict)
    lines: list[str] = field(default_factory=list)

    @contextmanager
    def disks(self, count: int, size: int, room: int) -> Iterator[list[FioTarget]]:
        """Like the bare files, the pools have been written once, for `room` bytes of data."""
        self.names = [f"disk{i}" for i in range(count)]
        if self.store:
            self.store.written_bytes = room * 3 // 4
            with self.store.running():
                self.pids = self.store.processes()
                yield [self.store.create(name, size) for name in self.names]
            return
        with tempfile.TemporaryDirectory(dir=self.scratch) as folder:
            direct = ["--ioengine=libaio", "--direct=1", "--sync=dsync", f"--size={size}"]
            files = [[*direct, f"--filename={folder}/{name}"] for name in self.names]
            fio(files, {}, rw="write", **STREAM)
            yield files

    def fill(self, disks: list[FioTarget], is_marked: bool) -> None:
        """What is to be overwritten has no marks, or a lost write would pass the check."""
        marks = self.marked if is_marked else {}
        fio(disks, {}, rw="write", do_verify=0, **STREAM, **marks)

    def reopen(self, disks: list[FioTarget]) -> list[FioTarget]:
        return self.store.reopen(self.names) if self.store else disks

    def cpu_seconds(self) -> list[float]:
        return [
            sum(task(pid).cpu_seconds for name, pid in self.pids.items() if name.startswith(role))
            for role in ROLES
        ]

    def cpu_seconds_at_rest(self) -> list[float]:
        """Waits until the servers have done what earlier requests left, but not for ever."""
        deadline = time.monotonic() + REST_PATIENCE_SECONDS
        while True:
            spent = self.cpu_seconds()
            time.sleep(REST_SECONDS)
            is_resting = sum(self.cpu_seconds()) - sum(spent) < RESTING_CORES * REST_SECONDS
            if is_resting or time.monotonic() > deadline:
                return spent

    def note(self, row: str, figure: str, *details: float) -> None:
        cells = [row, figure, *(f"{detail:,.1f}" for detail in details)]
        self.lines.append(f"| {' | '.join(cells + [''] * (len(HEADING) - len(cells)))} |")
        print(self.lines[-1], file=sys.stderr)

    def time(self, row: str, disks: Sequence[FioTarget], depth: int, **how: object) -> Result:
        """The CPU of writes includes the work that they leave for later."""
        depth, is_read = min(depth, self.most_depth), "read" in str(how["rw"])
        if self.store:
            self.conditions.cap_links()
        self.cpu_seconds_at_rest()
        before = self.cpu_seconds()
        result = fio(disks, {}, iodepth=depth, do_verify=int(is_read), **self.marked, **how)
        self.conditions.lift_caps()
        after = self.cpu_seconds()
        if self.store and not is_read:
            self.store.finish_writes(self.names)
            after = self.cpu_seconds_at_rest()
        spent = [result.cpu_seconds, *(now - then for now, then in zip(after, before))]
        figure = f"{result.per_second:,.0f} a second"
        if how["bs"] != BLOCK:
            figure = f"{result.mib_per_second:,.0f} MiB/s"
        latencies = result.p50_ms * 1000, result.p99_ms * 1000, result.p99_ms / result.p50_ms
        cpu = (seconds * 1e6 / result.requests for seconds in spent)
        self.note(f"{row}, {len(disks)}×{depth}", figure, *latencies, *cpu)
        return result

    def scattered(self) -> dict[str, object]:
        return SCATTERED | {"runtime": f"{self.seconds * 1000:.0f}ms"}

    def time_writes(self, row: str, disks: list[FioTarget], depth: int) -> None:
        written = self.time(row, disks, depth, rw="randwrite", **self.scattered()).requests_by_job
        parts = [[*disk, f"--io_size={n * BLOCK}"] for disk, n in zip(self.reopen(disks), written)]
        read = fio(parts, {}, rw="randread", iodepth=64, **SCATTERED, **self.marked).requests_by_job
        if read != written:
            raise Failure(f"{written} blocks were written, and {read} checked")


def small_writes(count: int, depth: int, trial: Trial) -> None:
    size = trial.size // 4 if depth == 1 else trial.size
    with trial.disks(count, size // count, room=size * 2) as disks:
        trial.fill(disks, is_marked=False)
        trial.time_writes("4 KiB writes", trial.reopen(disks), depth)


def first_writes(trial: Trial) -> None:
    if trial.store is None:
        return
    with trial.disks(0, 0, room=trial.size * 9 // 8):
        trial.fill([trial.store.create("image", trial.size // 8, for_clones=True)], is_marked=False)
        clones = trial.store.clone("image", "clone", 8)
        trial.names = trial.store.clone_names("clone", 8)
        trial.time_writes("4 KiB first writes to clones", clones, 16)


def uncached_reads(count: int, depth: int, trial: Trial) -> None:
    with trial.disks(count, trial.size // count, room=trial.size) as disks:
        trial.fill(disks, is_marked=True)
        disks = trial.reopen(disks)
        trial.time("4 KiB uncached reads", disks, depth, rw="randread", **trial.scattered())


def cached_reads(trial: Trial) -> None:
    with trial.disks(1, CACHED_BYTES, room=CACHED_BYTES) as disks:
        trial.fill(disks, is_marked=True)
        disks = trial.reopen(disks)
        fio(disks, {}, rw="randread", iodepth=16, loops=2, **SCATTERED, **trial.marked)
        for depth in (1, 128):
            how = trial.scattered() | {"io_size": "1T"}
            trial.time("4 KiB cached reads", disks, depth, rw="randread", **how)


def sequential(trial: Trial) -> None:
    with trial.disks(1, trial.size * 2, room=trial.size * 2) as disks:
        trial.time("1 MiB sequential writes", disks, 16, rw="write", bs="1M")
        trial.time("1 MiB sequential reads", trial.reopen(disks), 16, rw="read", bs="1M")


def import_and_export(trial: Trial) -> None:
    def time_copy(row: str, copy: Callable[[str, Path], None], file: Path) -> None:
        began = time.monotonic()
        copy("disk", file)
        run("sync", file)
        trial.note(row, f"{trial.size / MIB / (time.monotonic() - began):,.0f} MiB/s")

    if trial.store is None:
        return
    with trial.disks(0, 0, room=trial.size):
        file = trial.scratch / "disk.raw"
        plain = [[f"--filename={file}", f"--size={trial.size}", "--bs=1M"]]
        fio(plain, {}, rw="write", do_verify=0, end_fsync=1, **trial.marked)
        time_copy("Import", trial.store.import_file, file)
        file.unlink()
        time_copy("Export", trial.store.export_file, file)
        fio(plain, {}, rw="read", **trial.marked)
        file.unlink()


ROWS: dict[str, Callable[[Trial], None]] = {
    "deep-writes": partial(small_writes, 1, 128),
    "deep-reads": partial(uncached_reads, 1, 128),
    "eight-writes": partial(small_writes, 8, 16),
    "eight-reads": partial(uncached_reads, 8, 16),
    "clones": first_writes,
    "single-writes": partial(small_writes, 1, 1),
    "single-reads": partial(uncached_reads, 1, 1),
    "cached-reads": cached_reads,
    "sequential": sequential,
    "import-export": import_and_export,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/one-host", description=__doc__)
    add = parser.add_argument
    add("program", help="the path of millpond; `vitastor`; or `bare` for plain files")
    add("--rows", nargs="+", choices=ROWS, default=list(ROWS), metavar="ROW", help=", ".join(ROWS))
    add("--scratch", type=Path, default=os.environ.get("TMPDIR", "/var/tmp"), help="for all files")
    add("--data-mib", type=int, default=1024, help="of a row; twice that if sequential (1024)")
    add("--seconds", type=float, default=2, help="at most, of 4 KiB requests (2)")
    add("--compressible", action="store_true", help="data compresses as real files do")
    add("--qemu", action="store_true", help=f"a disk has {QEMU_DEPTH} requests in flight at most")
    add_conditions(parser)
    add("--dev", default="", metavar="FLAGS", help="more flags of `dev up`, with their values")
    add("--osds", type=int, default=6, help="of Vitastor (6)")
    add("--io-threads", type=int, default=0, metavar="N", help="of each client of Vitastor (0)")
    return parser.parse_args()


def trial_in(folder: Path, arguments: argparse.Namespace) -> Trial:
    # Small caches, so that reads reach the nodes' files.
    layout = ["--host-memory", "1G", "--host-cache", "0", "--node-cache", "64M"]
    layout += arguments.dev.split()
    store: Store = OneHost(Path(arguments.program).resolve(), folder, 0, layout)
    if arguments.program == "vitastor":
        store = Vitastor(folder, 0, arguments.osds)
        store.settings["client_iothread_count"] = arguments.io_threads
    marked = dict(MARKED)
    if arguments.compressible:
        (folder / "pattern").write_bytes(like_real_files(MIB))
        marked["verify_pattern"] = f"'{folder}/pattern'"
    return Trial(
        store=None if arguments.program == "bare" else store,
        conditions=Conditions(arguments, store),
        scratch=folder,
        size=arguments.data_mib * MIB,
        seconds=arguments.seconds,
        most_depth=QEMU_DEPTH if arguments.qemu else sys.maxsize,
        marked=marked,
    )


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that clusters are stopped
    with tempfile.TemporaryDirectory(dir=arguments.scratch) as folder:
        trial = trial_in(Path(folder), arguments)
        try:
            for row in arguments.rows:
                ROWS[row](trial)
        except (Failure, KeyboardInterrupt) as failure:
            print(f"one-host: {str(failure) or 'interrupted'}", file=sys.stderr)
            return 1
    print(f"| {' | '.join(HEADING)} |", "|---" * len(HEADING) + "|", *trial.lines, sep="\n")
    return 0
