"""Open bugs under libvirt. Each test ends with what should hold, and is expected to fail."""

from pathlib import Path
from typing import Iterator

import pytest
from cluster import Cluster, wait_until
from libvirt_machine import create_guest, device_xml, domain_xml, made_to_pause
from test_libvirt import Machines, boot, site
from test_restore import OpenBug, require

Site = tuple[Cluster, Machines]


@pytest.fixture
def own_site(tmp_path: Path) -> Iterator[Site]:
    with site(tmp_path) as made:
        create_guest(made[0], "d", tmp_path)
        yield made


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 43")
def test_a_vm_that_waits_for_its_host_stays_paused_after_a_migration_with_suspend(
    own_site: Site, tmp_path: Path
) -> None:
    cluster, (a, b) = own_site
    boot((a, b), domain_xml(made_to_pause(device_xml(cluster, "d"))), tmp_path)
    with a.frozen_service():
        cluster.kill("host0")
        a.wait_for_state("paused (I/O error)")
        a.virsh("resume", "vm")  # QEMU begins to reconnect at its second failed request
        a.wait_for_state("paused (I/O error)")
        cluster.start("host0")
        wait_until(lambda: cluster.json("disk", "info", "d")["connected"], "QEMU's return")
        a.migrate(b, "--suspend")
    require(not b.is_resumed_within(60), "the service resumed it")


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 37")
def test_a_vm_runs_on_though_its_destinations_service_stops(own_site: Site, tmp_path: Path) -> None:
    cluster, (a, b) = own_site
    boot((a, b), domain_xml(made_to_pause(device_xml(cluster, "d"))), tmp_path)
    with b.frozen_service():
        a.migrate(b)
        wait_until(lambda: len(b.console()) > 3 or b.virsh("domstate", "vm") == "paused",
                   "the guest's work, or a pause")
        require(b.virsh("domstate", "vm") == "running", "it has paused")
