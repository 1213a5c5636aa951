"""Cinder's driver: `volume_driver = millpond_openstack.driver.MillpondDriver`.

A volume is the disk of its name, and likewise a snapshot. Nothing is kept here, so any number of
volume services can share a pool. A VM gets its attachments from Millpond's libvirt hook.
"""

import contextlib
import hashlib
import os
from collections.abc import Iterator
from typing import Any

from cinder import coordination, exception, interface
from cinder.image import image_utils
from cinder.volume import configuration, driver, volume_utils
from oslo_config import cfg
from oslo_concurrency import processutils

from millpond_openstack.client import ApiError, Client, ignoring

GIB = 1 << 30
IMAGE_SNAPSHOT = "image"
TEMPORARY = "cinder-temporary-"

OPTIONS = [
    cfg.ListOpt("millpond_urls", help="What `millpond api urls` prints."),
    cfg.StrOpt("millpond_certificate", help="A file from `millpond api certificate`."),
    cfg.StrOpt("millpond_token", secret=True, help="From `millpond token create`."),
    cfg.StrOpt("millpond_tenant", default="default", help="The tenant that owns the volumes."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


@interface.volumedriver
class MillpondDriver(driver.VolumeDriver):
    VERSION = "1.0.0"
    SUPPORTS_ACTIVE_ACTIVE = True

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.configuration.append_config_values(OPTIONS)

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    def do_setup(self, context: Any) -> None:
        values = [self.configuration.safe_get(option.name) for option in OPTIONS]
        for option, value in zip(OPTIONS, values):
            if not value:
                raise exception.InvalidConfigurationValue(option=option.name, value=value)
        self._api = Client(*values)

    def check_for_setup_error(self) -> None:
        self._api.get("disks")
        self._local_host()

    def _update_volume_stats(self) -> None:
        cluster = self._api.cluster()
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "millpond",
            "vendor_name": "Millpond",
            "driver_version": self.VERSION,
            "storage_protocol": "millpond",
            "total_capacity_gb": cluster["capacity_bytes"] / GIB,
            "free_capacity_gb": cluster["free_bytes"] / GIB,
            "reserved_percentage": self.configuration.reserved_percentage,
            "max_over_subscription_ratio": self.configuration.max_over_subscription_ratio,
            "thin_provisioning_support": True,
            "multiattach": False,
            "shared_targets": False,
        }

    # Volumes

    def create_volume(self, volume: Any) -> None:
        if volume.encryption_key_id:
            raise exception.InvalidVolumeType(
                reason="Millpond encrypts every volume itself: use a type without encryption"
            )
        self._api.post("disks", name=volume.name, size=volume.size * GIB)

    def create_volume_from_snapshot(self, volume: Any, snapshot: Any) -> None:
        self._clone(snapshot.volume_name, snapshot.name, volume)

    def create_cloned_volume(self, volume: Any, src_vref: Any) -> None:
        with self._temporary_snapshot(src_vref.name, volume.id) as snapshot:
            self._clone(src_vref.name, snapshot, volume)

    def extend_volume(self, volume: Any, new_size: int) -> None:
        self._api.post("disks", volume.name, "resize", size=new_size * GIB)
        # QEMU learns a size only as it connects.
        self._api.post("disks", volume.name, "disconnect")

    def delete_volume(self, volume: Any) -> None:
        try:
            self._remove(volume.name, with_snapshots=TEMPORARY)
        except ApiError as error:
            if error.code != "busy":
                raise
            raise exception.VolumeIsBusy(volume_name=f"{volume.name} ({error})") from error

    def manage_existing_get_size(self, volume: Any, existing_ref: dict[str, str]) -> int:
        with ignoring("not_found"), contextlib.suppress(KeyError):
            return -(-int(self._api.get("disks", existing_ref["source-name"])["size"]) // GIB)
        raise exception.ManageExistingInvalidReference(
            existing_ref=existing_ref, reason="source-name must name a disk"
        )

    def manage_existing(self, volume: Any, existing_ref: dict[str, str]) -> None:
        name = existing_ref["source-name"]
        other = volume_utils.extract_id_from_volume_name(name)
        if volume_utils.check_already_managed_volume(other):
            raise exception.ManageExistingAlreadyManaged(volume_ref=name)
        size = self.manage_existing_get_size(volume, existing_ref)
        self._api.post("disks", name, "resize", size=size * GIB)
        self._api.post("disks", name, "rename", name=volume.name)

    def _clone(self, disk: str, snapshot: str, volume: Any) -> None:
        self._api.post("clones", snapshot=f"{disk}@{snapshot}", name=volume.name)
        self._api.post("disks", volume.name, "resize", size=volume.size * GIB)

    def _remove(self, disk: str, with_snapshots: str) -> None:
        """Also removes the snapshots whose names start so, as a crash can leave."""
        with ignoring("not_found"):
            for snapshot in self._api.get("disks", disk, "snapshots")["items"]:
                if snapshot["name"].startswith(with_snapshots):
                    self._remove_snapshot(disk, snapshot["name"])
            self._api.delete("disks", disk)

    # Snapshots

    def create_snapshot(self, snapshot: Any) -> None:
        self._api.post("disks", snapshot.volume_name, "snapshots", name=snapshot.name)

    def delete_snapshot(self, snapshot: Any) -> None:
        self._remove_snapshot(snapshot.volume_name, snapshot.name)

    def revert_to_snapshot(self, context: Any, volume: Any, snapshot: Any) -> None:
        self._api.post("disks", volume.name, "rollback", snapshot=snapshot.name)
        self._api.post("disks", volume.name, "resize", size=volume.size * GIB)

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        """A rollback happens whole or not at all."""
        return False

    def _remove_snapshot(self, disk: str, snapshot: str) -> None:
        with ignoring("not_found"):
            self._api.delete("disks", disk, "snapshots", snapshot)

    @contextlib.contextmanager
    def _temporary_snapshot(self, disk: str, made_for: str) -> Iterator[str]:
        name = TEMPORARY + made_for
        try:
            self._api.post("disks", disk, "snapshots", name=name)
            yield name
        finally:
            self._remove_snapshot(disk, name)

    # Images

    def clone_image(
        self, context: Any, volume: Any, image_location: Any, image_meta: Any, image_service: Any
    ) -> tuple[None, bool]:
        """All volumes of an image are clones of one snapshot, and so share its cached blocks."""
        # Cinder checks a signature only as it fetches the image for a volume itself.
        if "img_signature" in image_meta.get("properties", {}):
            return None, False
        disk = self._image_disk(context, volume, image_meta, image_service)
        self._clone(disk, IMAGE_SNAPSHOT, volume)
        return None, True

    def copy_image_to_volume(
        self, context: Any, volume: Any, image_service: Any, image_id: str, **kwargs: Any
    ) -> None:
        with self._fetched(context, volume, image_service, image_id) as file:
            # A rebuild gives a volume that has been used, and nothing of that may stay.
            size = self._api.get("disks", volume.name)["size"]
            os.truncate(file, max(os.path.getsize(file), size))
            self._fill(volume.name, file)

    def copy_volume_to_image(
        self, context: Any, volume: Any, image_service: Any, image_meta: Any
    ) -> None:
        with image_utils.temporary_file() as file:
            with self._temporary_snapshot(volume.name, image_meta["id"]) as snapshot:
                uri = self._open("disks", volume.name, "snapshots", snapshot)
                processutils.execute("qemu-img", "convert", "-f", "raw", "-O", "raw", uri, file)
            volume_utils.upload_volume(
                context, image_service, image_meta, file, volume, run_as_root=False
            )

    @coordination.synchronized("millpond-image-{image[id]}")
    def _image_disk(self, context: Any, volume: Any, image: Any, image_service: Any) -> str:
        """Imports the image, unless that has been done. Only a whole one gets its name."""
        # Glance can give a purged image's id to other contents.
        name = f"image-{image['id']}-{_digest(image.get('os_hash_value') or image.get('checksum'))}"
        with ignoring("not_found"):
            size = self._api.get("disks", name, "snapshots", IMAGE_SNAPSHOT)["size"]
            image_utils.check_virtual_size(size, volume.size, image["id"])
            return name
        partial = f"{name}.part-{_digest(self.host)}"
        self._remove(partial, with_snapshots=IMAGE_SNAPSHOT)
        try:
            with self._fetched(context, volume, image_service, image["id"]) as file:
                self._api.post("disks", name=partial, size=os.path.getsize(file))
                self._fill(partial, file, "--target-is-zero")
            self._api.post("disks", partial, "snapshots", name=IMAGE_SNAPSHOT)
            # An operator may have removed an earlier one's snapshot, and left the disk.
            with ignoring("not_found"), ignoring("busy"):
                self._api.delete("disks", name)
            with ignoring("exists"):
                self._api.post("disks", partial, "rename", name=name)
        finally:
            self._remove(partial, with_snapshots=IMAGE_SNAPSHOT)
        return name

    @contextlib.contextmanager
    def _fetched(self, context: Any, volume: Any, service: Any, image_id: str) -> Iterator[str]:
        """A raw file. Cinder refuses an image that is unsafe, or too large for the volume."""
        block = self.configuration.volume_dd_blocksize
        with image_utils.temporary_file() as file:
            image_utils.fetch_to_raw(
                context, service, image_id, file, block, size=volume.size, run_as_root=False
            )
            yield file

    def _fill(self, disk: str, file: str, *more_flags: str) -> None:
        flags = ["-f", "raw", "-O", "raw", "-n", "-W", *more_flags]
        processutils.execute("qemu-img", "convert", *flags, file, self._open("disks", disk))
        self._api.post("disks", disk, "detach", force=True)

    def _open(self, *path: str) -> str:
        return str(self._api.post(*path, "attach", host=self._local_host(), kind="tool")["uri"])

    # Connections

    def initialize_connection(self, volume: Any, connector: Any, **kwargs: Any) -> dict[str, Any]:
        host = self._host_named(connector["host"])
        try:
            export = self._give(volume, host)
        except ApiError as error:
            if error.code != "busy":
                raise
            # If this is no live migration after all, the hook refuses to start the second VM.
            export = self._api.post("disks", volume.name, "migrate", host=host)
        name = export["export"].partition("~")[0]
        data = {"name": name, "socket": export["socket"], "volume_id": volume.id, "discard": True}
        return {"driver_volume_type": "millpond", "data": data}

    def terminate_connection(self, volume: Any, connector: Any, **kwargs: Any) -> None:
        """No connector stands for all. A VM that is being moved or resized has two attachments,
        and runs on with the one that is left."""
        with ignoring("not_found"):
            if not connector or self._is_last_attachment(volume, connector["host"]):
                self._api.post("disks", volume.name, "detach", force=True)
                return
            # If a move has failed, the disk must be given back.
            for attachment in volume.volume_attachment:
                if attachment.attached_host not in (None, "", connector["host"]):
                    with ignoring("busy"):
                        self._give(volume, self._host_named(attachment.attached_host))

    def _give(self, volume: Any, host: str) -> Any:
        return self._api.post("disks", volume.name, "attach", host=host, kind="libvirt")

    def _is_last_attachment(self, volume: Any, machine: str) -> bool:
        return len(volume.volume_attachment) <= 1 and all(
            each["state"] == "idle" or _short(each["host"]) == _short(machine)
            for each in self._api.get("disks", volume.name)["attachments"]
        )

    def create_export(self, context: Any, volume: Any, connector: Any) -> None:
        """Every host can serve every disk."""

    def ensure_export(self, context: Any, volume: Any) -> None:
        """Likewise."""

    def remove_export(self, context: Any, volume: Any) -> None:
        """Likewise."""

    def _local_host(self) -> str:
        return self._host_named(os.uname().nodename)

    def _host_named(self, machine: str) -> str:
        names = [str(host["name"]) for host in self._api.cluster()["hosts"]]
        if machine in names:
            return machine
        alike = [name for name in names if _short(name) == _short(machine)]
        if len(alike) != 1:
            raise exception.VolumeBackendAPIException(
                data=f"Millpond has no host named {machine}: run one on that machine"
            )
        return alike[0]


def _short(machine: str) -> str:
    return machine.partition(".")[0]


def _digest(value: object) -> str:
    return hashlib.sha256(str(value).encode()).hexdigest()[:16]
