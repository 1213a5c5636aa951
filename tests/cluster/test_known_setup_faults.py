"""Open bugs in how clusters are set up. Each test ends with what should hold."""

import json
from pathlib import Path

import pytest

from cluster import run
from test_monitoring import ALERTS
from test_restore import OpenBug, require

pytestmark = pytest.mark.xfail(strict=True, raises=OpenBug, reason="a known issue")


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
