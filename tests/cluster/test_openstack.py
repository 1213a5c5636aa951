"""Debian's real Cinder, with Millpond's driver, and its Nova's libvirt driver on two machines."""

import contextlib
import json
import os
import random
import sys
import uuid
from pathlib import Path
from typing import Any, Iterator

import pytest

from cluster import GIB, MIB, Cluster, assert_same, run, wait_until
from libvirt_machine import Machine, counting_guest
from platforms import HERE, PLATFORMS, TENANT, Refused, Service, admit_platform
from test_libvirt import site

CINDER_CONF = """
[DEFAULT]
state_path = {folder}
log_file = {folder}/cinder.log
transport_url = fake://
auth_strategy = noauth
enabled_backends = pond
scheduler_driver_init_wait_time = 1
quota_volumes = 100
verify_glance_signatures = disabled
[database]
connection = sqlite:///{folder}/cinder.db
sqlite_synchronous = false
[oslo_concurrency]
lock_path = {folder}
[pond]
volume_driver = millpond_openstack.driver.MillpondDriver
millpond_urls = {access.urls}
millpond_certificate = {access.certificate}
millpond_token = {access.token}
millpond_tenant = {tenant}
"""
NOVA_CONF = """
[DEFAULT]
compute_driver = millpond.LibvirtDriver
state_path = {folder}
instances_path = /var/lib
instance_name_template = vm%.0s
[oslo_concurrency]
lock_path = {folder}
[vnc]
enabled = false
[libvirt]
virt_type = qemu
cpu_mode = none
live_migration_uri = {other}&host=%s
live_migration_inbound_addr = 127.0.0.1
"""


class Cloud:
    """Volumes, snapshots and images are known by their ids."""

    def __init__(self, cluster: Cluster, machines: tuple[Machine, Machine], folder: Path) -> None:
        self.cluster, self.machines, self.folder = cluster, machines, folder
        text = CINDER_CONF.format(folder=folder, access=admit_platform(cluster), tenant=TENANT)
        (folder / "cinder.conf").write_text(text)
        self.cinder = self._start(machines[0], "cinder_services.py", folder)
        self.computes = []
        for machine, other in zip(machines, reversed(machines)):
            text = NOVA_CONF.format(folder=machine.root, other=other.uri)
            (machine.root / "nova.conf").write_text(text)
            self.computes.append(self._start(machine, "nova_compute.py", machine.root))

    def _start(self, machine: Machine, script: str, folder: Path) -> Service:
        command = machine.inside("--uts", sys.executable, HERE / "openstack" / script, folder)
        return Service(*command, env=dict(machine.env, PYTHONPATH=str(PLATFORMS / "openstack")))

    def close(self) -> None:
        for service in (self.cinder, *self.computes):
            service.close()

    def ask(self, method: str, path: str, body: object = None) -> Any:
        status, answer = self.cinder("request", method, path, body)
        assert status < 300, answer
        return answer and next(iter(answer.values()))

    def wait_for(self, path: str, wanted: str = "available") -> None:
        def status() -> str:
            found = str(self.ask("GET", path)["status"])
            return "" if found.endswith("ing") and not found.startswith("error") else found

        assert wait_until(status, path) == wanted

    def create(self, size: int = 1, becomes: str = "available", **source: str) -> str:
        volume = self.ask("POST", "volumes", {"volume": {"size": size, **source}})["id"]
        self.wait_for(f"volumes/{volume}", becomes)
        return str(volume)

    def snapshot(self, volume: str) -> str:
        made = self.ask("POST", "snapshots", {"snapshot": {"volume_id": volume, "force": True}})
        self.wait_for(f"snapshots/{made['id']}")
        return str(made["id"])

    def act(self, volume: str, action: str, becomes: str = "available", **body: object) -> Any:
        answer = self.ask("POST", f"volumes/{volume}/action", {action: body})
        self.wait_for(f"volumes/{volume}", becomes)
        return answer

    def delete(self, path: str) -> None:
        self.ask("DELETE", path)
        wait_until(lambda: self.cinder("request", "GET", path, None)[0] == 404, f"deleting {path}")

    def add_image(self, contents: bytes, **properties: str) -> str:
        image = str(uuid.uuid4())
        (self.folder / "raw").write_bytes(contents)
        run("qemu-img", "convert", "-O", "qcow2", self.folder / "raw", self.folder / image)
        description = {"disk_format": "qcow2", "properties": properties}
        (self.folder / f"{image}.json").write_text(json.dumps(description))
        return image

    def connect(self, volume: str, host: str) -> dict[str, Any]:
        """Makes an attachment, and gives its connection in the form that Nova keeps."""
        body = {"volume_uuid": volume, "instance_uuid": str(uuid.UUID(int=1))}
        connector = {"host": f"{host}.example", "mountpoint": "/dev/vda"}
        made = self.ask("POST", "attachments", {"attachment": {**body, "connector": connector}})
        self.ask("POST", f"attachments/{made['id']}/action", {"os-complete": None})
        data = made["connection_info"]
        return {"driver_volume_type": data["driver_volume_type"], "data": data, "serial": volume}

    def disconnect(self, connection: dict[str, Any]) -> None:
        self.ask("DELETE", f"attachments/{connection['data']['attachment_id']}")

    def read(self, volume: str, length: int = MIB) -> bytes:
        return self.cluster.read(disk_of(volume), 0, length)

    def info(self, volume: str) -> Any:
        return self.cluster.json("disk", "info", disk_of(volume))

    def disks(self) -> set[str]:
        return {disk["name"] for disk in self.cluster.json("--tenant", TENANT, "disk", "ls")}


