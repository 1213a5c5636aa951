"""The rarer ways in which libvirt could run a VM's memory on disks that it does not fit."""

import contextlib
import os
import re
import select
import signal
import socket
import subprocess
from pathlib import Path
from typing import Iterator

import pytest

import test_libvirt
from cluster import PATIENCE, Cluster, run, wait_until
from libvirt_machine import SOCKET, Machine, device_xml, domain_xml, export_of
from test_libvirt import DRIVER, SOURCE, Machines, boot, change_disk, expect_image_refused

PROXY = "/run/proxy"
# A site of this file's own, so that it runs beside that one.
shared_site, shared_cluster = test_libvirt.shared_site, test_libvirt.shared_cluster
machines, vm = test_libvirt.machines, test_libvirt.vm


def migrate_and_lose_the_last_reply(source: Machine, destination: Machine) -> None:
    """libvirt then resumes the source, though the destination runs too."""
    finish = 306  # its number for the call DomainMigrateFinish3Params
    real = destination.uri.partition("=")[2]
    relay = Path(real).with_name("relay")
    relay.unlink(missing_ok=True)
    words = [word.replace(real, str(relay)) for word in source.migration(destination)]
    with socket.socket(socket.AF_UNIX) as listener, socket.socket(socket.AF_UNIX) as server:
        listener.bind(str(relay))
        listener.listen()
        server.connect(real)
        with subprocess.Popen(["virsh", *words], env=source.env) as virsh:
            with listener.accept()[0] as client:
                while True:
                    sender = select.select([client, server], [], [], PATIENCE)[0][0]
                    message = sender.recv(4, socket.MSG_WAITALL)
                    message += sender.recv(int.from_bytes(message, "big") - 4, socket.MSG_WAITALL)
                    if sender is server and int.from_bytes(message[12:16], "big") == finish:
                        break
                    (client if sender is server else server).sendall(message)
    assert virsh.returncode == 1


@pytest.mark.parametrize("witness", ["service", "hook", "host"])
def test_the_destination_of_a_failed_migration_takes_no_disk_later(
    shared_cluster: Cluster, machines: Machines, vm: str, witness: str
) -> None:
    """Each of three on the source's machine can tell that the VM has run there again."""
    a, b = machines
    with b.frozen_service(), contextlib.ExitStack() as stack:
        if witness != "service":
            stack.enter_context(a.frozen_service())
        migrate_and_lose_the_last_reply(a, b)
        a.wait_for_work()
        if witness == "hook":
            a.virsh("destroy", "vm")
        elif witness == "host":
            b.service.send_signal(signal.SIGCONT)
        wait_until(lambda: not shared_cluster.json("disk", "info", vm)["migrating_to"], "its end")
    clients = shared_cluster.json("disk", "info", vm)["clients"]
    assert [client["host"] for client in clients] == ([] if witness == "hook" else ["host0"])
    # Its guest may have finished the round in which it was stopped, as the source's did too.
    b.virsh("destroy", "vm")
    serial = b.root / "var/log/serial"
    assert len(serial.read_text()) <= 1
    serial.unlink()


def test_a_save_from_which_the_vm_ran_on_is_not_restored(
    machines: Machines, vm: str, tmp_path: Path
) -> None:
    """As if libvirtd had died with the file complete: a save that fails has the VM run on."""
    a = machines[0]
    first_xml = a.virsh("dumpxml", "vm", "--migratable")
    a.virsh("save", "vm", tmp_path / "absent/save", status=1)
    a.wait_for_stamp(serial=1)
    a.virsh("save", "vm", tmp_path / "save")
    (tmp_path / "first").write_bytes((tmp_path / "save").read_bytes())
    (tmp_path / "first.xml").write_text(first_xml)
    a.virsh("save-image-define", tmp_path / "first", tmp_path / "first.xml")
    expect_image_refused(a, tmp_path / "first")
    a.virsh("restore", tmp_path / "save")
    a.wait_for_work()


def test_a_save_outlasts_a_pause_of_the_service_and_the_absence_of_its_host(
    shared_cluster: Cluster, machines: Machines, vm: str
) -> None:
    a = machines[0]
    with a.frozen_service():
        a.virsh("managedsave", "vm")
        shared_cluster.kill("host0")
        a.service.send_signal(signal.SIGCONT)
        wait_until(lambda: list(a.root.glob("var/lib/millpond-libvirt/*.saved")), "the voucher")
    shared_cluster.start("host0")
    a.virsh("start", "vm")
    assert a.virsh("domstate", "--reason", "vm") == "running (restored)"
    a.wait_for_work()


