"""What one disk suffers from the others on its host, and from their host's death."""

from __future__ import annotations

import time
from signal import SIGKILL

import nbd
from scratch_cluster import KIB, MIB
from trial import Group, Trial, now


def stop_reading(trial: Trial, disks: list[str]) -> None:
    """Each client asks for 256 MiB, and takes none of it."""
    buffer = nbd.Buffer(4 * MIB)
    for disk in disks:
        client = trial.cluster.open(disk)
        for _ in range(64):
            client.aio_pread(buffer, 0)


def quiet(trial: Trial) -> None:
    """Quiet disks alone, and beside hogs, capped disks and clients that have stopped reading."""
    quiet = [Group(f"{kind}{kib}k", 1, kib * KIB, rate=rate, reads=kind == "read")
             for kind in ("write", "read") for kib, rate in ((4, 200), (1024, 10))]
    hogs, capped = Group("hog", 8, 64 * KIB, 16), Group("capped", 8, MIB, 16)
    stopped = Group("stopped", 8)
    trial.add([*quiet, hogs, capped, stopped], lambda i: 0)
    for disk in capped.disks:
        trial.cli("disk", "limit", disk, "--bandwidth=4M")
    cases: dict[str, list[Group]] = {"alone": [], "capped": [capped], "hogs": [hogs], "stopped": []}
    for name, others in cases.items():
        if name == "stopped":
            stop_reading(trial, stopped.disks)
        trial.groups = quiet + others
        trial.run()
        print(f"{name:8} p50, p99 in ms:", *(f"{group.name} {group.worst('p50_ms'):.2f}, "
                                             f"{group.worst('p99_ms'):.1f};" for group in quiet))


def takeover(trial: Trial) -> None:
    """A host with 30 hogs and a node are killed together, while other hogs go on."""
    cluster = trial.cluster
    lost, hogs = Group("lost", 30, 16 * KIB, 16), Group("hog", 30, 16 * KIB, 16)
    trial.add([lost], lambda i: 0)
    trial.add([hogs], lambda i: 1 + i % (trial.hosts - 1))
    doomed = trial.launch(lost, lost.uris, now() + 2)

    def kill() -> None:
        written = cluster.status()["totals"]["written_bytes"]
        began, waiting = now(), set(lost.disks)
        cluster.signal(SIGKILL, "host0", "node0")
        while waiting:
            for disk in cluster.json("disk", "ls", lost.name):
                if disk["name"] in waiting and disk["owner"] not in (None, "", "host0"):
                    cluster.open(disk["name"], disk["owner"]).pread(4 * KIB, 0)
                    waiting.remove(disk["name"])
            time.sleep(0.05)
        print(f"its disks serve after {now() - began:.1f} s (3); all disks had written "
              f"{written // MIB} MiB")

    try:
        trial.run(measuring=kill)
    finally:
        doomed.kill()


SCENARIOS = [quiet, takeover]
