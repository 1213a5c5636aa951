"""Managers that nodes and hosts were not told of."""

import re
from pathlib import Path
from typing import Callable

from clients import Clients, Process
from cluster import MIB, MILLPOND, Cluster, run, wait_until
from ports import free_ports


def test_nodes_and_hosts_outlive_the_only_manager_that_they_were_told_of(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(managers=2, hosts=1)
    earlier = cluster.dir / "earlier.toml"
    text, count = re.subn(r"\[manager\.manager1\][^[]*", "", cluster.config.read_text())
    assert count == 1
    earlier.write_text(text)
    unaware = ["manager0", *cluster.processes("node"), "host0"]
    cluster.kill("manager1", *unaware)
    with Clients(cluster) as started:
        first, *_ = [
            started.keep(Process(MILLPOND, "--config", earlier, name[:-1], "--name", name))
            for name in unaware
        ]
        cluster.wait_for_health("ok")
        cluster.start("manager1")
        later = cluster.dir / "later.toml"
        later.write_text(re.sub(r"\[manager\.manager0\][^[]*", "", cluster.config.read_text()))
        cluster.env["MILLPOND_CONFIG"] = str(later)
        wait_until(lambda: cluster.status()["health"] == "ok", "the new one hearing them", 30)
        first.kill()

        cluster.create("d", "1M")
        cluster.write("d", 0, b"d" * MIB)
        assert cluster.read("d") == b"d" * MIB


def test_a_node_and_a_host_start_though_they_list_only_a_lost_manager(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(managers=2, hosts=1, log_size="8M")
    nodes = list(cluster.processes("node"))
    # As on real machines, their shards have the same port at each start.
    text = re.sub(r"(?m)^shards = .*\n", "", cluster.config.read_text())
    for name in nodes:
        table = f"[node.{name}]\n"
        text = text.replace(table, f'{table}address = "127.0.0.1:{free_ports(1)}"\nshards = 1\n')
    cluster.config.write_text(text)
    cluster.kill(*nodes)
    cluster.start(*nodes)
    cluster.wait_for_health("ok")

    earlier = cluster.dir / "earlier.toml"
    earlier.write_text(re.sub(r"\[manager\.manager1\][^[]*", "", text))
    cluster.kill("manager0", "manager1", "host0", *nodes)
    with Clients(cluster) as started:
        for name in ("manager1", "host0", *nodes):
            config = cluster.config if name == "manager1" else earlier
            started.keep(Process(MILLPOND, "--config", config, name[:-1], "--name", name))
        wait_until(lambda: cluster.cli("disk", "ls", status=None).returncode == 0, "the metadata")
        cluster.wait_for_health("ok")
        cluster.create("d", "1M")
        cluster.write("d", 0, b"d" * MIB)
        learnt = Path(cluster.socket() + ".managers")
        wait_until(learnt.exists, "the host's note of the other manager")
        assert "d" in run(MILLPOND, "--config", earlier, "disk", "ls").stdout.split()
