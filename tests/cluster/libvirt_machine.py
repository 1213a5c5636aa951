"""A machine for the tests of libvirt: a host, and a libvirtd with its own /etc, /run and /var."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import uuid
from pathlib import Path
from typing import Iterator

from cluster import MILLPOND, Cluster, run, wait_until

HERE = Path(__file__).parent
SOCKET = "/run/millpond/nbd.sock"
POLICIES = "error_policy='stop' rerror_policy='stop'"
QEMU_SETTINGS = """
user = "root"
group = "root"
security_driver = "none"
remember_owner = 0
cgroup_controllers = []
namespaces = []
stdio_handler = "file"
"""
START = """
set -e
for folder in etc/libvirt etc/passwd etc/group etc/hosts run var/lib var/log var/cache; do
  mount --bind "$0/$folder" "/$folder"
done
hostname "$(basename "$0")"
exec libvirtd
"""
DOMAIN = """
<domain type='qemu'>
  <name>vm</name>
  <uuid>5bd1e2a0-0000-4000-8000-000000000001</uuid>
  <memory unit='MiB'>16</memory>
  <os><type arch='x86_64' machine='pc'>hvm</type>{firmware}</os>
  <features><acpi/></features>
  <devices>
    {disks}
    <serial type='file'><source path='/var/log/serial' append='on'/></serial>
  </devices>
