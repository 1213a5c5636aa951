"""Which drives a command acts on, and what it says of them."""

from typing import Callable

import pytest

from cluster import Cluster, wait_until
from ports import free_ports
from watching import fetch, setting


def away(cluster: Cluster) -> list[str]:
    return [node["name"] for node in cluster.json("node", "ls") if node["away_until"]]


def add_machine(cluster: Cluster, name: str, domain: str) -> None:
    with cluster.config.open("a") as config:
        config.write(
            f'\n[node."{name}"]\naddress = "127.0.0.1:{free_ports(8)}"\ndomain = "{domain}"\n'
            'shards = 1\ncache = "32M"\nlog_size = "32M"\npool_size = "1G"\n'
            f'metrics_address = "off"\n[node."{name}".drive.1]\npath = "b1/"\n'
        )
    cluster.up()
    cluster.wait_for_member(f"{name}.1", up=True)


@pytest.mark.parametrize("domain", ["node0.b", "rack"])
def test_a_machine_is_not_taken_for_a_drive_of_another(
    make_cluster: Callable[..., Cluster], domain: str
) -> None:
    cluster = make_cluster(hosts=1)
    add_machine(cluster, "node0.b", domain)
    assert "nobody" in cluster.cli("node", "away", "nobody", "node0", status=3).stderr
    assert away(cluster) == ["node0"]
    cluster.cli("node", "away", "node0.b", "--force")
    assert away(cluster) == ["node0", "node0.b.1"]


def test_a_name_that_no_machine_has_drains_nothing(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(hosts=1)
    add_machine(cluster, "a.b", "rack")
    cluster.refused("node", "drain", "a")
    assert not any(node["draining"] for node in cluster.json("node", "ls"))


def test_no_node_is_called_drained_while_etcd_is_down(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(nodes=4, hosts=1)
    cluster.cli("node", "drain", "node3")
    wait_until(lambda: ", drained" in cluster.cli("node", "ls").stdout, "the draining")
    metrics = setting(cluster, "manager", "metrics_address")
    assert 'log_disks{node="node3"} 0' in fetch(metrics, "/metrics")[1]
    cluster.kill("etcd0")
    wait_until(lambda: "etcd does not answer" in str(cluster.status()["problems"]), "the outage")
    assert ", drained" not in cluster.cli("node", "ls").stdout
    assert {node["log_disks"] for node in cluster.json("node", "ls")} == {None}
    during = fetch(metrics, "/metrics")[1]
    assert "millpond_cluster_node_up" in during and "log_disks" not in during


def test_a_reset_to_an_empty_name_is_refused(shared_cluster: Cluster) -> None:
    shared_cluster.create("golden", "1M")
    shared_cluster.cli("snapshot", "create", "golden@v1")
    shared_cluster.cli("clone", "golden@v1", "desk")
    said = shared_cluster.cli("disk", "reset", "desk", "--to", "", status=2).stderr
    assert "names no snapshot" in said
