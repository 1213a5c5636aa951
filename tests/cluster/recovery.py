"""Old backups of the metadata, and clusters that have nothing better."""

import os
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, wait_until

BLOCK = 4096


def back_up(cluster: Cluster, file: Path) -> Path:
    """As `metadata backup` of release 0.8.4 did."""
    cluster.etcdctl("snapshot", "save", file)
    return file


def erase_copy(pool: Path) -> None:
    """Of a stopped node. docs/dev/formats/history.md has the blocks' header."""
    with pool.open("r+b", buffering=0) as file:
        at = 0
        while True:
            try:
                at = os.lseek(file.fileno(), at, os.SEEK_DATA)
            except OSError:
                return
            version, number, first, size = struct.unpack("<4xIQQI", os.pread(file.fileno(), 28, at))
            if version == 1 and 0 < first <= number < 2**20 and number - first <= size // 4064:
                os.pwrite(file.fileno(), bytes(BLOCK), at)
            at += BLOCK


def lose_all_metadata(cluster: Cluster) -> None:
    """Stops everything. The machines of etcd are then as new, and no node has a copy."""
    cluster.kill_all()
    for member in cluster.processes("etcd"):
        cluster.wipe(member)
        (cluster.dir / f"certs/member-{member}.founded").unlink(missing_ok=True)
    for node in cluster.processes("node"):
        erase_copy(cluster.dir / node / "pool")


def start_with_new_credentials(cluster: Cluster) -> None:
    for credential in cluster.dir.glob("*.credential"):
        credential.unlink()
    cluster.cli("dev", "up", cluster.dir, status=None)


def start_but_hosts(cluster: Cluster) -> None:
    for role in ("etcd", "manager", "node"):
        cluster.start(*cluster.processes(role))


def go_back_to(cluster: Cluster, backup: Path) -> None:
    lose_all_metadata(cluster)
    start_but_hosts(cluster)
    cluster.cli("metadata", "recover", "--from", backup)
    start_with_new_credentials(cluster)


def awaits_recovery(cluster: Cluster) -> bool:
    return "etcd lacks the metadata" in str(cluster.status()["problems"])


def recover_with_restarts(cluster: Cluster, *members: str) -> None:
    """Runs `metadata recover`, and starts those members again once they stop, as systemd would."""
    with ThreadPoolExecutor() as threads:
        command = threads.submit(cluster.cli, "metadata", "recover")

        def restart(member: str) -> None:
            wait_until(lambda: command.done() or not cluster.processes()[member]["pid"], "its end")
            if not cluster.processes()[member]["pid"]:
                cluster.start(member)

        list(threads.map(restart, members))
        command.result()
