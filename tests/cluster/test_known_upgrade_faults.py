"""Open bugs in the upgrade from 0.6.0. Each test ends with what should hold."""

from typing import Iterator

import pytest

import test_upgrade
from clients import Clients
from cluster import MILLPOND, Cluster
from test_restore import OpenBug, require
from test_upgrade import RELEASE

pytestmark = pytest.mark.xfail(strict=True, raises=OpenBug, reason="a known issue")
old, sizes, clients = test_upgrade.old, test_upgrade.sizes, test_upgrade.clients


@pytest.fixture(autouse=True)
def quick_end(old: Cluster) -> Iterator[None]:
    yield
    old.kill_all()


def restart_as(program: object, cluster: Cluster, *names: str) -> None:
    cluster.kill(*names)
    cluster.program = str(program)
    cluster.start(*names)


def test_a_vm_that_started_on_an_upgraded_machine_outlasts_its_going_back(
    old: Cluster, clients: Clients
) -> None:
    old.create("d", "1M")
    restart_as(MILLPOND, old, *old.processes("manager"), "host0")
    old.wait_for_health("ok")
    vm = clients.vm(old.attach("d", "host0", "--qemu"))
    assert vm.does("write")
    restart_as(RELEASE, old, "host0")
    old.wait_for_health("ok")
    require(vm.does("write"), "the VM cannot reconnect")
