"""fio, with one job for each disk."""

from __future__ import annotations

import json
from dataclasses import dataclass
from typing import Mapping, Sequence

from .stores import FioTarget
from .tools import MIB, run


@dataclass(frozen=True)
class Result:
    requests: int
    per_second: float
    mib_per_second: float
    p50_ms: float
    p99_ms: float


def fio(targets: Sequence[FioTarget], env: Mapping[str, str], **options: object) -> Result:
    """Keywords become fio's options, and must include rw."""
    # Data is new for each write, so that nothing compresses or deduplicates.
    words = ["--thread", "--group_reporting", "--refill_buffers", "--randrepeat=0"]
    words += ["--lat_percentiles=1", *(f"--{name}={value}" for name, value in options.items())]
    for number, target in enumerate(targets):
        words += [f"--name=job{number}", *target]
    output = run("fio", "--output-format=json", *words, env=env)
    # The nbd engine announces each connection before the report.
    job = json.loads(output[output.index("{"):])["jobs"][0]
    side = job["write" if "write" in str(options["rw"]) else "read"]
    latency = side["lat_ns"]["percentile"]
    return Result(
        requests=side["total_ios"],
        per_second=side["iops"],
        mib_per_second=side["bw_bytes"] / MIB,
        p50_ms=latency["50.000000"] / 1e6,
        p99_ms=latency["99.000000"] / 1e6,
    )
