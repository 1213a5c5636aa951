"""VMs under the real libvirt, with the package's hook. Each of two machines is a host and a
libvirtd that has its own /etc, /run and /var."""

import contextlib
import os
import shutil
import signal
import subprocess
import uuid
from pathlib import Path
from typing import Iterator

import pytest

from cluster import MILLPOND, Cluster, run, wait_until

HERE = Path(__file__).parent
SOCKET = "/run/millpond/nbd.sock"
# The end of the guest's loop, and what makes it idle.
HALT_AND_REPEAT, HALT_FOR_EVER = b"\xf4\xeb", b"\xf4\xeb\xfd"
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
  <os><type arch='x86_64' machine='pc'>hvm</type></os>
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
        (root / "var/cache").mkdir()
        (root / SOCKET[1:]).symlink_to(cluster.socket(host))
        (root / "etc/passwd").write_text("root:x:0:0::/:\nlibvirt-qemu:x:1:1::/:\n")
        (root / "etc/group").write_text("root:x:0:\nlibvirt-qemu:x:1:\n")
        (root / "etc/hosts").write_text(f"127.0.0.1 localhost\n127.0.0.1 {root.name}\n")
        (root / "etc/libvirt/qemu.conf").write_text(QEMU_SETTINGS)
        (root / "etc/libvirt/libvirtd.conf").write_text(
            f'host_uuid = "{uuid.uuid4()}"\nauth_unix_rw = "none"\nauth_unix_ro = "none"\n'
        )
        hook = HERE.parents[1] / "packaging/libvirt/qemu-hook"
        shutil.copy(hook, root / "etc/libvirt/hooks/qemu.d/millpond")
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
            command = ["nsenter", "--mount", f"--target={self.daemon.pid}", "millpond", "libvirt"]
            log = stack.enter_context((self.root / "resumer.log").open("w"))
            self.resumer = subprocess.Popen(
                [*command, "resume"], env=dict(self.env, SPDLOG_LEVEL="debug"), stderr=log
            )
            stack.callback(stack.enter_context(self.resumer).terminate)
            stack.callback(self.virsh, "destroy", "vm", status=None)
            yield self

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
        return (self.root / "resumer.log").read_text().count("resumed")

    def wait_for_work(self) -> None:
        before = len(self.console())
        wait_until(lambda: len(self.console()) > before + 3, f"the guest working on {self.host}")

    def wait_for_state(self, state: str) -> None:
        wait_until(lambda: self.virsh("domstate", "--reason", "vm") == state, state)

    def is_resumed_within(self, seconds: float) -> bool:
        with contextlib.suppress(AssertionError):
            return bool(wait_until(lambda: self.virsh("domstate", "vm") == "running", "", seconds))
        return False

    def migrate(self, to: "Machine", address: str = "127.0.0.1", status: int | None = 0) -> str:
        words = ["migrate", "--live", "vm", to.uri, f"tcp://{address}"]
        return self.virsh(*words, "--listen-address", "127.0.0.1", status=status)

    def kill_qemu(self) -> None:
        pid = (self.root / "run/libvirt/qemu/vm.pid").read_text()
        os.kill(int(pid), signal.SIGKILL)
        self.wait_for_state("shut off (crashed)")