def test_an_old_save_does_not_pass_with_a_later_runs_xml(
    machines: Machines, vm: str, tmp_path: Path
) -> None:
    a, xml = machines[0], tmp_path / "later.xml"
    a.virsh("save", "vm", tmp_path / "old")
    a.virsh("restore", tmp_path / "old")
    a.wait_for_work()
    xml.write_text(a.virsh("dumpxml", "vm", "--migratable"))
    a.virsh("save", "vm", tmp_path / "later")
    assert "another stamp" in a.virsh("restore", tmp_path / "old", "--xml", xml, status=1)
    a.virsh("restore", tmp_path / "later", "--xml", xml)
    a.wait_for_work()


@contextlib.contextmanager
def slow_saves(machine: Machine) -> Iterator[None]:
    """Each lasts until the service has seen it, as that of a VM of any usual size does."""
    settings, gzip = machine.root / "etc/libvirt/qemu.conf", machine.root / "gzip"
    gzip.write_text("#!/bin/sh\nfor _ in $(seq 300); do\n"
                    "[ -e /run/millpond-libvirt/vm.files ] || sleep 0.1\n"
                    'done\nexec /usr/bin/gzip "$@"\n')
    gzip.chmod(0o755)

    def configure(text: str) -> None:
        machine.stop_libvirt()
        settings.write_text(text)
        machine.start_libvirt()

    usual = settings.read_text()
    configure(usual + 'save_image_format = "gzip"\n')
    try:
        yield
    finally:
        gzip.unlink()
        configure(usual)


@pytest.mark.parametrize("owner", [0, 1], ids=["roots", "unreadable"])
def test_an_old_save_does_not_pass_with_a_later_saves_stamp_written_into_it(
    machines: Machines, vm: str, tmp_path: Path, owner: int
) -> None:
    a, xml = machines[0], tmp_path / "later.xml"
    later = f"/var/lib/{vm}"  # in the machine's own folder, which any user may enter
    a.virsh("save", "vm", tmp_path / "old")
    a.virsh("restore", tmp_path / "old")
    a.wait_for_work()
    squashed = f"chown {owner} {later}; exec setpriv --bounding-set=-dac_override,-dac_read_search"
    hook = a.hook.read_text().replace("exec millpond", f"{squashed} millpond")
    with slow_saves(a), a.replaced_hook(hook):
        a.virsh("save", "vm", later)
    xml.write_text(a.virsh("save-image-dumpxml", later).replace("<os>", "<title>t</title><os>"))
    for save in (tmp_path / "old", later):
        a.virsh("save-image-define", save, xml)
    assert "the stamp of another" in a.virsh("restore", tmp_path / "old", status=1)
    a.virsh("restore", later)
    a.wait_for_work()


