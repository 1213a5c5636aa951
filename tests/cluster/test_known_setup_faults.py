"""Open bugs in how clusters are set up. Each test ends with what should hold."""

import contextlib
import json
import re
from pathlib import Path
from typing import Callable

import pytest

from clients import Clients, Process
from cluster import MILLPOND, Cluster, run, wait_until
from test_monitoring import ALERTS
from test_restore import OpenBug, require

pytestmark = pytest.mark.xfail(strict=True, raises=OpenBug, reason="a known issue")


def test_status_warns_of_a_lone_member_of_etcd(shared_cluster: Cluster) -> None:
    assert len(shared_cluster.processes("etcd")) == 1
    require("etcd" in str(shared_cluster.status()["problems"]), "no problem names etcd")


def test_health_is_not_ok_while_a_host_knows_only_one_of_the_managers(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(managers=2)
    earlier = cluster.dir / "earlier.toml"
    text, count = re.subn(r"\[manager\.manager1\][^[]*", "", cluster.config.read_text())
    assert count == 1
    earlier.write_text(text)
    cluster.kill("host0")
    cluster.wait_for_member("host0", up=False)
    with Clients(cluster) as started:
        started.keep(Process(MILLPOND, "--config", earlier, "host", "--name", "host0"))
        cluster.wait_for_member("host0", up=True)
        is_ok = False
        with contextlib.suppress(AssertionError):
            is_ok = wait_until(lambda: cluster.status()["health"] == "ok", "health")
    cluster.kill_all()
    require(not is_ok, "the loss of manager0 would take that host out")


def test_a_node_that_one_manager_alone_reaches_raises_an_alert(tmp_path: Path) -> None:
    series = [
        {"series": f'millpond_cluster_{name}job="millpond",instance="{manager}"}}',
         "values": f"{value}+0x20"}
        for manager in "abc"
        for name, value in (("etcd_up{", 1), ('node_up{node="c",', int(manager == "c")))
    ]
    check = {"expr": 'count(ALERTS{alertname="MillpondNodeDown"})', "eval_time": "15m",
             "exp_samples": [{"labels": "{}", "value": 1}]}
    case = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    (tmp_path / "case.yml").write_text(json.dumps({"rule_files": [str(ALERTS)], "tests": [case]}))
    result = run("promtool", "test", "rules", tmp_path / "case.yml", status=None)
    assert result.returncode == 0 or "got: nil" in result.stdout + result.stderr
    require(result.returncode == 0, "NodeDown is quiet")
