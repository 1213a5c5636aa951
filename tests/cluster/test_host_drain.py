"""Taking a host out of service, and putting it back."""

from cluster import wait_until


def test_a_drain_detaches_unused_disks_and_names_the_others(make_cluster):
    cluster = make_cluster(hosts=2)
    for disk in "idle", "busy":
        cluster.create(disk)
        cluster.write(disk, 0, b"a" * 4096)
    client = cluster.open("busy")
    client.pwrite(b"b" * 4096, 0)

    assert "nowhere" in cluster.refused("host", "drain", "nowhere")
    for _ in range(2):
        refusal = cluster.cli("host", "drain", "host0", status=3).stderr
        assert "busy" in refusal and "idle" not in refusal
    assert not cluster.owner("idle")
    assert "up, draining" in cluster.cli("host", "ls").stdout
    client.pwrite(b"c" * 4096, 0)
    client.shutdown()

    cluster.cli("host", "drain", "host0")
    wait_until(lambda: "up, drained" in cluster.cli("host", "ls").stdout, "a drained host")
    cluster.cli("host", "drain", "host0")
    assert cluster.read("busy", length=4096, host="host1") == b"c" * 4096

    cluster.cli("host", "drain", "host0", "--cancel")
    assert not any(host["draining"] for host in cluster.status()["hosts"])