@pytest.fixture(scope="module")
def machines(
    shared_cluster: Cluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[tuple[Machine, Machine]]:
    if os.geteuid() != 0:
        pytest.skip("a libvirt with hooks needs root")
    a, b = (
        Machine(shared_cluster, host, tmp_path_factory.mktemp(host)) for host in ("host0", "host1")
    )
    with a.running(), b.running():
        yield a, b


@pytest.fixture
def vm(
    shared_cluster: Cluster, machines: tuple[Machine, Machine], tmp_path: Path
) -> Iterator[str]:
    """Defined on both machines, and running on the first. Gives the name of its disk."""
    cluster, disk = shared_cluster, f"vm-{uuid.uuid4().hex[:8]}"
    run("as", "-o", tmp_path / "guest.o", HERE / "counting_guest.s")
    run("objcopy", "-O", "binary", "-j", ".text", tmp_path / "guest.o", tmp_path / "guest")
    cluster.create(disk, "4M")
    cluster.write(disk, 0, (tmp_path / "guest").read_bytes())
    cluster.cli("snapshot", "create", f"{disk}@new")
    cluster.cli("clone", f"{disk}@new", f"{disk}-idle")
    names = [disk, f"{disk}-idle", f"{disk}@new"]
    disks = cluster.cli("disk", "attach", *names, "--host", "host0", "--libvirt")
    assert disks.stderr == ""
    domain = tmp_path / "vm.xml"
    domain.write_text(DOMAIN.format(disks=disks.stdout.replace(cluster.socket("host0"), SOCKET)))
    for machine in machines:
        machine.virsh("define", "--validate", domain)
    machines[0].virsh("start", "vm")
    machines[0].wait_for_work()
    yield disk

    for machine in machines:
        machine.virsh("destroy", "vm", status=None)
        machine.virsh("managedsave-remove", "vm", status=None)
    counted = sum(len(machine.console()) for machine in machines)
    for machine in machines:
        (machine.root / "var/log/serial").unlink(missing_ok=True)
    cluster.cli("disk", "export", disk, tmp_path / "disk")
    assert int.from_bytes((tmp_path / "disk").read_bytes()[512:516], "little") >= counted


def test_a_restart_of_the_host_is_a_pause(
    shared_cluster: Cluster, machines: tuple[Machine, Machine], vm: str
) -> None:
    a = machines[0]
    for number in (signal.SIGTERM, signal.SIGKILL):
        shared_cluster.kill("host0", number=number)
        shared_cluster.start("host0")
        a.wait_for_work()

    # A VM that is idle learns of the restart only at its next request.
    a.virsh("suspend", "vm")
    shared_cluster.kill("host0")
    shared_cluster.start("host0")
    assert a.virsh("domstate", "--reason", "vm") == "paused (user)"
    a.virsh("resume", "vm")
    a.wait_for_work()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="QEMU reconnects only after a failed request"
)
def test_an_idle_vm_migrates_after_its_hosts_restart(
    shared_cluster: Cluster, machines: tuple[Machine, Machine], vm: str
) -> None:
    a, b = machines
    a.virsh("destroy", "vm")
    shared_cluster.cli("disk", "detach", vm, f"{vm}-idle", "--force")
    boot = shared_cluster.read(vm)[:512]
    assert boot.count(HALT_AND_REPEAT) == 1
    turn = boot.index(HALT_AND_REPEAT)
    shared_cluster.write(vm, 0, boot[:turn] + HALT_FOR_EVER + boot[turn + 3 :])
    (a.root / "var/log/serial").unlink()
    a.virsh("start", "vm")
    wait_until(a.console, "the guest's one write")

    shared_cluster.kill("host0")
    shared_cluster.start("host0")
    shared_cluster.wait_for_health("ok")
    a.migrate(b, status=None)
    if b.virsh("domstate", "vm") != "running":
        a.migrate(b)
        pytest.fail("only the second try works")


def test_migration_there_and_back(
    shared_cluster: Cluster, machines: tuple[Machine, Machine], vm: str
) -> None:
    a, b = machines
    for source, destination in ((a, b), (b, a), (a, b)):
        source.migrate(destination)
        destination.wait_for_work()
        assert shared_cluster.owner(vm) == destination.host
    assert "host1" in a.virsh("start", "vm", status=1)

    # The first machine is serviced.
    shared_cluster.kill("host0", number=signal.SIGTERM)
    b.wait_for_work()
    shared_cluster.start("host0")

    # The second fails, and the VM is started where it came from.
    shared_cluster.kill("host1")
    b.kill_qemu()
    a.virsh("start", "vm")
    a.wait_for_work()
    shared_cluster.start("host1")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a mirror's writes pass for the guest's"
)
def test_a_migration_that_copies_storage_leaves_the_disks_alone(
    shared_cluster: Cluster, machines: tuple[Machine, Machine], vm: str, tmp_path: Path
) -> None:
    a, b = machines
    shared_cluster.cli("snapshot", "create", f"{vm}-idle@start")

    def size_of_changes(name: str) -> int:
        snapshot = f"{vm}-idle@{name}"
        shared_cluster.cli("snapshot", "create", snapshot)
        shared_cluster.cli("disk", "export-diff", snapshot, tmp_path / name, "--from", "start")
        return (tmp_path / name).stat().st_size

    unchanged = size_of_changes("early")
    # A guest that ran could lose writes, and fail the fixture's own check.
    a.virsh("suspend", "vm")
    words = ["migrate", "--live", "--copy-storage-all", "vm", b.uri, "tcp://127.0.0.1"]
    a.virsh(*words, "--listen-address", "127.0.0.1", status=None)
    if "former" in shared_cluster.cli("disk", "info", vm).stdout and not b.virsh("list", "--name"):
        pytest.fail("the VM has lost its disk")
    if size_of_changes("later") != unchanged:
        pytest.fail("a disk was copied onto itself")


def test_a_start_after_a_crash_and_a_second_start(
    machines: tuple[Machine, Machine], vm: str
) -> None:
    a, b = machines
    assert "host0" in b.virsh("start", "vm", status=1)
    a.wait_for_work()
    for crashing, next_one in ((a, a), (a, b), (b, a)):
        crashing.kill_qemu()
        next_one.virsh("start", "vm")
        next_one.wait_for_work()