def disk_of(volume: str) -> str:
    return f"{TENANT}:volume-{volume}"


@pytest.fixture(scope="module")
def cloud(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cloud]:
    folder = tmp_path_factory.mktemp("cloud")
    with site(folder, managers=2) as made, contextlib.closing(Cloud(*made, folder)) as cloud:
        yield cloud


def test_snapshots_clones_reverts_and_extensions(cloud: Cloud) -> None:
    before, old, new = cloud.disks(), os.urandom(MIB), os.urandom(MIB)
    volume = cloud.create()
    cloud.cluster.write(disk_of(volume), 0, old)
    snapshot = cloud.snapshot(volume)
    cloud.cluster.write(disk_of(volume), 0, new)
    of_snapshot = cloud.create(2, snapshot_id=snapshot)
    of_volume = cloud.create(source_volid=volume)

    cloud.act(volume, "revert", snapshot_id=snapshot)
    cloud.wait_for(f"snapshots/{snapshot}")
    cloud.act(volume, "os-extend", new_size=3)
    assert_same(cloud.read(volume), old)
    sizes = [cloud.info(each)["size"] for each in (of_volume, of_snapshot, volume)]
    assert sizes == [GIB, 2 * GIB, 3 * GIB]

    cloud.delete(f"snapshots/{snapshot}")
    assert cloud.info(volume)["snapshots"] == 0
    cloud.cluster.cli("snapshot", "create", f"{disk_of(volume)}@cinder-temporary-from-a-crash")
    cloud.delete(f"volumes/{volume}")
    for clone, contents in ((of_snapshot, old), (of_volume, new)):
        assert_same(cloud.read(clone), contents)
        cloud.delete(f"volumes/{clone}")
    assert cloud.disks() == before


def test_an_image_is_imported_once_and_a_volume_becomes_one(cloud: Cloud) -> None:
    before, contents = cloud.disks(), random.Random(1).randbytes(MIB)
    image = cloud.add_image(contents)
    body = {"volume": {"size": 1, "imageRef": image}}
    volumes = [cloud.ask("POST", "volumes", body)["id"] for _ in range(3)]
    for volume in volumes:
        cloud.wait_for(f"volumes/{volume}")
        assert_same(cloud.read(volume, 2 * MIB), contents + bytes(MIB))
    (parent,) = {cloud.info(volume)["parent"] for volume in volumes}
    assert image in parent and len(cloud.disks() - before) == 4

    made = cloud.act(volumes[0], "os-volume_upload_image", image_name="i", disk_format="qcow2")
    run("qemu-img", "compare", cloud.folder / made["image_id"], cloud.folder / image)
    assert cloud.info(volumes[0])["snapshots"] == 0

    signed = cloud.create(imageRef=cloud.add_image(contents, img_signature="s"))
    assert cloud.info(signed)["parent"] is None
    assert_same(cloud.read(signed), contents)


