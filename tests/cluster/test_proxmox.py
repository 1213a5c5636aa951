"""The plugin for Proxmox VE, through its own methods in the order in which `qm` calls them."""

import contextlib
import json
import os
import signal
import socket
import subprocess
from pathlib import Path
from typing import Any, Iterator

import pytest

from clients import Clients, Process, Qemu
from cluster import KIB, MIB, MILLPOND, PATIENCE, Cluster, run, wait_until
from conftest import SMALL
from platforms import HERE, PLATFORMS, TENANT, Refused, Service, admit_platform
from test_map import mapped, needs_devices, unmap_all, write
from test_restore import OpenBug, require

pytestmark = needs_devices

STORE = "pond"
LINKS = Path("/run/millpond-pve")
# These take the store's settings before its name. `path` has the volume between the two.
SETTINGS_FIRST = ("clone_image", "rename_volume", "qemu_blockdev_options", "volume_")
ENTER = """
set -e
mount --bind "$0/$1" /run/millpond-pve
mount --bind "$0/etc" /etc
mount --bind "$0/bin" /usr/local/bin
shift
exec "$@"
"""


class Site:
    """Its nodes share /etc/pve, and each has its own links to devices."""

    def __init__(self, cluster: Cluster, folder: Path, tasks: contextlib.ExitStack) -> None:
        self.cluster, self.folder, self.tasks = cluster, folder, tasks
        self.clients = tasks.enter_context(Clients(cluster))
        for name in ("host0", "host1", "etc", "bin"):
            (folder / name).mkdir()
        (folder / "bin/millpond").symlink_to(MILLPOND)
        LINKS.mkdir(0o700, exist_ok=True)
        access = admit_platform(cluster)
        self.settings = {
            "millpond-urls": access.urls,
            "millpond-certificate": str(access.certificate),
            "millpond-tenant": TENANT,
        }
        self.task()("on_add_hook", "millpond-token", access.token)

    def task(self, node: str = "host0", **env: str) -> "Task":
        command = ["unshare", "--mount", "sh", "-c", ENTER, self.folder, node]
        command += ["perl", "-T", "-I", PLATFORMS / "proxmox", HERE / "proxmox/node.pl", node]
        service = Service(*command, env={"PATH": "/usr/local/bin:/usr/bin", **env})
        self.tasks.callback(service.close)
        return Task(self, service, node)


class Task:
    """One of Proxmox's workers."""

    def __init__(self, site: Site, service: Service, node: str) -> None:
        self.site, self.service, self.node = site, service, node

    def __call__(self, method: str, *arguments: object) -> Any:
        """Gives the first result."""
        store = [STORE, self.site.settings][:: -1 if method.startswith(SETTINGS_FIRST) else 1]
        return next(iter(self.service(method, *store, *arguments)), None)

    def alloc(self, vmid: int, name: str | None = None, kib: int = 4096) -> str:
        return str(self("alloc_image", vmid, "raw", name, kib))

    def path(self, volume: str, snapshot: str | None = None) -> str:
        return str(self.service("path", self.site.settings, volume, STORE, snapshot)[0])

    def outside(self, link: str) -> str:
        """The device that one of this node's links names."""
        return os.readlink(self.site.folder / self.node / Path(link).relative_to(LINKS))

    def tool(self, request: str, volume: str, snapshot: str | None = None) -> None:
        self("activate_volume", volume, snapshot)
        flags = ["-r"] if request.startswith("read") else []
        run("qemu-io", "-f", "raw", *flags, "-c", f"{request} 0 4k", self.path(volume, snapshot))

    def start(self, vmid: int, volume: str, *options: str) -> Qemu:
        self("activate_volume", volume)
        file = self("qemu_blockdev_options", volume, "10.0", {})
        top = {"driver": "throttle", "throttle-group": "g", "node-name": "top"}
        top["file"] = {"driver": "raw", "file": {**file, "node-name": "file"}}
        disk = ["-object", "throttle-group,id=g", "-blockdev", json.dumps(top)]
        return self.run(vmid, *disk, "-device", "virtio-blk-pci,drive=top,id=disk", *options)

    def start_old(self, vmid: int, volume: str) -> Qemu:
        """With a machine version before 10.0."""
        self("activate_volume", volume)
        drive = f"file={self.path(volume)},if=none,id=top,format=raw,cache=none"
        return self.run(vmid, "-drive", drive, "-device", "virtio-blk-pci,drive=top,id=disk")

    def run(self, vmid: int, *options: str) -> Qemu:
        monitor = self.site.clients.beside_sockets(f"{vmid}{self.node}")
        link = self.site.folder / self.node / f"{vmid}.qmp"
        link.unlink(missing_ok=True)
        link.symlink_to(monitor)
        machine = ["-machine", "accel=tcg", "-m", "32", "-qmp", f"unix:{monitor},server,nowait"]
        machine += ["-pidfile", str(link.with_suffix(".pid"))]
        return self.site.clients.keep(Qemu(*machine, *options, drive="-d disk/virtio-backend"))


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    folder = tmp_path_factory.mktemp("pve")
    cluster = Cluster(folder / "pond")
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.destroy)
        cluster.up(**SMALL, managers=2)
        stack.callback(unmap_all, cluster)
        yield Site(cluster, folder, stack)


