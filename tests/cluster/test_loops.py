"""A host with more disks than one loop takes."""

from typing import Callable

import pytest

from cluster import Cluster
from watching import fetch, setting


def test_a_host_with_several_loops_is_one_host(
    make_cluster: Callable[..., Cluster], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("MILLPOND_TEST_LOOPS")
    cluster = make_cluster()
    text = cluster.config.read_text()
    cluster.config.write_text(text.replace("[host.host0]\n", "[host.host0]\nloops = 3\n"))
    cluster.restart_host()
    cluster.create("golden", "1M")
    cluster.write("golden", 0, b"g" * 8192)
    cluster.cli("snapshot", "create", "golden@v1")
    names = [f"d{number}" for number in range(40)]
    for name in names:
        cluster.cli("clone", "golden@v1", name)
        cluster.write(name, 0, name.encode().ljust(4096))

    metrics = fetch(setting(cluster, "host", "metrics_address"), "/metrics")[1].splitlines()
    values = {line.split("{")[0].split()[0]: line.split()[-1] for line in metrics if line}
    assert float(values["millpond_host_loops"]) == 2
    assert float(values["millpond_host_disks"]) == 41

    cluster.restart_host()
    for name in names:
        assert cluster.open(name).pread(8192, 0) == name.encode().ljust(4096) + b"g" * 4096
