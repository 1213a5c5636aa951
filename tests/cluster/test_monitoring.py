"""Metrics and alerts through a real Prometheus, `millpond top`, and quiet logs."""

import json
import os
import re
import socket
import subprocess
import time
from pathlib import Path
from signal import SIGTERM
from typing import Any, Callable, Iterator
from urllib.parse import urlencode

import pytest

from cluster import MIB, Cluster, run, wait_until
from ports import free_ports
from watching import busy, fetch, setting

ALERTS = Path(__file__).parents[2] / "packaging" / "prometheus" / "alerts.yml"
ROLES = ("manager", "node", "host")


class Prometheus:
    def __init__(self, cluster: Cluster, directory: Path) -> None:
        config = cluster.settings()
        self.targets = [each["metrics_address"] for r in ROLES for each in config[r].values()]
        settings = {
            "global": {"scrape_interval": "3s", "evaluation_interval": "1s"},
            "rule_files": [str(ALERTS)],
            "scrape_configs": [
                {"job_name": "millpond", "static_configs": [{"targets": self.targets}]}
            ],
        }
        (directory / "prometheus.yml").write_text(json.dumps(settings))
        self.address = f"127.0.0.1:{free_ports(1)}"
        self.process = subprocess.Popen(
            [
                "prometheus",
                f"--config.file={directory}/prometheus.yml",
                f"--storage.tsdb.path={directory}/series",
                f"--web.listen-address={self.address}",
                "--log.level=warn",
            ]
        )

    def query(self, expression: str) -> list[Any]:
        try:
            status, body = fetch(self.address, "/api/v1/query?" + urlencode({"query": expression}))
        except ConnectionRefusedError:
            assert self.process.poll() is None
            return []
        return list(json.loads(body)["data"]["result"]) if status == 200 else []

    def wait_for(self, expression: str) -> Any:
        return wait_until(lambda: self.query(expression), expression)


