"""Nova's libvirt driver, with Millpond's volumes added: `compute_driver = millpond.LibvirtDriver`.

The XML names a disk plainly. Millpond's libvirt hook attaches it as a VM starts or migrates in.
"""

import json
import time
from typing import Any

import libvirt_qemu
import nova.privsep
from eventlet import tpool
from lxml import etree
from nova import exception
from nova.virt.libvirt import config, driver
from nova.virt.libvirt.volume import volume
from oslo_concurrency import processutils

LIBVIRT_THAT_RECONNECTS = (9, 2, 0)
RECONNECT_SECONDS = 365 * 24 * 3600  # after that, the guest would get I/O errors
GROW_SECONDS = 60

LibvirtDriver = driver.LibvirtDriver
driver.VOLUME_DRIVERS["millpond"] = f"{__name__}.VolumeDriver"


@nova.privsep.sys_admin_pctxt.entrypoint
def plug(vm: str, disk: str, socket: str) -> None:
    processutils.execute("millpond", "libvirt", "plug", "--new-drive", "--", vm, disk, socket)


def add_unix_sockets(disk_class: Any) -> None:
    """Nova's own can name no unix socket, nor keep a restart of the host from the guest. A subclass
    would not do: to unplug a disk, Nova parses libvirt's XML into this class, and formats it."""
    parse_dom, format_dom = disk_class.parse_dom, disk_class.format_dom

    def parse_with_socket(self: Any, disk: Any) -> None:
        parse_dom(self, disk)
        for host in disk.findall("source[@protocol='nbd']/host[@transport='unix']"):
            self.nbd_socket, self.source_hosts, self.source_ports = host.get("socket"), [], []

    def format_with_socket(self: Any) -> Any:
        disk = format_dom(self)
        if self.nbd_socket:
            source = disk.find("source")
            etree.SubElement(source, "host", transport="unix", socket=self.nbd_socket)
            if self.nbd_reconnects:
                etree.SubElement(source, "reconnect", delay=str(RECONNECT_SECONDS))
            else:
                disk.find("driver").attrib.update({"error_policy": "stop", "rerror_policy": "stop"})
        return disk

    disk_class.nbd_socket, disk_class.nbd_reconnects = None, False
    disk_class.parse_dom, disk_class.format_dom = parse_with_socket, format_with_socket


add_unix_sockets(config.LibvirtConfigGuestDisk)


class VolumeDriver(volume.LibvirtBaseVolumeDriver):
    def __init__(self, host: Any) -> None:
        super().__init__(host, is_block_dev=False)

    def get_config(self, connection_info: Any, disk_info: Any) -> Any:
        disk = super().get_config(connection_info, disk_info)
        disk.source_type = "network"
        disk.source_protocol = "nbd"
        disk.source_name = connection_info["data"]["name"]
        disk.nbd_socket = connection_info["data"]["socket"]
        disk.nbd_reconnects = self.host.has_min_version(LIBVIRT_THAT_RECONNECTS)
        # Every write is durable when it is answered, so the guest need send no flushes.
        disk.driver_cache = "directsync"
        return disk

    def connect_volume(self, connection_info: Any, instance: Any) -> None:
        if self._running(instance):
            plug(instance.name, connection_info["data"]["name"], connection_info["data"]["socket"])

    def extend_volume(self, connection_info: Any, instance: Any, requested_size: int) -> int:
        """Cinder has closed QEMU's connection. QEMU makes the next, and so learns the size, only
        for a request."""
        guest = self._running(instance)
        if not guest:
            return requested_size
        for node in self._ask_qemu(guest, "query-named-block-nodes", {"flat": True}):
            if node["drv"] == "nbd" and f"/{connection_info['data']['name']}?" in node["file"]:
                self._grow(guest, node["node-name"], requested_size)
        return requested_size

    def _grow(self, guest: Any, node: str, size: int) -> None:
        deadline = time.monotonic() + GROW_SECONDS
        read = {"command-line": f'qemu-io {node} "read -q 0 512"'}
        while True:
            self._ask_qemu(guest, "human-monitor-command", read)
            try:
                self._ask_qemu(guest, "block_resize", {"node-name": node, "size": size})
                return
            except exception.InternalError:
                if time.monotonic() > deadline:
                    raise
            time.sleep(0.1)

    def _ask_qemu(self, guest: Any, command: str, arguments: dict[str, Any]) -> Any:
        request = json.dumps({"execute": command, "arguments": arguments})
        # On a thread, as Nova makes all calls to libvirt.
        text = tpool.execute(libvirt_qemu.qemuMonitorCommand, guest._domain, request, 0)
        answer = json.loads(text)
        if "error" in answer:
            raise exception.InternalError(f"{command}: {answer['error']['desc']}")
        return answer["return"]

    def _running(self, instance: Any) -> Any:
        try:
            guest = self.host.get_guest(instance)
        except exception.InstanceNotFound:
            return None
        return guest if guest.is_active() else None
