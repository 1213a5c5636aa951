"""The manager's web page, in a real browser."""

import os
from pathlib import Path
from typing import Any, Iterator

import pytest

from cluster import Cluster, wait_until
from watching import busy, fetch, setting, start_browser


@pytest.fixture
def browser(tmp_path: Path) -> Iterator[Any]:
    driver = start_browser(tmp_path / "profile")
    yield driver
    driver.quit()


def wait_for_text(browser: Any, panel: str, wanted: str) -> None:
    def text() -> str:
        return str(browser.execute_script(f"return document.getElementById('{panel}').innerText"))

    wait_until(lambda: wanted in text(), lambda: f"{wanted!r} in {panel}: {text()!r}")


def test_it_follows_the_cluster(cluster: Cluster, browser: Any) -> None:
    cluster.create("gold")
    cluster.cli("snapshot", "create", "gold@v1")
    cluster.cli("clone", "gold@v1", "pc", "--count", 300)
    cluster.cli("disk", "limit", "pc-0007", "--iops", 10)
    origin = f"http://{setting(cluster, 'manager', 'page_address')}/"
    browser.get(origin)
    wait_for_text(browser, "health", "ok")
    with busy(cluster, "pc-0007"):
        wait_for_text(browser, "busiest", "pc-0007")
        wait_for_text(browser, "throttled", "pc-0007")

    wait_for_text(browser, "tree", "300 clones")
    browser.execute_script("document.querySelector('details details summary').click()")
    wait_for_text(browser, "tree", "250 left")
    browser.find_element("id", "filter").send_keys("0299")
    wait_for_text(browser, "tree", "pc-0299")

    cluster.kill("node1")
    wait_for_text(browser, "problems", "node node1 is down")
    wait_for_text(browser, "problems", "runbook.md#node-down")
    # On a machine with no network, Chromium's own start page complains.
    assert [e for e in browser.get_log("browser") if not e["message"].startswith("chrome:")] == []
    loaded = browser.execute_script("return performance.getEntriesByType('resource')")
    assert loaded and all(entry["name"].startswith(origin) for entry in loaded)

    cluster.kill("manager0")
    wait_for_text(browser, "health", "does not answer")
    cluster.start("manager0", "node1")
    wait_for_text(browser, "health", "ok")


def test_it_tells_what_the_pool_holds_and_when_it_is_full(cluster: Cluster, browser: Any) -> None:
    cluster.create("a")
    cluster.write("a", 0, b"".join(os.urandom(2048) + bytes(2048) for _ in range(1024)))
    cluster.cli("disk", "detach", "a")
    origin = f"http://{setting(cluster, 'manager', 'page_address')}/"
    browser.get(origin)
    for text in ("Provisioned\n64 MiB", "Desktops\n2.", "Compression\n1.", "Full\nnot known yet"):
        wait_for_text(browser, "capacity", text)

    # Days cannot pass here, so the page is handed a trend.
    script = """const real = fetch;
        window.fetch = async (url) => {
          const data = await (await real(url)).json();
          Object.assign(data.capacity ?? {}, {days_left: 12.5, growth_bytes_per_day: 2 ** 30});
          return Response.json(data);
        };"""
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": script})
    browser.get(origin)
    wait_for_text(browser, "capacity", "in 12 days, at 1 GiB a day")


def test_names_stay_text_and_cycles_end(shared_cluster: Cluster, browser: Any) -> None:
    """No command accepts such names, so the page is handed them in place of the manager's."""
    rows = [["<b>a</b>", "b@s", "", 1, 0], ["b", "<b>a</b>@s", "", 1, 0]]
    script = f"""const real = fetch;
        window.fetch = async (url) => url == 'disks.json' ? Response.json({rows}) : real(url);"""
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": script})
    browser.get(f"http://{setting(shared_cluster, 'manager', 'page_address')}/")
    wait_for_text(browser, "tree", "<b>a</b>")
    assert browser.find_elements("css selector", "#tree b") == []


def test_it_only_reads_and_only_under_its_own_name(shared_cluster: Cluster) -> None:
    page = setting(shared_cluster, "manager", "page_address")
    metrics = setting(shared_cluster, "manager", "metrics_address")
    assert page.startswith("127.0.0.1:")
    assert fetch(page, "/disks.json", Host="localhost:8080")[0] == 200
    assert fetch(page, "/disks.json", Host="other.test")[0] == 403
    assert fetch(metrics, "/metrics", Host="other.test")[0] == 403
    assert fetch(metrics, "/disks.json")[0] == 404
    assert fetch(page, "/", method="POST")[0] == 405
