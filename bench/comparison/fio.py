"""fio, with one job for each disk."""

from __future__ import annotations

import json
import random
from collections import Counter
from dataclasses import dataclass
from itertools import accumulate
from typing import Mapping, Sequence

from .stores import FioTarget
from .tools import MIB, run

BLOCK = 4096


@dataclass(frozen=True)
class Result:
    requests_by_job: list[int]
    per_second: float
    mib_per_second: float
    p50_ms: float
    p99_ms: float
    cpu_seconds: float  # fio's own

    @property
    def requests(self) -> int:
        return sum(self.requests_by_job)


def percentile_ms(counts_by_ns: Counter[int], share: float) -> float:
    latencies, wanted = sorted(counts_by_ns), share * counts_by_ns.total()
    so_far = accumulate(counts_by_ns[ns] for ns in latencies)
    return next(ns for ns, count in zip(latencies, so_far) if count >= wanted) / 1e6


def fio(targets: Sequence[FioTarget], env: Mapping[str, str], **options: object) -> Result:
    """Keywords become fio's options, and must include rw."""
    words = ["--thread", "--randrepeat=0", "--lat_percentiles=1", "--clat_percentiles=0"]
    if "verify" not in options:  # which fills each write's buffer itself
        words.append("--refill_buffers")  # so that nothing compresses or deduplicates
    words += [f"--{name}={value}" for name, value in options.items()]
    for number, target in enumerate(targets):
        words += [f"--name=job{number}", *target]
    output = run("fio", "--output-format=json+", *words, env=env)
    # The nbd engine announces each connection before the report.
    jobs = json.loads(output[output.index("{"):])["jobs"]
    sides = [job["write" if "write" in str(options["rw"]) else "read"] for job in jobs]
    seconds = max(side["runtime"] for side in sides) / 1000
    latencies: Counter[int] = Counter()
    for side in sides:
        latencies.update({int(ns): count for ns, count in side["lat_ns"]["bins"].items()})
    return Result(
        requests_by_job=[side["total_ios"] for side in sides],
        per_second=sum(side["total_ios"] for side in sides) / seconds,
        mib_per_second=sum(side["io_bytes"] for side in sides) / MIB / seconds,
        p50_ms=percentile_ms(latencies, 0.5),
        p99_ms=percentile_ms(latencies, 0.99),
        cpu_seconds=sum((j["usr_cpu"] + j["sys_cpu"]) / 100 * j["job_runtime"] for j in jobs) / 1e3,
    )


def like_real_files(size: int) -> bytes:
    """LZ4 shrinks each block about 1.8 times, by many short matches.

    fio's own compressible data is one run of zeros, which costs a compressor almost nothing.
    """
    draw, data = random.Random(1), bytearray()
    while len(data) < size:
        block = bytearray(draw.randbytes(64))
        while len(block) < BLOCK:
            source = draw.randrange(len(block))
            block += block[source:source + draw.randint(4, 22)] + draw.randbytes(draw.randint(0, 4))
        data += block[:BLOCK]
    return bytes(data)
