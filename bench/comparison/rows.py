"""What is measured. A row has a way to measure a store and, for some, the floor or the raw disk."""

from __future__ import annotations

import json
import os
import re
import tempfile
import time
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, Callable, Iterator, Sequence

from followed_storm import follow_storm
from procfs import device_under, task

from .fio import Result, fio
from .stores import FioTarget, Store
from .tools import GIB, MIB, Failure, run

Metrics = dict[str, float]

DISKS, DEPTH = 32, 16
DEVICE_WRITES = "written to the device, MiB/s"
DIRECT = ["--ioengine=libaio", "--direct=1"]
WRITES_PER_DESKTOP, DESKTOPS_PER_HOST = 39, 30


@dataclass(frozen=True)
class Settings:
    scratch: Path
    seconds: int
    aged: str
    data_bytes: int  # for the rows that move a fixed amount

    def timed(self) -> dict[str, object]:
        return {"time_based": 1, "runtime": self.seconds}


@dataclass(frozen=True)
class Row:
    name: str
    store: Callable[[Settings, Store], Metrics]
    floor: Callable[[Settings, Path], Metrics] | None = None
    disk: Callable[[Settings], Metrics] | None = None


# The storm


def report_of_storm(
    store: Store, flags: list[str], on_progress: Callable[[str], None] = lambda line: None
) -> Any:
    command = [*store.storm_command(), *flags, "--json"]
    if "--settle" in run(*store.storm_command(), "--help"):  # the earlier commits lack it
        command.append("--settle")
    os.sync()  # or what a build left in the page cache may reach the disk during the storm
    ended = follow_storm(command, os.environ | store.env, on_progress)
    if not ended.stdout:
        raise Failure(f"the storm stopped: {ended.stderr}")
    report = json.loads(ended.stdout)
    if not report["right"]:
        raise Failure(f"WRONG BYTES: {report['tally']['wrong_reads']}")
    return report


def run_storm(store: Store, size: list[str], extra: list[str], kill_after: float | None) -> Any:
    def on_progress(line: str) -> None:
        if kill_after is not None and line.startswith("storm: booting"):
            time.sleep(kill_after)
            store.kill_servers()

    with store.running(size):
        return report_of_storm(store, [*size, *extra, "--keep"], on_progress)


def storm_size(settings: Settings, desktops: int) -> list[str]:
    return ["--desktops", str(desktops), "--seconds", str(settings.seconds)]


def percentiles(latencies: Any, suffix: str = "") -> Metrics:
    return {
        f"{kind} {label}{suffix}, ms": latencies[f"{kind}s"][key]
        for kind in ("write", "read")
        if latencies[f"{kind}s"]["count"] > 0
        for label, key in (("p50", "p50_ms"), ("p99", "p99_ms"), ("p99.9", "p999_ms"))
    }


def storm(
    desktops: int, aged: bool, extra: list[str], settings: Settings, store: Store
) -> Metrics:
    size = storm_size(settings, desktops) + (["--aged", settings.aged] if aged else [])
    report = run_storm(store, size, extra, None)
    return {
        **percentiles(report["tally"]["latencies"]),
        "writes/s": report["writes_per_second"],
        "snapshot p99, ms": report["tally"]["snapshots"]["p99_ms"],
        "clones/s": report["clones"] / (report["clone_seconds"] or 1),
        "cores, client included": sum(role["cores"] for role in report["roles"].values()),
        "client's lag p99, ms": report["tally"]["lag"]["p99_ms"],
    }


def other_storm(workload: str, desktops: int, settings: Settings, store: Store) -> Metrics:
    kind = ["--workload", "recorded", "--old"] if workload == "old" else ["--workload", workload]
    report = run_storm(store, [*storm_size(settings, desktops), *kind], [], None)
    tally = report["tally"]
    metrics = percentiles(tally["latencies"])
    if "recorded" in kind:
        metrics["time to desktop p50, s"] = tally["time_to_desktop"]["p50_ms"] / 1000
        metrics["wait to desktop p99, s"] = tally["wait_to_desktop"]["p99_ms"] / 1000
        metrics["whole wait p50, s"] = tally["wait"]["p50_ms"] / 1000
    return {
        **metrics,
        "network bytes a guest byte": report["network_per_guest_byte"],
        "device bytes a byte written": report["device_writes_per_written"],
    }


def storm_with_faults(desktops: int, settings: Settings, store: Store) -> Metrics:
    report = run_storm(store, storm_size(settings, desktops), [], settings.seconds / 3)
    return {
        **percentiles(report["undisturbed"], " on other hosts"),
        "longest stall, ms": report["longest_stall_ms"],
    }


def time_to_desktop(desktops: int, settings: Settings, store: Store) -> Metrics:
    report = run_storm(store, storm_size(settings, desktops), ["--closed-loop"], None)
    times = report["tally"]["time_to_desktop"]
    return {"p50, s": times["p50_ms"] / 1000, "p99, s": times["p99_ms"] / 1000}


