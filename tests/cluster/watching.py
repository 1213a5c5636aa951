"""What the tests of metrics, `top` and the web page share."""

import os
import shutil
import threading
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path
from typing import Any, Iterator

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from cluster import PATIENCE, Cluster

FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --window-size=1400,1100""".split()


def start_browser(profile: Path) -> Any:
    options: Any = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium") or "chromium"
    for flag in FLAGS + [f"--user-data-dir={profile}"] + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    return webdriver.Chrome(service=Service(shutil.which("chromedriver") or ""), options=options)


def setting(cluster: Cluster, role: str, key: str) -> str:
    """Of the first process of that role."""
    return str(cluster.settings()[role][f"{role}0"][key])


def fetch(address: str, path: str, method: str = "GET", **headers: str) -> tuple[int, str]:
    with closing(HTTPConnection(address, timeout=PATIENCE)) as connection:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()


@contextmanager
def busy(cluster: Cluster, disk: str) -> Iterator[None]:
    """Keeps writing to a disk."""
    client = cluster.open(disk)
    stop = threading.Event()

    def write() -> None:
        while not stop.wait(0.005):
            client.pwrite(b"x" * 4096, 0)

    writer = threading.Thread(target=write)
    writer.start()
    try:
        yield
    finally:
        stop.set()
        writer.join()
        client.shutdown()
