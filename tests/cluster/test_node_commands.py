"""Which drives a command acts on, and what it says of them."""

from typing import Callable

import pytest

from cluster import Cluster, wait_until
from test_setup import free_ports


def away(cluster: Cluster) -> list[str]:
    return [node["name"] for node in cluster.json("node", "ls") if node["away_until"]]


@pytest.mark.parametrize("domain", ["node0.b", "rack"])
def test_a_machine_is_not_taken_for_a_drive_of_another(
    make_cluster: Callable[..., Cluster], domain: str
) -> None:
    cluster = make_cluster(hosts=1)
    with cluster.config.open("a") as config:
        config.write(
            f'\n[node."node0.b"]\naddress = "127.0.0.1:{free_ports(8)}"\ndomain = "{domain}"\n'
            'shards = 1\ncache = "32M"\nlog_size = "32M"\npool_size = "1G"\n'
            'metrics_address = "off"\n[node."node0.b".drive.1]\npath = "b1/"\n'
        )
    cluster.up()
    cluster.wait_for_member("node0.b.1", up=True)
    assert "nobody" in cluster.refused("node", "away", "nobody", "node0")
    assert away(cluster) == ["node0"]
    cluster.cli("node", "away", "node0.b")
    assert away(cluster) == ["node0", "node0.b.1"]


def test_no_node_is_called_drained_while_etcd_is_down(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(nodes=4, hosts=1)
    cluster.cli("node", "drain", "node3")
    wait_until(lambda: ", drained" in cluster.cli("node", "ls").stdout, "the draining")
    cluster.kill("etcd0")
    wait_until(lambda: "etcd does not answer" in str(cluster.status()["problems"]), "the outage")
    assert ", drained" not in cluster.cli("node", "ls").stdout
    assert {node["log_disks"] for node in cluster.json("node", "ls")} == {None}


def test_a_reset_to_an_empty_name_is_refused(shared_cluster: Cluster) -> None:
    shared_cluster.create("golden", "1M")
    shared_cluster.cli("snapshot", "create", "golden@v1")
    shared_cluster.cli("clone", "golden@v1", "desk")
    said = shared_cluster.cli("disk", "reset", "desk", "--to", "", status=2).stderr
    assert "names no snapshot" in said