@pytest.fixture
def watched(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> Iterator[tuple[Cluster, Prometheus]]:
    cluster = make_cluster(nodes=4, repair_delay="10s")
    prometheus = Prometheus(cluster, tmp_path)
    yield cluster, prometheus
    prometheus.process.kill()
    prometheus.process.wait()


def test_metrics_alone_tell_of_a_failure_and_its_repair(
    watched: tuple[Cluster, Prometheus]
) -> None:
    cluster, prometheus = watched
    for index in range(16):
        cluster.create(f"d{index}")
        cluster.write(f"d{index}", 0, os.urandom(4 * MIB))
        cluster.cli("disk", "detach", f"d{index}")
    prometheus.wait_for(f"sum(up) == {len(prometheus.targets)}")
    prometheus.wait_for(f"sum(millpond_write_bytes_total) == {64 * MIB}")
    prometheus.wait_for("sum(millpond_write_latency_seconds_count) == 16")
    prometheus.wait_for('millpond_cluster_health{health="ok"} == 1')
    # On a busy machine the writes are slow, and that rule rightly says so.
    prometheus.wait_for('absent(ALERTS{alertname!="MillpondSlowWrites"})')

    fullest = max(cluster.status()["nodes"], key=lambda n: int(n["pool"]["used_bytes"]))["name"]
    cluster.kill(fullest)
    prometheus.wait_for(f'ALERTS{{alertname="MillpondNodeDown", node="{fullest}"}}')
    prometheus.wait_for("max_over_time(millpond_cluster_degraded_bytes[5m]) > 0")
    prometheus.wait_for("sum(rate(millpond_pool_repaired_bytes_total[1m])) > 0")
    prometheus.wait_for("millpond_cluster_degraded_bytes == 0")

    cluster.kill("manager0")
    prometheus.wait_for('ALERTS{alertname="MillpondNoManager"}')


def test_the_rules_name_only_metrics_that_exist(shared_cluster: Cluster) -> None:
    run("promtool", "check", "rules", ALERTS)
    wait_until(lambda: shared_cluster.status()["capacity"]["image_bytes"] is not None, "a count")
    text = ""
    for role in ROLES:
        status, body = fetch(setting(shared_cluster, role, "metrics_address"), "/metrics")
        assert status == 200
        run("promtool", "check", "metrics", input=body)
        text += body
    assert set(re.findall(r"millpond_\w+", ALERTS.read_text())) <= set(re.findall(r"\w+", text))


def check_rules(tmp_path: Path, series: object, check: object) -> None:
    case = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    (tmp_path / "case.yml").write_text(json.dumps({"rule_files": [str(ALERTS)], "tests": [case]}))
    run("promtool", "test", "rules", tmp_path / "case.yml")


def test_a_manager_that_is_cut_off_silences_no_alert(tmp_path: Path) -> None:
    """Manager c reaches only its own machine, and a reaches all the others."""
    told = {
        "a": ['etcd_up{} 1', 'health{health="degraded"} 1', 'health{health="unavailable"} 0',
              'health{health="ok"} 0', 'node_up{node="a"} 1', 'node_up{node="c"} 0',
              'host_up{host="c"} 0', 'manager_up{manager="c"} 0', "degraded_bytes{} 9"],
        "c": ['etcd_up{} 0', 'health{health="degraded"} 0', 'health{health="unavailable"} 1',
              'health{health="ok"} 0', 'node_up{node="a"} 0', 'node_up{node="c"} 1',
              'host_up{host="c"} 1', 'manager_up{manager="c"} 1', "degraded_bytes{} 0"],
    }
    series = [
        {"series": "millpond_cluster_" + name.replace("{", f'{{job="millpond",instance="{who}",'),
         "values": f"{value}+0x20"}
        for who, lines in told.items() for name, value in map(str.split, lines)
    ]
    firing = [("Degraded", ""), ("RepairStalled", ""), ("NodeDown", ',node="c"'),
              ("HostDown", ',host="c"'), ("ManagerDown", ',manager="c"')]
    check = {
        "expr": 'count by (alertname, node, host, manager) (ALERTS{alertstate="firing"})',
        "eval_time": "15m",
        "exp_samples": [{"labels": f'{{alertname="Millpond{name}"{more}}}', "value": 1}
                        for name, more in firing],
    }
    check_rules(tmp_path, series, check)


def firing_with(tmp_path: Path, lines: list[str], alerts: list[str]) -> None:
    series = [
        {"series": "millpond_cluster_" + name.replace("{", '{job="millpond",instance="a",'),
         "values": f"{value}+0x80"}
        for name, value in map(str.split, ["etcd_up{} 1", *lines])
    ]
    samples = [{"labels": f'{{alertname="Millpond{name}"}}', "value": 1} for name in alerts]
    check_rules(tmp_path, series, {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
                                   "eval_time": "70m", "exp_samples": samples})


@pytest.mark.parametrize("planned", [0, 1])
def test_only_a_stop_that_is_not_planned_raises_alerts(tmp_path: Path, planned: int) -> None:
    lines = ['health{health="ok"} 0', "degraded_bytes{} 9", f"maintenance{{}} {planned}"]
    for role in ("node", "host", "manager", "etcd_member"):
        lines += [f'{role}_up{{{role}="c"}} 0', f'{role}_away{{{role}="c"}} {planned}']
    alerts = ["Degraded", "RepairStalled", "NodeDown", "HostDown", "ManagerDown", "EtcdMemberDown"]
    firing_with(tmp_path, lines, [] if planned else alerts)


@pytest.mark.parametrize("days", [29, 31])
def test_an_alert_fires_a_month_before_the_pool_is_full(tmp_path: Path, days: int) -> None:
    lines = [f"capacity_left_seconds{{}} {days * 86400}"]
    firing_with(tmp_path, lines, ["PoolFilling"] if days < 30 else [])


def test_every_problem_has_its_section_of_the_runbook() -> None:
    root = Path(__file__).parents[2]
    header = (root / "src/protocol/admin/problems.h").read_text()
    codes = re.findall(r'^    \{"([\w-]+)"', header, re.MULTILINE)
    runbook = (root / "docs/runbook.md").read_text()
    sections = re.findall(r"^### (.+)\n\n[^#]", runbook, re.MULTILINE)
    assert "node-down" in codes and sections == codes


def test_a_machine_that_is_away_is_not_to_be_removed(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(nodes=3, hosts=2)
    cluster.cli("node", "away", "node1")
    cluster.cli("host", "drain", "host1")
    cluster.kill("node1", "host1")
    cluster.wait_for_member("node1", up=False)
    cluster.wait_for_member("host1", up=False)
    wait_until(lambda: cluster.status()["maintenance"], cluster.status)
    printed = cluster.cli("status").stdout
    assert "runbook.md#node-away" in printed and "remove" not in printed
    metrics = fetch(setting(cluster, "manager", "metrics_address"), "/metrics")[1]
    for name in ("maintenance", 'node_away{node="node1"}', 'host_away{host="host1"}'):
        assert f"millpond_cluster_{name} 1" in metrics

    cluster.kill("node2")
    cluster.wait_for_member("node2", up=False)
    status = cluster.status()
    assert not status["maintenance"] and status["problems"][0]["code"] == "node-down"


def test_a_changed_number_of_copies_is_named(cluster: Cluster) -> None:
    cluster.kill("manager0")
    cluster.config.write_text(cluster.config.read_text().replace("copies = 2", "copies = 3"))
    cluster.start("manager0")
    wait_until(lambda: "`copies = 3` has no effect" in cluster.cli("status").stdout, cluster.status)


def test_hosts_have_a_spare_log_by_the_time_dev_up_returns(
    make_cluster: Callable[..., Cluster],
) -> None:
    cluster = make_cluster(nodes=2, hosts=6)
    cluster.up(nodes=3)
    for name, host in cluster.settings()["host"].items():
        metrics = fetch(host["metrics_address"], "/metrics")[1]
        assert f'millpond_host_logs{{host="{name}"}} 3' in metrics


def test_a_role_serves_without_its_metrics_if_their_port_is_taken(cluster: Cluster) -> None:
    cluster.kill("host0")
    port = int(setting(cluster, "host", "metrics_address").split(":")[1])
    with socket.create_server(("127.0.0.1", port)):
        cluster.start("host0")
        cluster.create("a")
        cluster.write("a", 0, b"x" * 512)
        wait_until(lambda: "going on without metrics" in cluster.log("host0"), "a warning")


def test_a_port_that_was_full_answers_again(cluster: Cluster) -> None:
    address = setting(cluster, "host", "metrics_address")
    host, port = address.split(":")
    for _ in range(5):
        idle = [socket.create_connection((host, int(port))) for _ in range(64)]
        idle[-1].sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert idle[-1].recv(4096).startswith(b"HTTP/1.1")
        # So that it finds all of them closed at once.
        cluster.freeze("host0")
        for link in idle:
            link.close()
        cluster.thaw("host0")
        assert fetch(address, "/metrics")[0] == 200


def test_a_role_stops_cleanly_in_the_middle_of_a_scrape(cluster: Cluster) -> None:
    host, port = setting(cluster, "manager", "metrics_address").split(":")
    cluster.freeze("etcd0")  # so that the answers are slow
    scrapes = [socket.create_connection((host, int(port))) for _ in range(2)]
    for scrape in scrapes:
        scrape.sendall(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n")
    scrapes[0].close()
    assert fetch(f"{host}:{port}", "/")[0] == 404
    cluster.kill("manager0", number=SIGTERM)
    scrapes[1].close()
    assert cluster.log("manager0").endswith("stopping on SIGTERM\n")


def test_top_shows_the_busy_and_the_throttled(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("free")
    cluster.create("capped")
    cluster.cli("disk", "limit", "capped", "--iops", 10)

    def report_with_both() -> Any:
        report = cluster.json("top")
        return len(report["busiest"]) == 2 and report["throttled"] and report

    with busy(cluster, "free"), busy(cluster, "capped"):
        report = wait_until(report_with_both, "two busy disks")
        text = cluster.cli("top", "--count", 2).stdout
    assert "capped" in [disk["name"] for disk in report["throttled"]]
    assert report["writes"]["per_second"] > 0 and report["writes"]["p99_ms"] > 0
    assert report["reads"]["per_second"] == 0
    assert text.count("3 of 3 nodes") == 2 and "\x1b" not in text


def test_top_shows_chosen_disks_even_when_idle(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.create("idle")
    cluster.create("shelved")
    cluster.cli("disk", "attach", "idle", "--host", "host1")
    shown = cluster.json("top", "--disk", "idle", "shelved")["disks"]
    assert [(d["name"], d["host"], d["writes_per_second"]) for d in shown] == [
        ("idle", "host1", 0),
        ("shelved", "", 0),
    ]
    assert "\nidle " in cluster.cli("top", "--disk", "idle").stdout
    assert "nothing" in cluster.refused("top", "--disk", "nothing")


def test_top_says_when_no_manager_answers(cluster: Cluster) -> None:
    cluster.kill("manager0")
    assert "no manager answers" in cluster.cli("top", status=1).stdout


def wait_for_groups(cluster: Cluster) -> None:
    """The last thing that a new cluster does, and logs."""
    wait_until(lambda: all(node["groups"] for node in cluster.status()["nodes"]), "groups")


def test_logs_are_quiet_while_all_is_well(cluster: Cluster) -> None:
    cluster.create("a")
    names = [name for role in ROLES for name in cluster.processes(role)]
    with busy(cluster, "a"):
        wait_for_groups(cluster)
        before = [cluster.log(name) for name in names]
        cluster.json("top")
        time.sleep(4)
    added = "".join(cluster.log(name)[len(old) :] for name, old in zip(names, before))
    # These follow from the new groups, and may come just after `status` has shown them.
    expected = re.compile(r"created \d+ placement groups|its disks move to the logs of")
    lines = added.splitlines()
    assert [line for line in lines if not expected.search(line)] == []
    assert len(lines) <= 1 + len(cluster.processes("host")), added


def test_the_manager_logs_each_trouble_once_and_its_end(cluster: Cluster) -> None:
    lines = {
        "host1": ("host host1 is down", "host host1 is back"),
        "node1": ("some data in the pool lacks a copy", "has its copies again"),
    }
    wait_for_groups(cluster)
    start = len(cluster.log("manager0"))
    for name, (beginning, ending) in lines.items():
        cluster.kill(name)
        wait_until(lambda: beginning in cluster.log("manager0")[start:], beginning)
        time.sleep(2)
        cluster.start(name)
        wait_until(lambda: ending in cluster.log("manager0")[start:], ending)
        assert cluster.log("manager0")[start:].count(beginning) == 1


def test_a_node_that_one_manager_alone_reaches_raises_an_alert(tmp_path: Path) -> None:
    series = [
        {"series": f'millpond_cluster_{name}job="millpond",instance="{manager}"}}',
         "values": f"{value}+0x20"}
        for manager in "abc"
        for name, value in (("etcd_up{", 1), ('node_up{node="c",', int(manager == "c")))
    ]
    check = {"expr": 'count(ALERTS{alertname="MillpondNodeDown"})', "eval_time": "15m",
             "exp_samples": [{"labels": "{}", "value": 1}]}
    check_rules(tmp_path, series, check)
