"""nova_compute.py FOLDER: Nova's real libvirt driver, called as its compute manager would call it.

FOLDER has nova.conf. The one instance is named `vm`. There is no database, and no other service.
"""

import serving

import json
import os
import sys
from pathlib import Path
from unittest import mock

import nova.conf
import nova.privsep
import nova.virt
from nova import context, objects
from oslo_log import log
from oslo_privsep import priv_context

objects.register_all()

from nova.network.model import NetworkInfo  # noqa: E402
from nova.virt import driver, fake  # noqa: E402

CONF = nova.conf.CONF
UUID = "5bd1e2a0-0000-4000-8000-000000000002"
BUSES = {"vda": "virtio", "sdb": "scsi"}


def fill_with_none(record):
    for name, field in record.fields.items():
        if field.nullable and name not in record:
            setattr(record, name, None)
    return record


def make_instance():
    sizes = dict(memory_mb=32, vcpus=1, root_gb=0, ephemeral_gb=0)
    flavor = objects.Flavor(id=1, flavorid="1", name="small", swap=0, extra_specs={}, **sizes)
    instance = objects.Instance(
        id=1, uuid=UUID, display_name="vm", flavor=flavor, user_id="user", project_id="0a",
        vm_state="active", root_device_name="/dev/vda", image_ref="",
        system_metadata={"image_hw_scsi_model": "virtio-scsi"},
        metadata={}, pci_devices=objects.PciDeviceList(objects=[]), deleted=False, cleaned=False,
        info_cache=objects.InstanceInfoCache(network_info=NetworkInfo()), **sizes,
    )
    return fill_with_none(instance)


class Compute:
    """`volumes` are Cinder's connections, by device: {"vda": ...}."""

    def __init__(self, folder):
        log.register_options(CONF)
        CONF(["--config-file", str(folder / "nova.conf")], project="nova")
        nova.conf.neutron.register_dynamic_opts(CONF)
        serving.log_to_stderr(CONF, "nova")
        # The package puts the module among Nova's own.
        nova.virt.__path__.append(os.environ["PYTHONPATH"] + "/nova_virt")
        nova.privsep.sys_admin_pctxt.start(priv_context.Method.FORK)
        for stored in (objects.Instance, objects.BlockDeviceMapping, objects.Migration):
            stored.save = mock.Mock()
        for name in ("BlockDeviceMappingList", "VirtualInterfaceList", "ShareMappingList"):
            if hasattr(objects, name):
                getattr(objects, name).get_by_instance_uuid = mock.Mock(return_value=[])
        self.context, self.instance = context.get_admin_context(), make_instance()
        self.subject = (self.context, self.instance)
        self.driver = driver.load_compute_driver(fake.FakeVirtAPI())
        self.driver._host.initialize()
        self.driver._parse_migration_flags()

    def _devices(self, volumes):
        mappings = [
            objects.BlockDeviceMapping(
                source_type="volume", destination_type="volume", volume_id=connection["serial"],
                device_name=f"/dev/{device}", boot_index=0 if device == "vda" else None,
                connection_info=json.dumps(connection), disk_bus=BUSES[device], no_device=False,
            )
            for device, connection in volumes.items()
        ]
        return driver.get_block_device_info(self.instance, list(map(fill_with_none, mappings)))

    def spawn(self, volumes):
        image, devices = self.instance.image_meta, self._devices(volumes)
        self.driver.spawn(*self.subject, image, [], None, {}, NetworkInfo(), devices)

    def hard_reboot(self, volumes):
        self.driver.reboot(*self.subject, NetworkInfo(), "HARD", self._devices(volumes))

    def suspend_and_resume(self, volumes):
        self.driver.suspend(*self.subject)
        self.driver.resume(*self.subject, NetworkInfo(), self._devices(volumes))

    def destroy(self, volumes):
        self.driver.destroy(*self.subject, NetworkInfo(), self._devices(volumes))

    def attach(self, device, connection):
        bus = BUSES[device]
        self.driver.attach_volume(self.context, connection, self.instance, device, bus, "disk")

    def detach(self, device, connection):
        self.driver.detach_volume(self.context, connection, self.instance, device)

    def extend(self, connection, size):
        self.driver.extend_volume(self.context, connection, self.instance, size)

    def prepare_migration(self, volumes):
        plan = objects.LibvirtLiveMigrateData(
            block_migration=False, is_shared_block_storage=True, is_shared_instance_path=False,
            is_volume_backed=True, instance_relative_path=UUID, serial_listen_addr=None,
        )
        devices = self._devices(volumes)
        plan = self.driver.pre_live_migration(*self.subject, devices, NetworkInfo(), None, plan)
        return plan.obj_to_primitive()

    def migrate(self, plan):
        plan = objects.LibvirtLiveMigrateData.obj_from_primitive(plan)
        plan.migration = objects.Migration(status="running")
        finish, recover = mock.Mock(), mock.Mock()
        self.driver.live_migration(*self.subject, serving.LOOPBACK, finish, recover, False, plan)
        assert finish.called and not recover.called, "the migration has failed"


serving.serve(Compute(Path(sys.argv[1])))
