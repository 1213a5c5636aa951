"""The devices that `disk attach` prints, under guests that really drive them."""

import json
import re
import signal
from pathlib import Path
from typing import Any, Iterator

import pytest

from clients import Clients, Qemu
from cluster import Cluster, wait_until
from libvirt_machine import SOCKET, create_guest, domain_xml
from test_libvirt import Machines, boot, machines, shared_cluster, shared_site  # noqa: F401

SEEN_BY_GUEST = ("logical_block_size", "physical_block_size", "discard_granularity", "serial")


@pytest.fixture
def clients(cluster: Cluster) -> Iterator[Clients]:
    with Clients(cluster) as made:
        yield made


def seen_by_guest(qemu: Qemu) -> list[Any]:
    assert qemu.command("qom-get", path="millpond0-device", property="iothread")
    return [qemu.command("qom-get", path="millpond0-device", property=key) for key in SEEN_BY_GUEST]


@pytest.mark.parametrize("flags", [[], ["--tuned"]])
def test_under_qemu_a_device_outlasts_a_restart_a_migration_and_a_save(
    cluster: Cluster, clients: Clients, tmp_path: Path, flags: list[str]
) -> None:
    create_guest(cluster, "vm", tmp_path)
    console = tmp_path / "console"
    console.touch()
    serial = cluster.json("disk", "info", "vm")["id"]
    expected = [512, 4096, 4096, serial] if flags else [512, 512, 2**32 - 1, ""]

    def start(words: list[str], *options: str) -> Qemu:
        disk = cluster.cli("disk", *words, "vm", "--qemu", *flags).stdout.split()
        port = f"file,id=port,path={console},append=on"
        options = ("-m", "16", "-chardev", port, "-serial", "chardev:port", *disk, *options)
        qemu = clients.keep(Qemu("-machine", "accel=tcg", *options))
        assert seen_by_guest(qemu) == expected
        return qemu

    def wait_for_work() -> None:
        before = len(console.read_text())
        wait_until(lambda: len(console.read_text()) > before + 3, "the guest working")

    def send(qemu: Qemu, uri: str) -> None:
        qemu.command("migrate", uri=uri)
        wait_until(lambda: qemu.migration() == "completed", "the migration")
        qemu.quit()

    source = start(["attach", "--host", "host0"])
    wait_for_work()
    cluster.restart_host()
    wait_for_work()
    address = f"unix:{clients.beside_sockets('migration')}"
    destination = start(["migrate", "--to", "host1"], "-incoming", address)
    send(source, address)
    wait_for_work()
    cluster.restart_host("host1")
    wait_for_work()
    send(destination, f"exec:cat > {tmp_path}/save")
    start(["attach", "--host", "host0"], "-incoming", f"exec:cat {tmp_path}/save")
    wait_for_work()
    assert set(console.read_text()) == {"."}


def test_under_libvirt_a_tuned_device_outlasts_the_same(
    shared_cluster: Cluster, machines: Machines, tmp_path: Path  # noqa: F811
) -> None:
    cluster, (a, b) = shared_cluster, machines
    create_guest(cluster, "vm", tmp_path)
    cluster.cli("snapshot", "create", "vm@new")
    printed = cluster.cli("disk", "attach", "vm", "vm@new", "--libvirt", "--tuned").stdout
    xml = domain_xml(re.sub("socket='.*'", f"socket='{SOCKET}'", printed))
    boot(machines, xml.replace("<devices>", "<iothreads>1</iothreads><devices>"), tmp_path)
    for number in (signal.SIGTERM, signal.SIGKILL):
        cluster.kill("host0", number=number)
        cluster.start("host0")
        a.wait_for_work()
    a.migrate(b)
    b.wait_for_work()
    b.virsh("managedsave", "vm")
    b.virsh("start", "vm")
    b.wait_for_work()
    cluster.restart_host("host1")
    b.wait_for_work()

    def property_of_device(key: str) -> Any:
        question = {"execute": "qom-get", "arguments": {"path": "virtio-disk0", "property": key}}
        return json.loads(b.virsh("qemu-monitor-command", "vm", json.dumps(question)))["return"]

    assert [property_of_device(key) for key in ("iothread", "physical_block_size", "serial")] == [
        "/objects/iothread1", 4096, cluster.json("disk", "info", "vm")["id"]]


def test_a_disk_keeps_its_serial_and_a_clone_has_another(cluster: Cluster) -> None:
    def serial(name: str, *tenant: str) -> str:
        printed = cluster.cli(*tenant, "disk", "attach", name, "--libvirt", "--tuned").stdout
        return str(re.findall("<serial>(.+)</serial>", printed)[0])

    cluster.cli("tenant", "create", "acme")
    cluster.create("acme:d")
    first = serial("acme:d")
    cluster.cli("snapshot", "create", "acme:d@s")
    cluster.cli("clone", "acme:d@s", "acme:clone")
    cluster.cli("disk", "reset", "acme:d", "--to", "acme:d@s")
    cluster.cli("disk", "rename", "acme:d", "acme:e")
    assert serial("e", "--tenant", "acme") == first != serial("acme:clone")
    plain = cluster.cli("disk", "attach", "acme:e", "--libvirt").stdout
    assert not re.search("<serial|<blockio|iothread=", plain)
    assert "--qemu or --libvirt" in cluster.cli("disk", "attach", "e", "--tuned", status=2).stderr