</domain>
"""


class Machine:
    def __init__(self, cluster: Cluster, host: str, root: Path) -> None:
        self.host, self.root = host, root
        for folder in ("etc/libvirt/hooks/qemu.d", "run/millpond", "var/lib", "var/log"):
            (root / folder).mkdir(parents=True)
        for folder in ("var/cache", "run/libvirt", "qemu"):
            (root / folder).mkdir()
        # The host is outside this machine's mounts, and must find the pid files too.
        (root / "run/libvirt/qemu").symlink_to(root / "qemu")
        (root / SOCKET[1:]).symlink_to(cluster.socket(host))
        (root / "etc/passwd").write_text("root:x:0:0::/:\nlibvirt-qemu:x:1:1::/:\n")
        (root / "etc/group").write_text("root:x:0:\nlibvirt-qemu:x:1:\n")
        (root / "etc/hosts").write_text(f"127.0.0.1 localhost\n127.0.0.1 {root.name}\n")
        # Two libvirts that run at once could both find one port free.
        port = 49152 + os.getpid() % 2000 * 8
        (root / "etc/libvirt/qemu.conf").write_text(
            f"{QEMU_SETTINGS}migration_port_min = {port}\nmigration_port_max = {port + 7}\n"
        )
        (root / "etc/libvirt/libvirtd.conf").write_text(
            f'host_uuid = "{uuid.uuid4()}"\nauth_unix_rw = "none"\nauth_unix_ro = "none"\n'
        )
        self.hook = root / "etc/libvirt/hooks/qemu.d/millpond"
        shutil.copy(HERE.parents[1] / "packaging/libvirt/qemu-hook", self.hook)
        # libvirt passes its hooks little but $PATH.
        program = root / "millpond"
        program.write_text(f'#!/bin/sh\nexec "{MILLPOND}" --config "{cluster.config}" "$@"\n')
        program.chmod(0o755)
        self.uri = f"qemu+unix:///system?socket={root}/run/libvirt/libvirt-sock"
        path = f"{root}:/usr/sbin:/usr/bin"
        self.env = dict(cluster.env, PATH=path, LIBVIRT_DEFAULT_URI=self.uri)

    @contextlib.contextmanager
    def running(self) -> Iterator["Machine"]:
        with contextlib.ExitStack() as stack:
            stack.callback(self.stop_libvirt)
            self.start_libvirt()
            self.start_service()
            stack.callback(self.stop_service)
            stack.callback(self.virsh, "destroy", "vm", status=None)
            yield self

    def inside(self, *words: object) -> list[str]:
        return ["nsenter", "--mount", "--root", f"--target={self.daemon.pid}", *map(str, words)]

    def millpond(self, *words: object, status: int = 0) -> str:
        result = run(*self.inside("millpond", *words), env=self.env, status=status)
        return result.stderr if status else result.stdout

    def start_service(self) -> None:
        with (self.root / "service.log").open("a") as log:
            self.service = subprocess.Popen(
                self.inside("millpond", "libvirt", "watch"),
                env=dict(self.env, SPDLOG_LEVEL="debug"),
                stderr=log,
            )

    def stop_service(self) -> None:
        self.service.kill()
        self.service.wait()

    @contextlib.contextmanager
    def frozen_service(self) -> Iterator[None]:
        """It comes back as a new process."""
        self.service.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.stop_service()
            self.start_service()

    @contextlib.contextmanager
    def replaced_hook(self, script: str) -> Iterator[None]:
        own = self.hook.read_text()
        self.hook.write_text(f"#!/bin/sh\n{script}")
        try:
            yield
        finally:
            self.hook.write_text(own)

    def start_libvirt(self) -> None:
        command = ["unshare", "--mount", "--uts", "sh", "-c", START, str(self.root)]
        self.daemon = subprocess.Popen(command, env=self.env)
        wait_until(
            lambda: self.daemon.poll() is not None or self.virsh("list", status=None), "libvirtd"
        )

    def stop_libvirt(self) -> None:
        self.daemon.terminate()
        self.daemon.wait()

    def virsh(self, *words: object, status: int | None = 0) -> str:
        result = run("virsh", *words, env=self.env, status=status)
        return result.stderr if status else result.stdout.strip()

    def console(self) -> str:
        serial = self.root / "var/log/serial"
        said = serial.read_text() if serial.exists() else ""
        assert set(said) <= {"."}, f"the guest saw an error or a wrong read: {said}"
        return said

    def resumes(self) -> int:
        return (self.root / "service.log").read_text().count("resumed")

    def pid(self) -> int:
        return int((self.root / "qemu/vm.pid").read_text())

    def wait_for_stamp(self, serial: int = 0) -> None:
        def is_stamped() -> bool:
            found = re.search(rf'pid="{self.pid()}".* serial="(\d+)"', self.virsh("dumpxml", "vm"))
            return found is not None and int(found[1]) >= serial

        wait_until(is_stamped, f"the stamp on {self.host}")

    def wait_for_work(self, stamp: bool = True) -> None:
        before = len(self.console())
        wait_until(lambda: len(self.console()) > before + 3, f"the guest working on {self.host}")
        if stamp:
            self.wait_for_stamp()

    def wait_for_state(self, state: str) -> None:
        wait_until(lambda: self.virsh("domstate", "--reason", "vm") == state, state)

    def is_resumed_within(self, seconds: float) -> bool:
        with contextlib.suppress(AssertionError):
            return bool(wait_until(lambda: self.virsh("domstate", "vm") == "running", "", seconds))
        return False

    def migration(self, to: "Machine", *flags: str, address: str = "127.0.0.1") -> list[str]:
        words = ["migrate", "--live", *flags, "vm", to.uri, f"tcp://{address}"]
        return [*words, "--listen-address", "127.0.0.1"]

    def migrate(self, to: "Machine", *flags: str, status: int | None = 0) -> str:
        return self.virsh(*self.migration(to, *flags), status=status)

    def kill_qemu(self) -> None:
        os.kill(self.pid(), signal.SIGKILL)
        self.wait_for_state("shut off (crashed)")


def qemu_waits_for_hosts() -> bool:
    """Under an earlier libvirt, a VM pauses instead."""
    return tuple(map(int, run("virsh", "--version").stdout.split("."))) >= (9, 2)


def device_xml(cluster: Cluster, *names: str) -> str:
    printed = cluster.cli("disk", "attach", *names, "--host", "host0", "--libvirt")
    assert printed.stderr == ""
    return printed.stdout.replace(cluster.socket("host0"), SOCKET)


def made_to_pause(disks: str) -> str:
    """What `device_xml` gives under a libvirt before 9.2."""
    if not qemu_waits_for_hosts():
        return disks
    return re.sub("<reconnect [^>]*>", "", disks).replace("<driver", f"<driver {POLICIES}")


def domain_xml(disks: str, firmware: str = "") -> str:
    return DOMAIN.format(disks=disks, firmware=firmware)


def export_of(cluster: Cluster, name: str) -> str:
    """A snapshot's opens on every host."""
    where = () if "@" in name else ("--host", "host0")
    return str(cluster.json("disk", "attach", name, *where)[0]["export"])


def counting_guest(folder: Path) -> bytes:
    run("as", "-o", folder / "guest.o", HERE / "counting_guest.s")
    run("objcopy", "-O", "binary", "-j", ".text", folder / "guest.o", folder / "guest")
    return (folder / "guest").read_bytes()


def create_guest(cluster: Cluster, disk: str, folder: Path) -> None:
    """A disk that boots counting_guest.s."""
    cluster.create(disk, "4M")
    cluster.write(export_of(cluster, disk), 0, counting_guest(folder))
