"""The nodes' kernels confirm reads, and stop doing so when a disk is taken."""

import re
import urllib.request

import nbd
import pytest

from cluster import PATIENCE, Cluster, wait_until

OLD, NEW = (bytes([fill]) * 4096 for fill in (1, 2))


def count(cluster: Cluster, role: str, name: str, event: str) -> int:
    address = cluster.settings()[role][name]["metrics_address"]
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=PATIENCE) as page:
        counts = re.findall(rf'"{re.escape(event)}"\S* (\d+)', page.read().decode())
    return sum(map(int, counts))


def read_until_by_tripwire(cluster: Cluster, client: nbd.NBD) -> None:
    before = count(cluster, "host", "host0", "appender.reads_by_tripwire")

    def has_grown() -> bool:
        assert all(client.pread(4096, 0) == OLD for _ in range(50))
        return count(cluster, "host", "host0", "appender.reads_by_tripwire") > before

    wait_until(has_grown, "a read that tripwires confirm")


def test_tripwires_outlast_restarts_and_not_a_takeover(strict: Cluster) -> None:
    client = strict.open("d")
    client.pwrite(OLD, 0)
    read_until_by_tripwire(strict, client)
    nodes = list(strict.processes("node"))
    strict.kill(*nodes)
    strict.start(*nodes)
    read_until_by_tripwire(strict, client)

    strict.freeze("host0")
    taker = strict.connect(strict.attach("d", "host1", "--force"), "host1")
    taker.pwrite(NEW, 0)
    wait_until(
        lambda: any(count(strict, "node", node, "log.tripwire_cut") for node in nodes), "a cut"
    )
    strict.thaw("host0")
    with pytest.raises(nbd.Error):
        client.pread(4096, 0)
