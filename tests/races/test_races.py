"""A storm on a host whose disks keep changing loops, under ThreadSanitizer: `make races`."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "cluster"))
from cluster import PATIENCE, Cluster, wait_until  # noqa: E402

HOST = Path(__file__).parents[2] / "build-tsan" / "tests" / "restless_host"


def storm_while_watched(cluster: Cluster) -> None:
    flags = ["--desktops=12", "--images=2", "--seconds=6", "--clones=4", "--snapshots=6"]
    with ThreadPoolExecutor() as pool:
        storm = pool.submit(cluster.json, "bench", "storm", "--host", "host0", "host1", *flags)
        while not storm.done():
            cluster.cli("top", "--json")
            cluster.cli("slow", status=None)
    assert storm.result()["right"] and storm.result()["tally"]["reconnections"] == 0


def test_loops_share_nothing_unguarded(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "pond")
    try:
        cluster.up(log_size="128M", pool_size="2G", node_cache="32M", host_memory="128M")
        cluster.kill("host0")
        settings = cluster.settings()
        own, manager = settings["host"]["host0"], settings["manager"]["manager0"]
        words = [cluster.dir / "cluster.key", manager["address"], "host0", own["address"]]
        log = tmp_path / "host.log"
        with log.open("w") as errors:
            host = subprocess.Popen(
                [HOST, *words, cluster.socket(), tmp_path / "cache"],
                stdout=subprocess.PIPE,
                stderr=errors,
                env=dict(os.environ, TSAN_OPTIONS="second_deadlock_stack=1"),
            )
        try:
            wait_until(lambda: "serves NBD" in log.read_text(), log.read_text)
            storm_while_watched(cluster)
        finally:
            host.terminate()
            moves, _ = host.communicate(timeout=PATIENCE)
            print(log.read_text())
        assert host.returncode == 0
        assert int(moves) > 0
    finally:
        cluster.destroy()