def test_a_template_has_linked_clones_on_every_node(site: Site) -> None:
    a, b = site.task(), site.task("host1")
    disk, variables = a.alloc(100), a.alloc(100, kib=528)
    a.tool("write -P 1", disk)
    base = a("create_base", disk)
    assert (base, variables) == ("base-100-disk-0", "vm-100-disk-1")
    assert a("volume_size_info", variables) == 528 * KIB

    clones = [a("clone_image", base, 101), b("clone_image", base, 101)]
    assert clones == [f"{base}/vm-101-disk-0", f"{base}/vm-101-disk-1"]
    assert [each["volid"] for each in a("list_images", 101)] == [f"{STORE}:{c}" for c in clones]
    a.path(clones[1])
    assert site.cluster.owner(f"{TENANT}:vm-101-disk-1") is None
    a.tool("write -P 2", clones[0])
    for task, volume in ((b, clones[1]), (a, base), (b, base)):
        task.tool("read -P 1", volume)

    moved = b("rename_volume", clones[0], 102).removeprefix(f"{STORE}:")
    assert moved == f"{base}/vm-102-disk-0"
    b.tool("read -P 2", moved)
    for volume in (moved, clones[1], base, variables, variables):
        b("free_image", volume)
    assert [each for each in a("list_images") if int(each["vmid"]) < 200] == []


def test_a_template_that_was_restored_without_its_snapshot_is_read_and_cloned(site: Site) -> None:
    a, bases = site.task(), []
    for vmid in (600, 601):
        disk = a.alloc(vmid)
        a.tool("write -P 1", disk)
        bases.append(a("create_base", disk))
        site.cluster.cli("snapshot", "rm", f"{TENANT}:{bases[-1]}@pve.base")
    a.tool("read -P 1", bases[0])
    a.tool("read -P 1", a("clone_image", bases[1], 602))


def test_a_running_vm_is_snapshotted_grown_and_migrated(site: Site) -> None:
    a, volume = site.task(), site.task().alloc(200)
    source = a.start(200, volume)
    assert source.does("write -P 1")
    a("volume_snapshot", volume, "first")
    assert source.does("write -P 2")
    for attempt in (lambda: site.task("host1").start(200, volume), lambda: a("free_image", volume)):
        with pytest.raises(Refused, match="in use on host0"):
            attempt()
    options = site.task()("qemu_blockdev_options", volume, "10.0", {})
    assert (options["driver"], options["reconnect-delay"]) == ("nbd", 365 * 24 * 3600)

    a("volume_resize", volume, 8 * MIB, True)
    source.command("block_resize", node_name="top", size=8 * MIB)
    site.cluster.restart_host("host0")
    assert source.does("write -P 3", 7 * MIB)

    address = f"unix:{site.clients.beside_sockets('memory')}"
    b = site.task("host1", PVE_MIGRATED_FROM="host0")
    destination = b.start(200, volume, "-incoming", address)
    assert source.does("write -P 4")
    source.command("migrate", uri=address)
    wait_until(lambda: destination.command("query-status")["running"], "the switchover")
    assert destination.does("read -P 4") and destination.does("write -P 5")
    source.quit()
    a("deactivate_volume", volume)
    assert destination.does("read -P 3", 7 * MIB)
    destination.quit()

    a.tool("read -P 5", volume)
    a.tool("read -P 1", volume, "first")
    a.tool("read -P 1", a("clone_image", volume, 201, "first"))
    a("volume_snapshot_rollback", volume, "first")
    a.tool("read -P 1", volume)
    disk = f"{TENANT}:{volume}"
    site.cluster.cli("disk", "protect", disk)
    with pytest.raises(Refused, match="protected"):
        a("free_image", volume)
    assert site.cluster.json("disk", "info", disk)["snapshots"] == 1
    site.cluster.cli("disk", "unprotect", disk)
    a("free_image", volume)
    assert a("list_images", 200) == []


