#!/usr/bin/python3
"""What the HTTP API costs: 2,000 clones in one call, and a storm and a failover, each without and
with a steady stream of small calls. A program that has no API is measured without them.

Of the calls, from ten tenants, 70% describe a disk, 10% list its snapshots, and 20% change a label
under an idempotency key. Each is timed from when it was due."""

from __future__ import annotations

import argparse
import asyncio
import itertools
import json
import multiprocessing
import os
import re
import statistics
import time
from base64 import b64decode
from contextlib import contextmanager, suppress
from pathlib import Path
from signal import SIGKILL
from typing import Any, Callable, Iterator

from scratch_cluster import MIB, Cluster, scratch_cluster, wait_until

from api import Api  # isort: skip

TENANTS, CONNECTIONS, DISKS = 10, 100, 100
CORES = sorted(os.sched_getaffinity(0))


def request(api: Api, method: str, path: str, body: Any = None) -> bytes:
    text = json.dumps(body) if body else ""
    key = f"Idempotency-Key: {time.time_ns()}\r\n" if body else ""
    return (
        f"{method} /v1/tenants/{api.tenant}/{path} HTTP/1.1\r\nHost: pond\r\n{key}"
        f"Authorization: Bearer {api.token}\r\nContent-Length: {len(text)}\r\n\r\n{text}"
    ).encode()


def small_call(api: Api, number: int) -> bytes:
    disk = f"disks/d-{number * 7 % DISKS + 1:04}"
    if number % 10 < 2:
        return request(api, "POST", f"{disk}/label", {"set": {"n": str(time.time_ns())}})
    return request(api, "GET", f"{disk}/snapshots" if number % 10 == 2 else disk)


def long_listing(api: Api, number: int) -> bytes:
    return request(api, "GET", "disks?usage=true" if number % 2 else "disks?label=absent")


Maker = Callable[[Api, int], bytes]


async def call_steadily(apis: list[Api], make: Maker, rate: float, stop: Any) -> Any:
    seconds, refused, start = list[float](), 0, time.monotonic() + 1

    async def keep_calling(lane: int) -> None:
        nonlocal refused
        api = apis[lane % len(apis)]
        reader, writer = await asyncio.open_connection(*api.address, ssl=api.trust)
        for turn in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            due = start + (turn * CONNECTIONS + lane) / rate
            await asyncio.sleep(due - time.monotonic())
            writer.write(make(api, turn + lane))
            head = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(re.findall(rb"Content-Length: (\d+)", head)[0]))
            refused += not head.startswith(b"HTTP/1.1 2")
            seconds.append(time.monotonic() - due)

    await asyncio.gather(*map(keep_calling, range(CONNECTIONS)))
    cuts = statistics.quantiles(seconds, n=100)
    return (
        f"{len(seconds) / (time.monotonic() - start):.0f} calls/s, {refused} refused, "
        f"p50 {cuts[49] * 1e3:.1f} ms, p99 {cuts[98] * 1e3:.1f} ms"
    )


def cpu_seconds(cluster: Cluster) -> dict[str, float]:
    used = {"API thread": 0.0, "rest of manager": 0.0, "etcd": 0.0}
    for name, kind in (("manager0", "rest of manager"), ("etcd0", "etcd")):
        for thread in Path(f"/proc/{cluster.processes()[name]['pid']}/task").iterdir():
            is_api = "api" in (thread / "comm").read_text()
            nanoseconds = int((thread / "schedstat").read_text().split()[0])
            used["API thread" if is_api else kind] += nanoseconds / 1e9
    return used


@contextmanager
def calls(apis: list[Api], rate: float, make: Maker = small_call) -> Iterator[None]:
    if not rate:
        yield
        return
    stop = multiprocessing.Event()
    results: Any = multiprocessing.SimpleQueue()
    caller = multiprocessing.Process(
        target=lambda: results.put(asyncio.run(call_steadily(apis, make, rate, stop)))
    )
    caller.start()
    os.sched_setaffinity(caller.pid or 0, CORES[:4])
    try:
        time.sleep(1.2)
        before, start = cpu_seconds(apis[0].cluster), time.monotonic()
        yield
        after, elapsed = cpu_seconds(apis[0].cluster), time.monotonic() - start
    finally:
        stop.set()
        caller.join()
    assert caller.exitcode == 0
    cores = ", ".join(f"{kind} {(after[kind] - before[kind]) / elapsed:.2f}" for kind in after)
    print(f"  {make.__name__}: {results.get()}; cores: {cores}", flush=True)


def timed(work: Callable[[], Any]) -> float:
    start = time.monotonic()
    work()
    return time.monotonic() - start


