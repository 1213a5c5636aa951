"""A disk's week: `slow --disk --since`, the API and the page."""

import time
from signal import SIGTERM
from typing import Any, Callable

from api import Api
from cluster import KIB, Cluster, wait_until
from stored_history import store_periods
from test_page import browser, wait_for_text  # noqa: F401
from watching import setting


def write(cluster: Cluster, disk: str, host: str, count: int) -> None:
    client = cluster.open(disk, host)
    for _ in range(count):
        client.pwrite(b"x" * 4 * KIB, 0)
    client.shutdown()


def periods(cluster: Cluster, disk: str) -> Any:
    return cluster.json("slow", "--disk", disk, "--since=7d")["periods"]


def writes(cluster: Cluster, disk: str) -> int:
    return sum(period["writes"] for period in periods(cluster, disk))


def test_it_follows_a_disk_and_outlasts_restarts(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(managers=2)
    operator = Api.operator(cluster)
    acme, other = operator.new_tenant("acme"), operator.new_tenant("other")
    for tenant in (acme, other):
        tenant.post("disks", name="d", size=1 << 20)
    cluster.kill("manager1")
    write(cluster, "acme:d", "host0", 6)
    cluster.cli("disk", "detach", "acme:d")
    write(cluster, "acme:d", "host1", 2)
    wait_until(lambda: writes(cluster, "acme:d") == 8, "both hosts' counts")
    before = periods(cluster, "acme:d")
    assert sum(period["written_bytes"] for period in before) == 8 * 4 * KIB
    assert {host for period in before for host in period["hosts"]} == {"host0", "host1"}
    assert "manager" in cluster.cli("slow", "--disk=acme:d", "--since=1h").stderr

    # Only the files of manager0 have it now.
    cluster.kill("host0", "host1")
    cluster.kill("manager0", number=SIGTERM)
    cluster.start("manager0", "manager1")
    acme, other = acme.at(1), other.at(1)

    def history(token: str) -> Any:
        found = Api(cluster, token, "acme", manager=1).get("disks/d/history")["periods"]
        return [{**period, "seconds": 0} for period in found]

    wait_until(lambda: history(operator.token) == [{**p, "seconds": 0} for p in before], "the same")
    own = wait_until(lambda: history(acme.token), "the tenant's view")
    assert len(own) == len(before) and not {"hosts", "machine"} & set(own[0])
    local = ("--tenant=acme", "slow", "--disk=d", "--since=1h")
    wait_until(lambda: "host1" in cluster.cli(*local).stdout, "its local name")
    assert acme.get("disks/d/history", since=int(time.time()) + 600)["periods"] == []
    assert other.get("disks/d/history")["periods"] == []
    assert other.refused("GET", "/v1/tenants/acme/disks/d/history").code == "forbidden"

    cluster.start("host0", "host1")
    cluster.cli("disk", "detach", "acme:d")
    acme.post("disks/d/rename", name="renamed")
    acme.post("disks", name="d", size=1 << 20)
    wait_until(lambda: writes(cluster, "acme:renamed") == 8, "the new name")
    assert periods(cluster, "acme:d") == []
    assert "absent" in cluster.refused("slow", "--disk=absent", "--since=1h")
    assert "--disk" in cluster.cli("slow", "--since=1h", status=2).stderr


def test_the_page_plots_yesterday(cluster: Cluster, browser: Any) -> None:  # noqa: F811
    for name in ("pc", "idle"):
        cluster.create(name)
    now = int(time.time()) // 300 * 300
    calm = [(now - hours * 3600, 1, "") for hours in (1, 2, 100, 200)]
    store_periods(cluster, "manager0", "pc", [*calm, (now - 30 * 3600, 500, "credits")])
    assert len(periods(cluster, "pc")) == 4
    worst = cluster.cli("slow", "--disk=pc", "--since=2d", "--count=1").stdout
    assert "1 of the 3" in worst and "credits on host0" in worst

    def lines_of_writes() -> int:
        path = browser.find_element("css selector", "#past-latency path.write")
        return str(path.get_attribute("d")).count("M")

    browser.get(f"http://{setting(cluster, 'manager', 'page_address')}/#disk=pc")
    wait_for_text(browser, "past-worst", "credits on host0")
    wait_for_text(browser, "past-latency", "524 ms")
    assert lines_of_writes() == 4
    browser.find_element("css selector", "#past-span [value='24']").click()
    wait_for_text(browser, "past-latency", "1.02 ms")
    assert lines_of_writes() == 2
    field = browser.find_element("id", "past-disk")
    field.clear()
    field.send_keys("idle\n")
    wait_for_text(browser, "past-worst", "No request of idle")
    assert [e for e in browser.get_log("browser") if not e["message"].startswith("chrome:")] == []
    field.send_keys("ness\n")
    wait_for_text(browser, "past-worst", "idleness")
    assert browser.find_elements("css selector", "#past svg") == []
