#!/usr/bin/python3
"""What 12,000 disks with a week of snapshots cost a manager.

commands  `snapshot ls` and `disk info`; then a night's snapshots of attached disks, beside a guest.
schedule  Two runs of a schedule over attached disks, beside a guest. The second also expires.
memory    A pool of 50 million segments, on stand-ins for 40 nodes. Build `large_pool` too.

$MILLPOND names the program. Each step prints a line of JSON.
"""

from __future__ import annotations

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, Callable, Iterator

import procfs
from scratch_cluster import BUILD, KIB, Cluster, scratch_cluster, wait_until

Results = Iterator[tuple[str, Any]]
BLOCK = 4 * KIB
AT_ONE_INSTANT = 24
WRITTEN_DISKS = 16
STAND_INS = 40


def seconds(step: Callable[[], object]) -> float:
    began = time.monotonic()
    step()
    return time.monotonic() - began


def in_parallel(work: Callable[[Any], Any], items: list[Any]) -> list[Any]:
    with ThreadPoolExecutor(16) as threads:
        return list(threads.map(work, items))


def has_bulk_commands(cluster: Cluster) -> bool:
    return "create-each" in cluster.cli("snapshot", "--help").stdout


def snapshot_all(cluster: Cluster, disks: list[str], name: str) -> None:
    if has_bulk_commands(cluster):
        cluster.cli("snapshot", "create-each", name, "--prefix=desk-")
        return
    paths = [f"{disk}@{name}" for disk in disks]
    groups = [paths[at : at + AT_ONE_INSTANT] for at in range(0, len(paths), AT_ONE_INSTANT)]
    in_parallel(lambda group: cluster.cli("snapshot", "create", *group), groups)


def make_a_week(cluster: Cluster, count: int, written: int) -> list[str]:
    """The first `written` disks have 100 scattered writes in each snapshot."""

    def write(disk: str) -> None:
        client = cluster.open(disk)
        for block in random.sample(range(1024), 100):
            client.pwrite(os.urandom(BLOCK), block * BLOCK)
        client.shutdown()
        cluster.cli("disk", "detach", disk)

    cluster.create("golden", "40G")
    cluster.cli("snapshot", "create", "golden@v1")
    disks = cluster.cli("clone", "golden@v1", "desk", f"--count={count}").stdout.split()
    for night in range(7):
        in_parallel(write, disks[:written])
        snapshot_all(cluster, disks, f"night{night}")
    return disks


def beside_a_guest(cluster: Cluster, step: Callable[[], object]) -> dict[str, float]:
    client, data, waits = cluster.open("guest"), os.urandom(BLOCK), []
    with ThreadPoolExecutor(1) as thread:
        took = thread.submit(seconds, step)
        while not took.done():
            waits.append(1000 * seconds(lambda: client.pwrite(data, 0)))
            time.sleep(0.002)
    client.shutdown()
    p99 = statistics.quantiles(waits, n=100)[-1]
    return {"s": round(took.result(), 1), "p99_ms": round(p99, 1), "max_ms": round(max(waits), 1)}


def fail_over(cluster: Cluster, host: str, delay: float) -> float:
    """The seconds from its death until it owns no disk."""

    def owns_none() -> bool:
        words = ("get", "--prefix", f"millpond/owned/{host}/", "--keys-only", "--limit=1")
        return not cluster.etcdctl(*words).strip()

    time.sleep(delay)
    cluster.signal(signal.SIGKILL, host)
    return round(seconds(lambda: wait_until(owns_none, "failover")), 2)