def test_a_rebuild_leaves_nothing_of_the_old_contents(cloud: Cloud) -> None:
    volume = cloud.create(imageRef=cloud.add_image(os.urandom(8 * MIB)))
    cloud.cluster.write(disk_of(volume), GIB - MIB, os.urandom(MIB))
    contents = os.urandom(MIB) + bytes(2 * MIB) + os.urandom(MIB)
    cloud.act(volume, "os-reimage", image_id=cloud.add_image(contents))
    assert_same(cloud.read(volume, 8 * MIB), contents + bytes(4 * MIB))
    assert_same(cloud.cluster.read(disk_of(volume), GIB - MIB, MIB), bytes(MIB))


def test_a_volume_with_an_operators_snapshot_stays_usable(cloud: Cloud) -> None:
    volume = cloud.create()
    cloud.cluster.cli("snapshot", "create", f"{disk_of(volume)}@mine")
    cloud.ask("DELETE", f"volumes/{volume}")
    cloud.wait_for(f"volumes/{volume}")


def test_an_image_that_names_a_file_or_is_too_large_leaves_nothing(cloud: Cloud) -> None:
    before = cloud.disks()
    for flags in (["-b", cloud.folder / "cinder.conf", "-F", "raw"], ["-o", "size=2G"]):
        image = cloud.add_image(b"")
        run("qemu-img", "create", "-f", "qcow2", *flags, cloud.folder / image)
        cloud.delete(f"volumes/{cloud.create(becomes='error', imageRef=image)}")
        last_failure = (cloud.folder / "cinder.log").read_text().rpartition("|__Flow")[2]
        assert "unacceptable" in last_failure.splitlines()[0].lower()
    assert cloud.disks() == before


def test_a_disk_is_adopted_and_calls_outlast_a_manager(cloud: Cloud) -> None:
    cloud.cluster.create(f"{TENANT}:old", "1M")
    cloud.cluster.write(f"{TENANT}:old", 0, b"o" * MIB)
    cloud.cluster.kill("manager0")
    try:
        body = {"volume": {"host": "cinder@pond#millpond", "ref": {"source-name": "old"}}}
        volume = cloud.ask("POST", "manageable_volumes", body)["id"]
        cloud.wait_for(f"volumes/{volume}")
    finally:
        cloud.cluster.start("manager0")
    assert_same(cloud.read(volume, 2 * MIB), b"o" * MIB + bytes(MIB))


def test_an_instance_boots_plugs_grows_and_migrates(cloud: Cloud, tmp_path: Path) -> None:
    (a, b), (nova_a, nova_b) = cloud.machines, cloud.computes
    root, data = cloud.create(imageRef=cloud.add_image(counting_guest(tmp_path))), cloud.create()
    on_a = {"vda": cloud.connect(root, a.host)}
    nova_a("spawn", on_a)
    for machine in (a, b):
        console = next(a.root.glob("var/lib/*/console.log")).relative_to(a.root)
        (machine.root / "var/log/serial").symlink_to(machine.root / console)
    a.wait_for_work()

    on_a["sdb"] = cloud.connect(data, a.host)
    nova_a("attach", "sdb", on_a["sdb"])
    for device, volume in (("vda", root), ("sdb", data)):  # one is busy, and one idle
        cloud.act(volume, "os-extend", "in-use", new_size=2)
        nova_a("extend", on_a[device], 2 * GIB)
        assert a.virsh("domblkinfo", "vm", device).split()[1] == str(2 * GIB)
    cloud.cluster.restart_host(a.host)
    a.wait_for_work()

    twin = {"vda": cloud.connect(root, b.host)}
    with pytest.raises(Refused, match="in use on host0"):
        nova_b("spawn", twin)
    cloud.disconnect(twin["vda"])
    a.virsh("destroy", "vm")
    cloud.cluster.cli("disk", "detach", disk_of(root))  # so its host needs leave to take it again
    nova_a("hard_reboot", on_a)
    a.wait_for_work()

    on_b = {"vda": cloud.connect(root, b.host), "sdb": cloud.connect(data, b.host)}
    nova_a("migrate", nova_b("prepare_migration", on_b))
    for connection in on_a.values():
        cloud.disconnect(connection)
    b.wait_for_work()
    nova_b("suspend_and_resume", on_b)
    nova_b("detach", "sdb", on_b["sdb"])
    cloud.disconnect(on_b.pop("sdb"))
    cloud.delete(f"volumes/{data}")
    b.wait_for_work()

    nova_b("destroy", on_b)
    cloud.disconnect(on_b["vda"])
    assert int.from_bytes(cloud.read(root)[512:516], "little") > len(a.console())
    cloud.delete(f"volumes/{root}")