# Single kinds of request


def fill(store: Store, targets: Sequence[FioTarget], size: int) -> Result:
    return fio(targets, store.env, rw="write", bs="1M", iodepth=DEPTH, size=size)


def make_image(store: Store, size: int) -> None:
    fill(store, [store.create("golden", size, for_clones=True)], size)


def with_device_speed(settings: Settings, write: Callable[[], Result]) -> tuple[Result, float]:
    """Also returns the MiB a second that reached the device meanwhile."""
    before = device_under(settings.scratch).written_bytes
    result = write()
    written = device_under(settings.scratch).written_bytes - before
    return result, written / MIB / (result.requests / result.per_second)


def cpu_seconds(store: Store) -> float:
    return sum(task(pid).cpu_seconds for pid in store.processes().values())


def write_to_clones(settings: Settings, store: Store, stem: str, **shape: object) -> Metrics:
    clones = store.clone("golden", stem, DISKS)
    before = cpu_seconds(store)
    options = {"rw": "randwrite", "iodepth": DEPTH, **shape, **settings.timed()}
    result, device = with_device_speed(settings, partial(fio, clones, store.env, **options))
    store.finish_writes(store.clone_names(stem, DISKS))
    return {
        "writes/s": result.per_second,
        "server CPU a write, us": (cpu_seconds(store) - before) * 1e6 / result.requests,
        DEVICE_WRITES: device,
    }


def random_writes(settings: Settings, store: Store) -> Metrics:
    with store.running():
        make_image(store, min(GIB, settings.data_bytes))
        return write_to_clones(settings, store, "clone", bs="4k")


def odd_writes(settings: Settings, store: Store) -> Metrics:
    shapes: dict[str, dict[str, object]] = {
        "aligned": {"bs": "4k"},
        "misaligned": {"bs": "4k", "blockalign": 512, "norandommap": 1},
        "small": {"bsrange": "512-3584", "norandommap": 1},
    }
    metrics: Metrics = {}
    for name, shape in shapes.items():
        # A cluster each, so that none inherits the others' caches, full logs or cleaning.
        with store.running():
            make_image(store, min(GIB, settings.data_bytes))
            figures = write_to_clones(settings, store, name, **shape)
        metrics |= {f"{name}: {figure}": value for figure, value in figures.items()}
    return metrics


def single_writes(settings: Settings, store: Store) -> Metrics:
    with store.running():
        disk = store.create("disk", GIB)
        result = fio([disk], store.env, rw="randwrite", bs="4k", iodepth=1, **settings.timed())
    return {"write p50, ms": result.p50_ms, "write p99, ms": result.p99_ms}


def cached_reads(settings: Settings, store: Store) -> Metrics:
    size = min(256 * MIB, settings.data_bytes)
    with store.running():
        fill(store, [store.create("golden", size)], size)
        clones = store.clone("golden", "clone", DISKS)
        fio(clones, store.env, rw="read", bs="1M", iodepth=4)
        result = fio(clones, store.env, rw="randread", bs="4k", iodepth=DEPTH, **settings.timed())
    return {"reads/s": result.per_second}


def read_each_block_once(
    settings: Settings, targets: Sequence[FioTarget], env: dict[str, str], depth: int = DEPTH
) -> Metrics:
    """With less than one device read for each, a cache has served some."""
    before = device_under(settings.scratch).reads
    result = fio(targets, env, rw="randread", bs="4k", iodepth=depth, runtime=settings.seconds)
    reads = device_under(settings.scratch).reads - before
    return {"reads/s": result.per_second, "device reads for each": reads / result.requests}