def test_an_offline_migration_lets_no_second_start_in(
    machines: tuple[Machine, Machine], vm: str
) -> None:
    a, b = machines
    a.virsh("migrate", "--offline", "--persistent", "vm", b.uri)
    assert "host0" in b.virsh("start", "vm", status=1)
    a.wait_for_work()


def test_an_offline_migration_lets_no_old_save_in(
    shared_cluster: Cluster, machines: tuple[Machine, Machine], vm: str, tmp_path: Path
) -> None:
    a, b = machines
    a.virsh("save", "vm", tmp_path / "old")
    a.virsh("restore", tmp_path / "old")
    a.virsh("migrate", "--offline", "--persistent", "vm", b.uri)
    assert "in use on host0" in b.virsh("restore", tmp_path / "old", status=1)
    a.wait_for_work()

    # Moving the VM by a save is no second start.
    a.virsh("save", "vm", tmp_path / "new")
    b.virsh("restore", tmp_path / "new")
    b.wait_for_work()
    assert shared_cluster.owner(vm) == "host1"


@pytest.mark.parametrize("change", ["rollback", "reset"])
def test_a_managed_save_is_not_resumed_on_other_contents(
    shared_cluster: Cluster, machines: tuple[Machine, Machine], vm: str, change: str
) -> None:
    a = machines[0]
    a.virsh("managedsave", "vm")
    shared_cluster.cli("snapshot", "create", f"{vm}-idle@saved")
    a.virsh("start", "vm")
    a.wait_for_work()

    a.virsh("managedsave", "vm")
    shared_cluster.cli("disk", change, f"{vm}-idle" + ("@saved" if change == "rollback" else ""))
    for _ in range(2):
        assert f"disk {vm}-idle was rolled back" in a.virsh("start", "vm", status=1)
    if change == "rollback":
        (a.root / "var/lib/libvirt/qemu/save/vm.save.millpond").unlink()
        a.virsh("start", "vm")
    else:
        a.virsh("start", "vm", "--force-boot")
    a.wait_for_work()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the hook is not told which save it is"
)
def test_a_plain_save_is_not_restored_on_other_contents(
    shared_cluster: Cluster, machines: tuple[Machine, Machine], vm: str, tmp_path: Path
) -> None:
    a = machines[0]
    a.virsh("save", "vm", tmp_path / "save")
    shared_cluster.cli("disk", "reset", f"{vm}-idle")
    a.virsh("restore", tmp_path / "save", status=None)
    if a.virsh("domstate", "vm") == "running":
        pytest.fail("it was restored")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the note of the save does not show it"
)
@pytest.mark.parametrize("change", ["write", "reset with no note"])
def test_a_managed_save_is_not_resumed_after_any_change(
    shared_cluster: Cluster, machines: tuple[Machine, Machine], vm: str, change: str
) -> None:
    a = machines[0]
    if change == "write":
        a.virsh("managedsave", "vm")
        shared_cluster.write(f"{vm}-idle", 0, b"x" * 4096)
    else:
        managers = list(shared_cluster.processes("manager"))
        shared_cluster.freeze(*managers)
        try:
            a.virsh("managedsave", "vm")
        finally:
            shared_cluster.thaw(*managers)
        shared_cluster.cli("disk", "reset", f"{vm}-idle")
    a.virsh("start", "vm", status=None)
    if a.virsh("domstate", "--reason", "vm") == "running (restored)":
        pytest.fail("it was restored")


def test_a_save_is_restored_with_the_snapshot_that_was_taken_of_it(
    shared_cluster: Cluster, machines: tuple[Machine, Machine], vm: str, tmp_path: Path
) -> None:
    a = machines[0]
    a.virsh("save", "vm", tmp_path / "save")
    shared_cluster.cli("snapshot", "create", f"{vm}@saved")
    shared_cluster.cli("disk", "rollback", f"{vm}@saved")
    a.virsh("restore", tmp_path / "save")
    a.wait_for_work()


def test_a_vm_is_resumed_that_libvirt_wrongly_says_a_user_paused(
    shared_cluster: Cluster, machines: tuple[Machine, Machine], vm: str
) -> None:
    """libvirt says so if a request fails while a migration ends. That is a race, so here the
    reason is changed in the state that libvirt keeps."""
    a = machines[0]
    shared_cluster.kill("host0")
    a.wait_for_state("paused (I/O error)")
    a.stop_libvirt()
    state = a.root / "run/libvirt/qemu/vm.xml"
    state.write_text(state.read_text().replace("reason='ioerror'", "reason='user'"))
    a.start_libvirt()
    assert a.virsh("domstate", "--reason", "vm") == "paused (user)"
    shared_cluster.start("host0")
    a.wait_for_work()