def test_a_vm_does_not_go_back_to_a_disk_that_it_has_left(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    (a, b), xml = machines, tmp_path / "before.xml"
    xml.write_text(a.virsh("dumpxml", "vm", "--migratable"))
    a.virsh("blockcopy", "vm", "vdb", tmp_path / "copy", "--transient-job", "--pivot")
    assert "taken from this VM" in a.migrate(b, "--unsafe", f"--xml={xml}", status=1)
    a.wait_for_stamp(serial=1)
    xml.write_text(xml.read_text().replace('serial="0"', 'serial="1"'))
    a.virsh("save", "vm", tmp_path / "save")
    refusal = a.virsh("restore", tmp_path / "save", "--xml", xml, status=1)
    assert f"may have written disk {vm}-idle" in refusal


@pytest.mark.parametrize("is_written", [False, True])
def test_a_drive_that_was_cut_off_gets_its_disk_back_only_unchanged(
    shared_cluster: Cluster, machines: Machines, vm: str, is_written: bool
) -> None:
    a = machines[0]
    shared_cluster.cli("disk", "detach", vm, "--force")
    words = ["disk", "attach", vm, "--host", "host0", "--libvirt", "--vm", "vm"]
    if is_written:
        shared_cluster.write(export_of(shared_cluster, vm), 4096, b"x" * 4096)
        assert "Unplug its old drive" in a.millpond(*words, status=3)
    else:
        a.millpond(*words)
        a.wait_for_work()


@pytest.mark.parametrize("name", ["{}-idle", "{}-idle@s"])
def test_a_revert_to_libvirts_own_snapshot_is_checked(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path, name: str
) -> None:
    a, system, name = machines[0], tmp_path / "system", name.format(vm)
    os.truncate(tmp_path / "guest", 4 << 20)
    run("qemu-img", "convert", "-f", "raw", "-O", "qcow2", tmp_path / "guest", system)
    shared_cluster.cli("snapshot", "create", f"{vm}-idle@s")
    disks = f"<disk type='file'><driver type='qcow2'/><source file='{system}'/>"
    disks += f"<target dev='vda' bus='virtio'/></disk><disk type='network'>{DRIVER}"
    disks += SOURCE.format(name)
    boot(machines, domain_xml(f"{disks}<target dev='vdb'/><readonly/></disk>"), tmp_path)
    a.virsh("snapshot-create-as", "vm", vm)
    if "@" in name:
        a.virsh("snapshot-revert", "vm", vm)
    a.virsh("destroy", "vm")
    (a.root / "var/log/serial").unlink()
    change_disk(shared_cluster, f"{vm}-idle", "write")
    shared_cluster.cli("snapshot", "rm", f"{vm}-idle@s")
    shared_cluster.cli("snapshot", "create", f"{vm}-idle@s")
    try:
        assert "allow-resume vm" in a.virsh("snapshot-revert", "vm", vm, status=1)
    finally:
        a.virsh("snapshot-delete", "vm", vm, "--metadata")


@pytest.fixture
def proxies(shared_cluster: Cluster, machines: Machines) -> Iterator[None]:
    """From PROXY on each machine to its host."""
    with contextlib.ExitStack() as stack:
        for machine in machines:
            near, far = machine.root / PROXY[1:], shared_cluster.socket(machine.host)
            proxy = subprocess.Popen(["socat", f"UNIX-LISTEN:{near},fork", f"UNIX-CONNECT:{far}"])
            stack.callback(stack.enter_context(proxy).terminate)
            wait_until(near.exists, "the proxy")
        yield


def boot_with_token(
    cluster: Cluster, machines: Machines, disk: str, folder: Path, path: str = SOCKET
) -> None:
    machines[0].virsh("destroy", "vm")
    boot(machines, domain_xml(device_xml(cluster, disk, "--token").replace(SOCKET, path)), folder)


def test_the_save_of_a_vm_with_a_token_is_checked(
    shared_cluster: Cluster, machines: Machines, vm: str, tmp_path: Path
) -> None:
    a = machines[0]
    boot_with_token(shared_cluster, machines, vm, tmp_path)
    a.virsh("save", "vm", tmp_path / "save")
    a.virsh("restore", tmp_path / "save")
    a.wait_for_work()
    a.virsh("managedsave", "vm")
    assert f"disk {vm} has been written" in a.virsh("restore", tmp_path / "save", status=1)
    a.virsh("start", "vm")
    a.wait_for_work()


@pytest.mark.parametrize("path", [SOCKET, PROXY], ids=["direct", "proxy"])
def test_no_migration_copies_a_disk_with_a_token_onto_itself(
    shared_cluster: Cluster, machines: Machines, proxies: None, vm: str, tmp_path: Path, path: str
) -> None:
    a, b = machines
    boot_with_token(shared_cluster, machines, vm, tmp_path, path)
    for flags, status, machine in ((["--copy-storage-all"], 1, a), ([], 0, b)):
        name = shared_cluster.json("disk", "migrate", vm, "--to", "host1")[0]["export"]
        xml = re.sub(rf"{vm}~\w+", name, a.virsh("dumpxml", "vm", "--migratable"))
        (tmp_path / "moved.xml").write_text(xml)
        a.migrate(b, *flags, f"--xml={tmp_path}/moved.xml", status=status)
        machine.wait_for_work()


def test_a_vm_behind_a_proxy_is_resumed_but_its_save_cannot_be_checked(
    shared_cluster: Cluster, machines: Machines, proxies: None, vm: str, tmp_path: Path
) -> None:
    a = machines[0]
    boot_with_token(shared_cluster, machines, vm, tmp_path, PROXY)
    shared_cluster.kill("host0")
    a.wait_for_state("paused (I/O error)")
    shared_cluster.start("host0")
    a.wait_for_work()
    a.virsh("managedsave", "vm")
    assert "no save can be checked" in a.virsh("start", "vm", status=1)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_save_straight_after_a_failed_one_fits_unless_libvirt_has_restarted(
    machines: Machines, vm: str, tmp_path: Path, restarts: bool
) -> None:
    a = machines[0]
    a.service.send_signal(signal.SIGSTOP)
    try:
        a.virsh("save", "vm", tmp_path / "absent/save", status=1)
        if restarts:
            a.stop_libvirt()
            a.start_libvirt()
        a.virsh("save", "vm", tmp_path / "save")
    finally:
        a.service.send_signal(signal.SIGCONT)
    said = a.virsh("restore", tmp_path / "save", status=int(restarts))
    assert ("memory image" in said) == restarts