def commands(cluster: Cluster, options: argparse.Namespace) -> Results:
    def median_ms(*words: str) -> float:
        times = [seconds(lambda: cluster.cli(*words)) for _ in range(7)]
        return round(1000 * statistics.median(times), 1)

    cluster.up(hosts=options.hosts + 2, log_size="256M", host_memory="1G", host_cache=0)
    disks = make_a_week(cluster, options.disks, WRITTEN_DISKS)
    time.sleep(3)
    yield "starting_the_program_ms", median_ms("--version")
    yield "status_ms", median_ms("status")
    yield "snapshot_ls_ms", median_ms("snapshot", "ls", disks[0])
    yield "disk_info_ms", median_ms("disk", "info", disks[0])
    yield "snapshot_ls_of_the_image_ms", median_ms("snapshot", "ls", "golden")
    lists = in_parallel(lambda disk: cluster.json("snapshot", "ls", disk), disks[:WRITTEN_DISKS])
    yield "of_16_at_once_lack_sizes", sum(each[0]["exclusive_bytes"] is None for each in lists)

    cluster.create("guest")
    # The last two hosts have a real host's share, and will die.
    shares = [disks[60 + host :: options.hosts] for host in range(options.hosts)]
    shares += [disks[:30], disks[30:60]]
    hosts = {f"host{host}": share for host, share in enumerate(shares)}
    *others, first = hosts
    cluster.cli("disk", "attach", f"--host={first}", *hosts[first])
    yield "failover_s", fail_over(cluster, first, 0)
    in_parallel(lambda host: cluster.cli("disk", "attach", f"--host={host}", *hosts[host]), others)
    yield "attached_and_idle", beside_a_guest(cluster, lambda: time.sleep(3))
    if not has_bulk_commands(cluster):
        return
    with ThreadPoolExecutor(1) as thread:
        failover = thread.submit(fail_over, cluster, others[-1], 3)
        for verb, name in (("create-each", "night7"), ("rm-each", "night0")):
            words = ("snapshot", verb, name, "--prefix=desk-")
            yield verb, beside_a_guest(cluster, partial(cluster.cli, *words))
    yield "failover_during_create_each_s", failover.result()


def schedule(cluster: Cluster, options: argparse.Namespace) -> Results:
    def await_run(due: int) -> None:
        while cluster.json("schedule", "ls")[0]["next_run"] == due:
            time.sleep(0.25)

    cluster.up(hosts=options.hosts, log_size="256M", host_memory="1G", host_cache=0)
    disks = make_a_week(cluster, options.disks, 0)
    cluster.create("guest")
    for host in range(options.hosts):
        cluster.cli("disk", "attach", f"--host=host{host}", *disks[host :: options.hosts])
    yield "attached_and_idle", beside_a_guest(cluster, lambda: time.sleep(3))
    cluster.cli("schedule", "create", "often", "--every=1m", "--keep-last=1")
    for step in ("taking", "taking_and_expiring"):
        due = cluster.json("schedule", "ls")[0]["next_run"]
        time.sleep(max(due - time.time(), 0))
        yield step, beside_a_guest(cluster, partial(await_run, due))
    yield "last_run", cluster.json("schedule", "ls")[0]["last_run"]


def memory(cluster: Cluster, options: argparse.Namespace) -> Results:
    def tell(order: str, number: int = 0) -> int:
        assert nodes.stdin and nodes.stderr
        nodes.stdin.write(f"{order} {number}\n".encode())
        return int(nodes.stderr.readline())

    def watch(is_over: Callable[[int, float], Any]) -> dict[str, float]:
        pid = cluster.processes()["manager0"]["pid"]
        began, before, cpu = time.monotonic(), tell("count"), procfs.task(pid).cpu_seconds
        while not is_over(tell("count") - before, time.monotonic() - began):
            time.sleep(0.2)
        peak = Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]
        return {
            "s": round(time.monotonic() - began, 1),
            "cpu_s": round(procfs.task(pid).cpu_seconds - cpu, 1),
            "copies_swept": tell("count") - before,
            "peak_mib": int(peak) // KIB,
        }

    cluster.up(hosts=1, nodes=2, log_size="16M", pool_size="64M")
    words = [options.stand_ins, cluster.config, str(STAND_INS)]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stderr=subprocess.PIPE,
                          stdout=subprocess.DEVNULL, bufsize=0) as nodes:
        make_a_week(cluster, options.disks, 0)
        wait_until(lambda: len(cluster.status()["nodes"]) > STAND_INS, "the stand-ins")
        tell("fill", options.segments)
        cluster.kill("manager0")
        cluster.start("manager0")
        yield "first_listing", watch(lambda listed, _: listed >= 1.99 * options.segments)
        yield "after_it", watch(lambda _, elapsed: elapsed > options.seconds)
        tell("restart", 1)
        cluster.create("a-change")
        yield "after_a_nodes_restart", watch(lambda _, elapsed: elapsed > options.seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parts = {"commands": commands, "schedule": schedule, "memory": memory}
    parser.add_argument("part", choices=parts)
    parser.add_argument("--disks", type=int, default=12_000)
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--segments", type=int, default=50_000_000)
    parser.add_argument("--seconds", type=float, default=10, help="for which a manager is watched")
    parser.add_argument("--stand-ins", default=BUILD / "bench" / "large_pool" / "large_pool")
    options = parser.parse_args()
    with scratch_cluster() as cluster:
        for step, result in parts[options.part](cluster, options):
            print(json.dumps({step: result}), flush=True)


if __name__ == "__main__":
    main()
