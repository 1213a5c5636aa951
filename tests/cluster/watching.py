"""What the tests of metrics, `top` and the web page share."""

import threading
import tomllib
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from typing import Iterator

from cluster import PATIENCE, Cluster


def setting(cluster: Cluster, role: str, key: str) -> str:
    """Of the first process of that role."""
    return str(tomllib.loads(cluster.config.read_text())[role][f"{role}0"][key])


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
