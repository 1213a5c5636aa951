"""libvirt and `disk map` on a machine that is only a host, and so lacks the cluster's key."""

import copy
import os
import re
from pathlib import Path

import pytest

from clients import Clients
from cluster import MIB, PATIENCE, Cluster
from conftest import SMALL
from libvirt_machine import Machine, create_guest, device_xml, domain_xml, made_to_pause
from test_libvirt import boot
from test_map import map_disk, needs_devices, opened, unmap_all
from test_restore import OpenBug, require


def machine_of(cluster: Cluster, host: str) -> Cluster:
    """The cluster as that host's machine sees it."""
    alone = copy.copy(cluster)
    alone.config = cluster.dir / f"{host}.toml"
    others = rf"(?ms)^\[host\.(?!{host}\]).*?(?=^\[|\Z)"
    text = re.sub(others, "", cluster.config.read_text())
    lines = [line for line in text.splitlines(keepends=True) if not line.startswith("key_file")]
    own = f'[cluster]\nmachine = "{host}"\nkey_file = "absent.key"\n'
    alone.config.write_text("".join(lines).replace("[cluster]\n", own))
    alone.env = dict(cluster.env, MILLPOND_CONFIG=str(alone.config))
    assert "has only its own credential" in alone.refused("disk", "ls")
    return alone


@needs_devices
def test_it_maps_only_what_it_is_given(strict: Cluster) -> None:
    alone = machine_of(strict, "host1")
    strict.create("lab", "1M")
    try:
        assert "has not been given" in alone.refused("disk", "map", "lab")
        strict.cli("host", "allow", "host1", "lab")
        with opened(map_disk(alone, "lab")) as fd:
            os.pwrite(fd, data := os.urandom(MIB), 0)
            os.fsync(fd)
        strict.cli("snapshot", "create", "lab@s")
        with opened(map_disk(alone, "lab@s"), os.O_RDONLY) as fd:
            assert os.pread(fd, MIB, 0) == data
        alone.cli("disk", "unmap", "lab")
    finally:
        strict.cli("host", "allow", "host1", "lab", "--remove")
        unmap_all(strict)


@pytest.mark.skipif(os.geteuid() != 0, reason="a libvirt with hooks needs root")
def test_its_vms_start_migrate_and_resume_once_it_is_allowed_their_disks(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "pond", lifetime=10 * PATIENCE)
    try:
        cluster.up(**SMALL)
        a, b = (Machine(machine_of(cluster, host), host, tmp_path / host)
                for host in ("host0", "host1"))
        create_guest(cluster, "vm", tmp_path)
        cluster.cli("snapshot", "create", "vm@new")
        xml = domain_xml(device_xml(cluster, "vm", "vm@new"))
        cluster.cli("host", "allow", "host0", "vm")
        with a.running(), b.running():
            boot((a, b), xml, tmp_path)
            assert "has not been given" in a.migrate(b, status=1)
            cluster.cli("host", "allow", "host1", "vm")
            a.migrate(b)
            b.wait_for_work()
            b.virsh("managedsave", "vm")
            b.virsh("start", "vm")
            b.wait_for_work()
    finally:
        cluster.destroy()


@pytest.mark.skipif(os.geteuid() != 0, reason="a libvirt with hooks needs root")
def test_its_vm_migrates_away_while_its_host_is_down(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "pond", lifetime=10 * PATIENCE)
    try:
        cluster.up(**SMALL)
        create_guest(cluster, "vm", tmp_path)
        a, b = (Machine(machine_of(cluster, host), host, tmp_path / host)
                for host in ("host0", "host1"))
        xml = domain_xml(made_to_pause(device_xml(cluster, "vm")))
        for machine in (a, b):
            cluster.cli("host", "allow", machine.host, "vm")
        with a.running(), b.running():
            boot((a, b), xml, tmp_path)
            cluster.kill("host0")
            a.wait_for_state("paused (I/O error)")
            cluster.wait_for_member("host0", up=False)
            a.migrate(b)
            b.wait_for_work()
    finally:
        cluster.destroy()


@pytest.mark.skipif(os.geteuid() != 0, reason="a libvirt with hooks needs root")
@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 156")
def test_its_vm_with_a_token_of_another_host_takes_its_next_image(
    strict: Cluster, tmp_path: Path
) -> None:
    create_guest(strict, "golden", tmp_path)
    for version in ("v1", "v2"):
        strict.cli("snapshot", "create", f"golden@{version}")
    strict.cli("clone", "golden@v1", "desk")
    strict.cli("disk", "on-stop", "desk", "--to", "golden@v2")
    xml = strict.cli("disk", "attach", "desk", "--host", "host1", "--libvirt", "--token").stdout
    a = Machine(machine_of(strict, "host0"), "host0", tmp_path / "host0")
    with Clients(strict) as clients, a.running():
        proxy = clients.socat(to="host1", forks=True)
        xml = domain_xml(xml.replace(strict.socket("host1"), str(proxy.path)))
        for _ in range(2):
            boot((a, a), xml, tmp_path)
    require(strict.json("disk", "info", "desk")["parent"] == "golden@v2", "it has its old image")