def test_a_vm_of_an_old_machine_version_waits_for_its_host(site: Site) -> None:
    a = site.task()
    volume, target = a.alloc(250), a.alloc(250)
    vm = a.start_old(250, volume)
    assert vm.does("write -P 1")
    a("volume_resize", volume, 8 * MIB, True)
    site.cluster.restart_host("host0")
    assert vm.does("write -P 2", 7 * MIB)

    a("volume_resize", target, 8 * MIB)
    a("activate_volume", target)
    path = a.service("qemu_drive_mirror", site.settings, target, STORE)[0]
    path = "blkdebug::" + path  # in place of Proxmox's own filter, zeroinit
    how = {"mode": "existing", "sync": "full", "format": "raw"}
    vm.command("drive-mirror", device="top", target=path, **how)
    wait_until(lambda: vm.command("query-block-jobs")[0]["ready"], "the copy")
    vm.command("block-job-complete", device="top")
    wait_until(lambda: not vm.command("query-block-jobs"), "the move")
    site.cluster.restart_host("host0")
    assert vm.does("write -P 3")
    vm.quit()
    a.tool("read -P 3", target)


def test_a_tpm_keeps_its_state_from_node_to_node(site: Site) -> None:
    def start_and_stop_tpm(device: str) -> bytes:
        control = site.clients.beside_sockets("tpm")
        flags = ["--ctrl", f"type=unixio,path={control}", "--flags", "not-need-init,startup-clear"]
        state = f"backend-uri=file://{device}"
        with subprocess.Popen(["swtpm", "socket", "--tpm2", "--tpmstate", state, *flags]) as tpm:
            try:
                with socket.socket(socket.AF_UNIX) as link:
                    wait_until(lambda: link.connect_ex(str(control)) == 0, "swtpm's socket")
                    link.sendall(b"\0\0\0\3")  # shut down
                    assert tpm.wait(PATIENCE) == 0
            finally:
                tpm.kill()
        return Path(device).read_bytes()

    a, b = site.task(), site.task("host1", PVE_MIGRATED_FROM="host0")
    volume = a.alloc(300)
    a("activate_volume", volume)
    device = a("map_volume", volume)
    assert a("map_volume", volume) == device
    assert a("qemu_blockdev_options", volume, "10.0", {})["filename"] == device  # for a backup
    state = start_and_stop_tpm(a.outside(device))
    assert any(state)

    b("activate_volume", volume)
    device = b.outside(b("map_volume", volume))
    assert Path(device).read_bytes() == state
    start_and_stop_tpm(device)
    a("deactivate_volume", volume)
    b("free_image", volume)
    assert mapped(site.cluster) == {}


def start_with_tpm(task: Task, vmid: int, volume: str, *options: str) -> tuple[Qemu, Process, str]:
    task("activate_volume", volume)
    device = task.outside(task("map_volume", volume))
    control = task.site.clients.beside_sockets(f"tpm{task.node}")
    control.unlink(missing_ok=True)
    flags = ["--tpmstate", f"backend-uri=file://{device}", "--ctrl", f"type=unixio,path={control}"]
    tpm = task.site.clients.keep(Process("swtpm", "socket", "--tpm2", *flags))
    with socket.socket(socket.AF_UNIX) as link:
        wait_until(lambda: link.connect_ex(str(control)) == 0, "swtpm's socket")
    options += ("-chardev", f"socket,id=c,path={control}", "-tpmdev", "emulator,id=t,chardev=c")
    return task.run(vmid, "-device", "tpm-tis,tpmdev=t", *options), tpm, device


def load_destination(
    site: Site, source: Qemu, vmid: int, volume: str
) -> tuple[Task, Qemu, Process, str]:
    b = site.task("host1", PVE_MIGRATED_FROM="host0")
    address = f"unix:{site.clients.beside_sockets('memory')}"
    vm, tpm, device = start_with_tpm(b, vmid, volume, "-S", "-incoming", address)
    source.command("migrate", uri=address)
    wait_until(lambda: vm.command("query-status")["status"] == "paused", "the loading")
    wait_until(lambda: source.migration() == "completed", "the migration's end")
    assert site.cluster.owner(f"{TENANT}:{volume}") == "host0"
    return b, vm, tpm, device