def test_a_vm_is_resumed_that_migrated_while_it_waited_for_its_host(
    shared_cluster: Cluster, machines: tuple[Machine, Machine], vm: str, tmp_path: Path
) -> None:
    a, b = machines
    # An idle disk would not have reconnected, and would fail the migration.
    a.virsh("destroy", "vm")
    disk = shared_cluster.cli("disk", "attach", vm, "--host", "host0", "--libvirt").stdout
    domain = tmp_path / "vm.xml"
    domain.write_text(DOMAIN.format(disks=disk.replace(shared_cluster.socket("host0"), SOCKET)))
    a.virsh("create", domain)
    a.wait_for_work()

    a.resumer.send_signal(signal.SIGSTOP)
    try:
        shared_cluster.kill("host0")
        a.wait_for_state("paused (I/O error)")
        a.virsh("resume", "vm")  # QEMU begins to reconnect at its second failed request
        a.wait_for_state("paused (I/O error)")
        shared_cluster.start("host0")
        wait_until(lambda: shared_cluster.json("disk", "info", vm)["connected"], "QEMU's return")
        a.migrate(b)
    finally:
        a.resumer.send_signal(signal.SIGCONT)
    b.wait_for_work()


@pytest.mark.parametrize("iothread", [False, True])
def test_a_suspended_vm_is_not_resumed_although_a_request_fails(
    shared_cluster: Cluster,
    machines: tuple[Machine, Machine],
    vm: str,
    tmp_path: Path,
    iothread: bool,
) -> None:
    """With an I/O thread libvirt blames the request, and without one the user."""
    a = machines[0]
    if iothread:
        domain = tmp_path / "vm.xml"
        text = domain.read_text().replace("<os>", "<iothreads>1</iothreads><os>")
        domain.write_text(text.replace("<driver ", "<driver iothread='1' "))
        a.virsh("destroy", "vm")
        a.virsh("define", domain)
        a.virsh("start", "vm")
        a.wait_for_work()
    a.virsh("suspend", "vm")  # so that the host freezes between requests
    shared_cluster.freeze("host0")
    a.virsh("resume", "vm")
    sockets = ["ss", "--unix", "--no-header", "src", shared_cluster.socket("host0")]
    wait_until(
        lambda: any(line.split()[2] != "0" for line in run(*sockets).stdout.splitlines()),
        "a request that hangs",
    )
    with subprocess.Popen(["virsh", "suspend", "vm"], env=a.env):
        try:
            wait_until(lambda: "occupied" in a.virsh("domcontrol", "vm"), "the suspend")
        finally:
            shared_cluster.kill("host0")
    assert "unspecified error" in a.virsh("domblkerror", "vm")
    shared_cluster.start("host0")
    assert not a.is_resumed_within(3)
    a.virsh("resume", "vm")
    a.wait_for_work()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="libvirt ignores a paused VM's suspend"
)
def test_a_suspend_during_a_pause_for_the_host_lasts(
    shared_cluster: Cluster, machines: tuple[Machine, Machine], vm: str
) -> None:
    a = machines[0]
    shared_cluster.kill("host0")
    a.wait_for_state("paused (I/O error)")
    a.virsh("suspend", "vm")
    shared_cluster.start("host0")
    if a.is_resumed_within(60):
        pytest.fail("the service resumed it")


def test_a_migration_that_fails_leaves_the_vm_working(
    machines: tuple[Machine, Machine], vm: str
) -> None:
    a, b = machines
    assert "refused" in a.migrate(b, address="127.0.0.2", status=1)
    a.wait_for_work()
    a.migrate(b)
    b.wait_for_work()


def test_a_vm_that_was_replaced_while_paused_writes_no_more(
    shared_cluster: Cluster, machines: tuple[Machine, Machine], vm: str
) -> None:
    a, b = machines
    shared_cluster.kill("host0")
    a.wait_for_state("paused (I/O error)")
    b.virsh("start", "vm")
    b.wait_for_work()
    before, resumes = a.console(), a.resumes()
    shared_cluster.start("host0")
    wait_until(lambda: a.resumes() >= resumes + 5, "the old VM's attempts")
    b.wait_for_work()
    assert a.console() == before and shared_cluster.owner(vm) == "host1"


def test_the_hook_leaves_other_vms_alone(tmp_path: Path) -> None:
    disk = "<disk><source protocol='nbd'><host transport='unix' socket='/a'/></source></disk>"
    words = [MILLPOND, "--config", tmp_path / "missing.toml", "libvirt", "incoming"]
    assert run(*words, input=DOMAIN.format(disks=disk)).stdout == ""
    assert "not libvirt's XML" in run(*words, input="<domain>", status=1).stderr