def uncached_reads(settings: Settings, store: Store) -> Metrics:
    names = [f"disk{i}" for i in range(DISKS)]
    with store.running():
        disks = [store.create(name, settings.data_bytes // DISKS) for name in names]
        fill(store, disks, settings.data_bytes // DISKS)
        store.empty_caches(names)
        return read_each_block_once(settings, disks, store.env)


def stream(settings: Settings, target: FioTarget, env: dict[str, str], **how: object) -> Result:
    return fio([target], env, bs="1M", iodepth=DEPTH, size=settings.data_bytes, **how)


def sequential(settings: Settings, store: Store) -> Metrics:
    with store.running():
        disk = store.create("disk", settings.data_bytes)
        write = partial(stream, settings, disk, store.env, rw="write")
        written, device = with_device_speed(settings, write)
        began = time.monotonic()
        store.finish_writes(["disk"])
        seconds = written.requests / written.per_second + time.monotonic() - began
        store.empty_caches(["disk"])
        read = stream(settings, disk, store.env, rw="read")
    return {
        "write, MiB/s": written.mib_per_second,
        "write until destaged, MiB/s": settings.data_bytes / MIB / seconds,
        DEVICE_WRITES: device,
        "read, MiB/s": read.mib_per_second,
    }


def import_and_export(settings: Settings, store: Store) -> Metrics:
    def speed(copy: Callable[[str, Path], None], file: Path) -> float:
        began = time.monotonic()
        copy("disk", file)
        run("sync", file)  # or an export might be timed only as far as the page cache
        return settings.data_bytes / MIB / (time.monotonic() - began)

    with store.running(), tempfile.TemporaryDirectory(dir=settings.scratch) as folder:
        source, copy = Path(folder, "source.raw"), Path(folder, "copy.raw")
        with source.open("wb") as file:
            for _ in range(settings.data_bytes // MIB):
                file.write(os.urandom(MIB))
            file.flush()
            os.fsync(file.fileno())
        metrics = {"import, MiB/s": speed(store.import_file, source)}
        metrics["export, MiB/s"] = speed(store.export_file, copy)
        run("cmp", source, copy)
    return metrics


# The floor and the raw disk


def floor(settings: Settings, program: Path, hosts: int, disks: int, rate: int) -> Metrics:
    """The figures that it prints, each under the word before it."""
    output = run(program, settings.scratch, hosts, 3, disks, rate, settings.seconds)
    figures = output[output.index("done"):]
    return {word: float(number) for word, number in re.findall(r"(\S+) ([0-9.]+)", figures)}


def floor_storm(desktops: int, settings: Settings, program: Path) -> Metrics:
    hosts = -(-desktops // DESKTOPS_PER_HOST)
    said = floor(settings, program, hosts, desktops, desktops * WRITES_PER_DESKTOP)
    latencies = {f"write {share}, ms": said[share] for share in ("p50", "p99", "p99.9")}
    return {**latencies, "writes/s": said["done"]}


def floor_random_writes(settings: Settings, program: Path) -> Metrics:
    # It has no closed loop, so it is offered more than it can take. Its queues then grow without
    # bound, which costs CPU that no write needs: that is measured again, at a rate that it holds.
    most = floor(settings, program, 12, DISKS, 300000)["done"]
    said = floor(settings, program, 12, DISKS, int(most * 0.7))
    return {"writes/s": most, "server CPU a write, us": said["nodes"] + said["hosts"]}


def floor_single_writes(settings: Settings, program: Path) -> Metrics:
    said = floor(settings, program, 1, 1, 1000)
    return {"write p50, ms": said["p50"], "write p99, ms": said["p99"]}


@contextmanager
def raw_files(settings: Settings, count: int) -> Iterator[list[FioTarget]]:
    """Written and synced, so that nothing is left for the device to do."""
    with tempfile.TemporaryDirectory(dir=settings.scratch) as folder:
        files = [[*DIRECT, f"--filename={folder}/{i}"] for i in range(count)]
        size = settings.data_bytes // count
        fio(files, {}, rw="write", bs="1M", iodepth=4, size=size, end_fsync=1)
        yield files


def raw_reads(settings: Settings) -> Metrics:
    """The same reads in flight, from as many threads as suit the device best."""
    tries = []
    for threads in (2, 4, DISKS):
        with raw_files(settings, threads) as files:
            tries.append(read_each_block_once(settings, files, {}, DISKS * DEPTH // threads))
    return max(tries, key=lambda figures: figures["reads/s"])


def raw_sequential(settings: Settings) -> Metrics:
    """Each write is durable, as a store's must be. Unsynced ones would measure a cache."""
    with raw_files(settings, 1) as (file,):
        return {
            "write, MiB/s": stream(settings, file, {}, rw="write", sync="dsync").mib_per_second,
            "read, MiB/s": stream(settings, file, {}, rw="read").mib_per_second,
        }


def raw_bandwidth(settings: Settings) -> Metrics:
    return {DEVICE_WRITES: raw_sequential(settings)["write, MiB/s"]}


def all_rows(storm_sizes: Sequence[int]) -> list[Row]:
    """A storm's row is named KIND:DESKTOPS."""
    rows = []
    for n in storm_sizes:
        rows += [
            Row(f"storm:{n}", partial(storm, n, False, []), partial(floor_storm, n)),
            Row(f"unordered:{n}", partial(other_storm, "unordered", n)),
            Row(f"recorded:{n // 5}", partial(other_storm, "recorded", max(1, n // 5))),
            Row(f"old:{n // 5}", partial(other_storm, "old", max(1, n // 5))),
            Row(f"booted:{n}", partial(storm, n, False, ["--booted-before"])),
            Row(f"aged:{n}", partial(storm, n, True, [])),
            Row(f"faults:{n}", partial(storm_with_faults, n)),
            Row(f"time-to-desktop:{n}", partial(time_to_desktop, n)),
        ]
    return rows + [
        Row("random-writes", random_writes, floor_random_writes, raw_bandwidth),
        Row("single-writes", single_writes, floor_single_writes),
        Row("odd-writes", odd_writes),
        Row("cached-reads", cached_reads),
        Row("uncached-reads", uncached_reads, disk=raw_reads),
        Row("sequential", sequential, disk=raw_sequential),
        Row("import-export", import_and_export),
    ]