def test_a_destinations_tpm_takes_its_disk_once_its_vm_runs_and_before_it_answers_the_guest(
    site: Site,
) -> None:
    for vmid, is_watched in ((350, True), (351, False)):
        a = site.task()
        volume = a.alloc(vmid)
        disk = f"{TENANT}:{volume}"
        source, own_tpm, own_device = start_with_tpm(a, vmid, volume)

        b, vm, tpm, _ = load_destination(site, source, vmid, volume)
        vm.quit()
        tpm.kill()
        b("deactivate_volume", volume)
        source.command("cont")
        write(own_device, Path(own_device).read_bytes()[:4096])

        b, vm, tpm, device = load_destination(site, source, vmid, volume)
        loaded = Path(device).read_bytes()
        with socket.socket(socket.AF_UNIX) as monitor:  # it serves one client at a time
            if not is_watched:
                monitor.connect(str(site.folder / f"host1/{vmid}.qmp"))
                monitor.recv(1)
            vm.command("cont")
            if is_watched:
                wait_until(lambda: site.cluster.owner(disk) == "host1", "the TPM's move")
            write(device, loaded[:4096])
            assert site.cluster.owner(disk) == "host1"
        for process in (vm, tpm, source, own_tpm):
            process.kill()
        stored = Path(device).read_bytes()
        for task in (a, b):
            task("deactivate_volume", volume)
        assert any(stored) and site.cluster.read(disk) == stored


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 155")
def test_a_destination_whose_watcher_is_killed_leaves_the_source_its_tpm(site: Site) -> None:
    a = site.task()
    volume = a.alloc(360)
    source, own_tpm, _ = start_with_tpm(a, 360, volume)
    b, vm, tpm, device = load_destination(site, source, 360, volume)
    starter = b.service.process.pid
    (watcher,) = Path(f"/proc/{starter}/task/{starter}/children").read_text().split()
    os.kill(int(watcher), signal.SIGKILL)
    # The mapping goes by its state. A process that is ending loses its `exe` earlier.
    wait_until(lambda: "zombie" in Path(f"/proc/{watcher}/status").read_text(), "the watcher's end")
    run("dd", f"if={device}", "iflag=direct", "bs=4k", "count=1", "of=/dev/null")
    owner = site.cluster.owner(f"{TENANT}:{volume}")
    for process in (vm, tpm, source, own_tpm):
        process.kill()
    for task in (a, b):
        task("deactivate_volume", volume)
    require(owner == "host0", "a VM that has never run has taken the disk")


def test_a_device_goes_with_a_destination_that_nobody_clears_up(site: Site) -> None:
    a, b = site.task(), site.task("host1", PVE_MIGRATED_FROM="host0")
    volume = a.alloc(380, "vm-380-cloudinit")
    for task in (a, b):
        task("activate_volume", volume)
    vm = b.run(380, "-S")
    b.service.close()
    link = site.folder / "host1" / STORE / volume
    assert link.is_symlink()
    vm.kill()
    wait_until(lambda: not link.is_symlink(), "the end of the destination's device")
    a("deactivate_volume", volume)
    a("activate_volume", volume)
    a("deactivate_volume", volume)


def test_a_cloud_init_drive_is_rewritten_under_its_vm(site: Site) -> None:
    a, volume = site.task(), "vm-400-cloudinit"
    path = a.path(volume)
    a.alloc(400, volume)
    a("activate_volume", volume)
    assert a("qemu_blockdev_options", volume, "10.0", {})["filename"] == path
    with open(a.outside(path), "rb") as drive:
        site.task()("activate_volume", volume)
        write(a.outside(path), b"new")
        assert drive.read(3) == b"new"
    a("deactivate_volume", volume)
    assert site.cluster.read(f"{TENANT}:{volume}")[:3] == b"new"


def test_mistakes_are_named_and_calls_outlast_a_manager(site: Site) -> None:
    a = site.task()
    untrusted = {**site.settings, "millpond-certificate": "/nowhere"}
    for cause, mistake in {
        "should start with": lambda: a.alloc(500, "vm-501-disk-0"),
        "not the name of a Millpond volume": lambda: a("free_image", "vm-500-a/../b"),
        "not the name of a snapshot": lambda: a("volume_snapshot_delete", "vm-500-a", ".."),
        "are raw": lambda: a("alloc_image", 500, "qcow2", None, 1),
        "token": lambda: a("on_add_hook", "millpond-token", "wrong"),
        "/nowhere": lambda: a.service("status", STORE, untrusted),
    }.items():
        with pytest.raises(Refused, match=cause):
            mistake()

    site.cluster.kill("manager0")
    assert a.alloc(500) == "vm-500-disk-0"
    total, free, used, active = a.service("status", STORE, site.settings)
    assert active and free > 0 and free + used == total
    site.cluster.start("manager0")