def storm_p99(cluster: Cluster, flags: list[str]) -> dict[str, float]:
    report = cluster.json("bench", "storm", *flags, "--seed=1", "--clones=0", "--snapshots=20")
    latencies = report["tally"]["latencies"]
    return {f"storm, p99 of {kind} (ms)": latencies[kind]["p99_ms"] for kind in ("writes", "reads")}


def failover_time(cluster: Cluster) -> dict[str, float]:
    """Until other hosts own the 200 disks of one that is killed."""
    names = [f"cli0-{number:04}" for number in range(1, 201)]
    cluster.cli("disk", "attach", *names, "--host", "host0")
    cluster.signal(SIGKILL, "host0")

    def have_moved() -> bool:
        return all(disk["owner"] != "host0" for disk in cluster.json("disk", "ls", "cli0-0"))

    seconds = timed(lambda: wait_until(have_moved, "the failover"))
    cluster.start("host0")
    cluster.cli("disk", "detach", *names)
    cluster.wait_for_member("host0", up=True)
    return {"failover of 200 disks (s)": seconds}


def set_managers_apart(cluster: Cluster) -> None:
    """As on a machine of their own. The calls come from their four cores too."""
    os.sched_setaffinity(0, CORES[4:])
    for process in cluster.processes().values():
        cores = CORES[:4] if process["role"] in ("manager", "etcd") else CORES[4:]
        for thread in os.listdir(f"/proc/{process['pid']}/task"):
            with suppress(OSError):
                os.sched_setaffinity(int(thread), cores)


def make_tenants(cluster: Cluster) -> list[Api]:
    if "token" not in cluster.cli("--help").stdout:
        return []
    operator = Api.operator(cluster)
    apis = [operator.new_tenant(f"t{number}") for number in range(TENANTS + 1)]
    operator.post("disks/golden/snapshots/v1/offer", all=True)
    for api in apis:
        api.post("clones", snapshot="default:golden@v1", name="d", count=DISKS)
    return apis


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--rate", type=float, default=1000)
    parser.add_argument("--desktops", type=int, default=60)
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--only", choices=("storm", "failover", "flood"))
    parser.add_argument("--shared-cores", action="store_true", help="for managers and hosts")
    arguments = parser.parse_args()
    flags = [f"--desktops={arguments.desktops}", "--seconds=6", "--images=2"]
    figures: dict[str, list[float]] = {}
    with scratch_cluster() as cluster:
        cluster.program = str(arguments.program.resolve())
        cluster.cli("dev", "up", cluster.dir, *cluster.cli("bench", "size", *flags).stdout.split())
        if not arguments.shared_cores:
            set_managers_apart(cluster)
        cluster.create("golden", 64 * MIB)
        cluster.cli("snapshot", "create", "golden@v1")
        apis = make_tenants(cluster)
        greedy: Any = apis.pop() if apis else None
        for n in range(3):
            seconds = timed(lambda: cluster.cli("clone", "golden@v1", f"cli{n}", "--count", 2000))
            figures.setdefault("2,000 clones by a command (s)", []).append(seconds)
            if greedy:
                call = {"snapshot": "default:golden@v1", "name": f"api{n}", "key": str(n)}
                seconds = timed(lambda: greedy.post("clones", count=2000, **call))
                figures.setdefault("2,000 clones by a call (s)", []).append(seconds)
        trials: dict[str, Callable[[], dict[str, float]]] = {
            "storm": lambda: storm_p99(cluster, flags),
            "failover": lambda: failover_time(cluster),
        }
        for name, trial in trials.items():
            rates = [0, arguments.rate] if greedy else [0]
            for rate in rates * arguments.rounds if arguments.only in (None, name) else ():
                with calls(apis, rate):
                    for what, figure in trial().items():
                        figures.setdefault(f"{what} at {rate:.0f} calls/s", []).append(figure)
                        print(f"{time.strftime('%T')} {what}: {figure:.2f}", flush=True)
        for flood in (0, 5000) if greedy and arguments.only in (None, "flood") else ():
            print(f"While another tenant asks for {flood} listings of its 6,000 disks a second:")
            with calls([greedy], flood, long_listing), calls(apis, arguments.rate):
                time.sleep(4)
        if greedy:
            pages = json.loads(cluster.etcdctl("get", "--prefix", "", "-wjson"))["kvs"]
            pages = [each for each in pages if b"audit/page/" in b64decode(each["key"])]
            sizes = [len(b64decode(each["value"])) / 100 for each in pages]
            figures["bytes for an entry in the audit log"] = [statistics.median(sizes or [0])]
    for what, values in sorted(figures.items()):
        print(f"{what}: {' '.join(f'{value:.2f}' for value in values)}")


if __name__ == "__main__":
    main()
