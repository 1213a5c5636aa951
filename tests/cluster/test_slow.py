"""`millpond slow` names what a slow request waited for."""

from cluster import KIB, Cluster, wait_until


def test_a_limited_disk_is_shown_waiting_for_its_limit(cluster: Cluster) -> None:
    cluster.create("held")
    cluster.cli("disk", "limit", "held", "--iops=2")
    client = cluster.open("held")
    for _ in range(3):
        client.pwrite(b"x" * 4 * KIB, 0)

    def longest_steps() -> list[tuple[str, str]]:
        requests = cluster.json("slow", "--disk=held")["requests"]
        return [(each["steps"][0]["queue"], each["steps"][0]["machine"]) for each in requests]

    wait_until(lambda: ("limit", "host0") in longest_steps(), "the wait being explained")
    assert "limit on host0" in cluster.cli("slow").stdout
    assert "No slow request" in cluster.cli("slow", "--disk=another").stdout


def test_a_host_that_is_down_is_named(cluster: Cluster) -> None:
    cluster.kill("host1")
    cluster.wait_for_member("host1", up=False)
    assert "host host1 is left out" in cluster.refused("slow")
