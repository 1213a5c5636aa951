"""What a host takes of its machine's memory."""

import os
import re
from pathlib import Path
from typing import Callable

from cluster import KIB, MIB, Cluster, assert_same, wait_until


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


def test_booting_clones_borrow_unused_memory_and_give_way_to_writes(
    make_cluster: Callable[..., Cluster]
) -> None:
    memory, program, cache, read = 256 * MIB, 26 * MIB, 64 * MIB, 128 * KIB
    cluster = make_cluster(host_memory=memory, host_cache=0)
    image = os.urandom(3 * cache)
    cluster.create("golden", len(image))
    cluster.write("golden", 0, image, "host1")
    cluster.cli("snapshot", "create", "golden@v1")
    cluster.cli("clone", "golden@v1", "desk", "--count", 8)
    clients = [cluster.open(f"desk-000{number}") for number in range(1, 9)]
    for at in range(0, len(image), read):
        assert_same(clients[0].pread(read, at), image[at : at + read])
    assert peak_of_host(cluster) > 5 * cache // 2
    for client in clients:
        client.pwrite(image[: 16 * MIB], 0)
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
