"""`metadata recover`, with real members of etcd."""

from typing import Callable

from api import Api
from cluster import Cluster, assert_same, wait_until
from guest import Guest, advance, finish, start_guests


def test_nothing_is_lost_with_every_member_of_etcd_and_a_node(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(etcd=3, managers=2, hosts=3, log_size="32M")
    operator = Api.operator(cluster)
    cluster.kill("host2")
    cluster.wait_for_member("host2", up=False)
    cluster.cli("host", "revoke", "host2")
    assert "in use" in cluster.refused("metadata", "recover")

    guests = start_guests(cluster, 2) + start_guests(cluster, 2, "host1")
    frozen: dict[str, bytes] = {}
    for name in ("z", "a"):
        first = guests[0]
        first.stop()
        cluster.cli("snapshot", "create", f"{first.disk}@{name}")
        cluster.cli("clone", f"{first.disk}@{name}", f"clone-{name}")
        frozen[f"{first.disk}@{name}"] = frozen[f"clone-{name}"] = bytes(first.contents)
        guests[0] = Guest(cluster, first.disk)
        advance(guests)
    cluster.create("last")

    cluster.kill_all()
    for name in (*cluster.processes("etcd"), "node1"):
        cluster.wipe(name)
    for role in ("etcd", "manager", "node"):
        cluster.start(*cluster.processes(role))
    cluster.start("host0", "host1")
    wait_until(lambda: "metadata recover" in str(cluster.status()["problems"]), "the advice")
    report = cluster.json("metadata", "recover")
    assert (report["disks"], report["snapshots"], report["unheard"]) == (7, 2, ["node1"])

    finish(guests)
    for name, contents in frozen.items():
        assert_same(cluster.read(name, host="host1"), contents, name)
    assert [each["name"] for each in cluster.json("snapshot", "ls", first.disk)] == ["z", "a"]
    assert "last" in operator.names("disks")
    assert "metadata recover" in cluster.cli("audit").stdout
    assert "host2 cannot come back" in str(cluster.status())
    assert cluster.cli("host", "allow", "host2").stdout.split() == []
    cluster.cli("host", "remove", "host2")
    cluster.wait_for_health("ok")
    cluster.cli("check")


def test_guests_go_on_while_etcd_is_emptied_and_recovered(cluster: Cluster) -> None:
    guests = start_guests(cluster, 2)
    for round in range(2):
        cluster.kill("etcd0")
        cluster.wipe("etcd0")
        cluster.up()
        cluster.cli("metadata", "recover")
        cluster.cli("snapshot", "create", f"{guests[0].disk}@{round}")
        advance(guests)
    finish(guests)
    cluster.wait_for_health("ok")
