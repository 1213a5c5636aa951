"""What a host takes of its machine's memory."""

import os
import re
from pathlib import Path
from typing import Callable

from cluster import KIB, MIB, Cluster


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
    status = Path(f"/proc/{cluster.processes()['host0']['pid']}/status").read_text()
    print(re.findall(r"VmHWM.*|Threads.*", status))
    assert int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) * KIB <= memory + program
