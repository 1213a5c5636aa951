"""Run with `/usr/bin/python3 -m pytest tests/cluster`. $MILLPOND names the program to test."""

import os
from pathlib import Path
from typing import Callable, Iterator

import pytest

pytest.register_assert_rewrite("clients", "cluster")

import time_limit  # noqa: E402
from clients import Clients  # noqa: E402
from cluster import Cluster  # noqa: E402
from s3 import bucket, s3_server  # noqa: E402, F401

os.environ["MILLPOND_TEST_LOOPS"] = "1"
os.environ["MILLPOND_TEST_STAY"] = "1"

SMALL: dict[str, object] = {
    "log_size": "128M",
    "pool_size": "2G",
    "node_cache": "32M",
    "host_memory": "128M",
}


def pytest_configure(config: pytest.Config) -> None:
    config.pluginmanager.register(time_limit)


def shares_a_fixture(item: pytest.Item) -> bool:
    fixtures = item._fixtureinfo.name2fixturedefs.values()
    return any(overrides[-1].scope in ("module", "class") for overrides in fixtures)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    """For `--dist loadgroup`: the tests of a file that share a fixture run on one worker, in their
    order, and any other on whichever is free. The longest start first."""
    if not config.getoption("loadgroup", False):
        return
    lines = Path(__file__).with_name("longest.txt").read_text().splitlines()
    places = {name: place for place, name in enumerate(lines)}
    for item in filter(shares_a_fixture, items):
        item.add_marker(pytest.mark.xdist_group(item.path.stem))

    def place(item: pytest.Item) -> int:
        name = item.path.name if shares_a_fixture(item) else item.originalname
        return places.get(name, len(places))

    items.sort(key=place)


@pytest.fixture
def make_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Starts a cluster: small, unless flags of `dev up` say otherwise."""
    made: list[Cluster] = []

    def make(directory: str = "pond", **flags: object) -> Cluster:
        made.append(Cluster(tmp_path / directory))
        made[-1].up(**{**SMALL, **flags})
        return made[-1]

    yield make
    for each in made[1:]:
        each.cli("dev", "down", each.dir, status=None)
    for each in made:
        each.destroy()


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    """Three nodes, two hosts, a manager and etcd, for this test alone."""
    return make_cluster()


@pytest.fixture
def strict(make_cluster: Callable[..., Cluster]) -> Cluster:
    """Like `cluster`, with the disk `d`."""
    made = make_cluster()
    made.create("d", "1M")
    return made


@pytest.fixture
def clients(strict: Cluster) -> Iterator[Clients]:
    with Clients(strict) as made:
        yield made


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """For the tests of one file that harm no process, and each use disks of their own."""
    shared = Cluster(tmp_path_factory.mktemp("shared") / "pond")
    try:
        shared.up(**SMALL)
        yield shared
    finally:
        shared.destroy()
