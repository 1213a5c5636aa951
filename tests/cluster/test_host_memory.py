"""What a host takes of its machine's memory."""

import os
import re
from pathlib import Path
from typing import Callable

from cluster import KIB, MIB, Cluster, wait_until


def peak_of_host(cluster: Cluster) -> int:
    status = Path(f"/proc/{cluster.processes()['host0']['pid']}/status").read_text()
    return int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) * KIB


def test_what_one_loop_has_freed_serves_the_next(make_cluster: Callable[..., Cluster]) -> None:
    memory, program, loops = 256 * MIB, 26 * MIB, 12
    cluster = make_cluster(hosts=1, host_memory=memory)
    text = cluster.config.read_text()
    cluster.config.write_text(text.replace("[host.host0]\n", f"[host.host0]\nloops = {loops}\n"))
    cluster.restart_host()
    clients = []
    for number in range(loops):
        cluster.create(f"d{number}", "32M")
        clients.append(cluster.open(cluster.attach(f"d{number}")))
    data = os.urandom(24 * MIB)
    for client in clients:
        client.pwrite(data, 0)
    assert peak_of_host(cluster) <= memory + program


def test_a_host_commits_its_heap_beside_its_cache(make_cluster: Callable[..., Cluster]) -> None:
    cache, heap = 256 * MIB, 128 * MIB
    cluster = make_cluster(hosts=1, host_memory="1G")
    text = cluster.config.read_text()
    cluster.config.write_text(text.replace("[cluster]\n", "[cluster]\ncommit_memory = true\n"))
    cluster.restart_host()
    wait_until(lambda: peak_of_host(cluster) >= cache + heap, lambda: peak_of_host(cluster))


def test_dev_up_finds_the_memory_committed_beside_small_logs(
    make_cluster: Callable[..., Cluster]
) -> None:
    """It would otherwise wait for longer than a command is given."""
    cluster = make_cluster(
        hosts=1, host_memory="1G", node_cache="1280M", log_size="16M", commit_memory=True
    )
    assert peak_of_host(cluster) >= 256 * MIB
