"""From the last two releases, which scripts/build-release builds, to this version."""

import base64
import json
import os
import random
import signal
import subprocess
from pathlib import Path
from typing import Callable, Iterator

import pytest

from api import Api
from clients import Clients
from cluster import KIB, MIB, MILLPOND, PATIENCE, Cluster, assert_same, run, wait_until
from guest import Guest, advance, finish, start_guests, stream
from moving_vm import MovingVm
from ports import free_ports
from stored import SHAPE, become_one_before_encryption

RELEASES = {version: Path(__file__).parents[2] / "build" / "release" / version / "millpond"
            for version in ("0.8.4", "0.9.0")}
RELEASE = RELEASES["0.8.4"]
from_each_release = pytest.mark.parametrize("release", RELEASES.values(), ids=list(RELEASES))
MACHINES = 3
HOSTS = [f"host{number}" for number in range(MACHINES)]
LEVEL = ("get", "millpond/cluster", "--hex", "--print-value-only")


@pytest.fixture
def sizes() -> dict[str, str]:
    """The logs are small, so that they wrap."""
    return {"log_size": "16M", "host_memory": "32M", "pool_size": "1G"}


@pytest.fixture
def release() -> Path:
    return RELEASE


@pytest.fixture
def old(tmp_path: Path, sizes: dict[str, str], release: Path) -> Iterator[Cluster]:
    """Machine N is etcdN, managerN, nodeN and hostN."""
    if not release.exists():
        pytest.skip("run scripts/build-release")
    cluster = Cluster(tmp_path / "pond")
    cluster.program = str(release)
    try:
        counts = {role: MACHINES for role in ("etcd", "managers", "nodes", "hosts")}
        cluster.up(**counts, **sizes, node_cache="8M")
        yield cluster
    finally:
        cluster.destroy()


@pytest.fixture
def clients(old: Cluster) -> Iterator[Clients]:
    with Clients(old) as made:
        yield made


def processes_of(machine: int) -> list[str]:
    return [f"{role}{machine}" for role in ("etcd", "manager", "node", "host")]


def store_a_family(cluster: Cluster) -> dict[str, bytes]:
    """An image, a clone with odd writes, a snapshot of that, and its clone. Returns their bytes."""
    chance = random.Random(1)
    contents = bytearray(chance.randbytes(12 * MIB))
    cluster.create("base", len(contents))
    cluster.write("base", 0, bytes(contents))
    stored = {}
    for parent, child in (("base", "child"), ("child", "grandchild")):
        cluster.cli("snapshot", "create", f"{parent}@s")
        stored[parent] = stored[f"{parent}@s"] = bytes(contents)
        cluster.cli("clone", f"{parent}@s", child)
        client = cluster.open(cluster.attach(child))
        for _ in range(50):
            data = chance.randbytes(chance.choice([512, 4 * KIB, 37 * KIB]))
            offset = chance.randrange(0, len(contents) - len(data), 512)
            client.pwrite(data, offset)
            contents[offset : offset + len(data)] = data
        client.shutdown()
    return {**stored, "grandchild": bytes(contents)}


def assert_stored(cluster: Cluster, stored: dict[str, bytes], host: str) -> None:
    for export, contents in stored.items():
        assert_same(cluster.read(export, host=host), contents, export)


def upgrade(cluster: Cluster, *names: str) -> None:
    restart_as(MILLPOND, cluster, *names)


def restart_as(program: object, cluster: Cluster, *names: str) -> None:
    cluster.program = str(program)
    cluster.kill(*names, number=signal.SIGTERM)
    cluster.start(*names)
    cluster.wait_for_health("ok")


def wait_for_the_new_level(cluster: Cluster) -> None:
    wait_until(lambda: cluster.etcdctl(*LEVEL).startswith(r"\x0b"), "the level being recorded")


def replace_master_key(cluster: Cluster) -> None:
    """Returns once the new one is in use. Stored data may still have the former."""
    (new := cluster.dir / "recovery.key").write_text(os.urandom(32).hex() + "\n")
    cluster.cli("key", "replace", new)

    def shows_the_new_key() -> bool:
        shown = cluster.cli("key", "show", status=None)
        # The release fails if the cluster changes to the new key between two of its questions.
        if cluster.program == str(RELEASE) and "not this cluster's recovery key" in shown.stderr:
            return False
        assert shown.returncode == 0, shown
        return shown.stdout == new.read_text()

    wait_until(lambda: "not in use yet" not in str(cluster.status()["problems"])
               and shows_the_new_key(), "the new key")


@from_each_release
def test_what_the_release_stored_opens_whole(old: Cluster) -> None:
    stored = store_a_family(old)
    guests = start_guests(old, 2)
    old.kill_all()  # Their last writes are only in the logs.
    for guest in guests:
        guest.stop()

    old.program = MILLPOND
    old.up()
    old.wait_for_health("ok")
    assert_stored(old, stored, "host0")
    for guest in guests:
        guest.check(old.read(guest.disk))
    assert old.json("check")["faults"] == []


def upgrade_under_load(old: Cluster, guests: list[Guest]) -> Iterator[int]:
    """Gives each machine's number once it is back."""
    old.program = MILLPOND
    for number in range(MACHINES):
        machine = processes_of(number)
        old.kill(*machine, number=signal.SIGTERM)
        advance([guest for guest in guests if guest.host not in machine])
        old.start(*machine)
        old.wait_for_member(HOSTS[number], up=True)
        old.wait_for_health("ok")
        advance(guests)
        yield number
    wait_for_the_new_level(old)
    advance(guests)


@from_each_release
def test_one_machine_at_a_time_under_load_with_a_replaced_key(old: Cluster) -> None:
    stored = store_a_family(old)
    old.cli("disk", "detach", "base", "child", "grandchild")
    guests = [guest for host in HOSTS for guest in start_guests(old, 1, host, reconnects=True)]
    stored[old.attach("child@s", "host1")] = stored["child@s"]
    replace_master_key(old)

    for number in upgrade_under_load(old, guests):
        # Hosts of both versions make, and read, what the other version reads and made.
        for maker in (HOSTS[number], HOSTS[number - 1]):
            name = f"mixed{number}-{maker}"
            old.cli("clone", "child@s", name)
            written = os.urandom(MIB + 512)
            old.write(name, 0, written, maker)
            old.cli("snapshot", "create", f"{name}@s")
            stored[f"{name}@s"] = written + stored["child@s"][len(written) :]
            for host in HOSTS:
                assert_stored(old, {f"{name}@s": stored[f"{name}@s"]}, host)

    old.cli("tenant", "create", "acme")
    old.create("acme:d", MIB)
    old.write("acme:d", 0, stored.setdefault("acme:d", os.urandom(MIB)), "host1")
    wait_until(lambda: "master key" not in str(old.status()["problems"]), "the conversion")
    finish(guests)
    # What the release's hosts stored under the second key is still that of `default`.
    assert {each["name"]: each["disks"] for each in old.json("tenant", "ls")} == {
        "default": 3 + 3 * MACHINES, "acme": 1}

    old.kill_all()
    next(old.dir.glob("master.key.former*")).unlink()
    old.up()
    assert_stored(old, stored, "host1")
    assert old.json("check")["faults"] == []


def share_used(cluster: Cluster) -> float:
    """Of the room that guests may fill."""
    status = cluster.status()
    room = status["pool"]["capacity_bytes"] - status["kept_back_bytes"]
    return float(status["pool"]["used_bytes"] / room)


@pytest.mark.parametrize("sizes", [{"log_size": "16M", "host_memory": "32M", "pool_size": "256M"}],
                         ids=["small"])
def test_no_guest_is_refused_room_that_the_release_gave(old: Cluster) -> None:
    guests = [guest for host in HOSTS for guest in start_guests(old, 1, host, reconnects=True,
                                                                most=0)]
    old.create("filler", "1G")
    filled = 0
    while share_used(old) < 0.8:
        old.write("filler", filled, os.urandom(8 * MIB))
        old.cli("disk", "detach", "filler")
        filled += 8 * MIB
    advance(guests)

    for _ in upgrade_under_load(old, guests):
        old.write("filler", 0, os.urandom(8 * MIB))
    old.write("filler", filled, os.urandom(8 * MIB))
    finish(guests)


@pytest.mark.parametrize("role", ["node", "host"])
@from_each_release
def test_the_release_cannot_rejoin_once_all_are_upgraded(
    old: Cluster, release: Path, role: str
) -> None:
    old.kill_all()
    old.program = MILLPOND
    old.up()
    wait_for_the_new_level(old)
    old.kill(f"{role}0")
    error = run(release, "--config", old.config, role, f"--name={role}0", status=1).stderr
    refusals = (f"{role} {role}0 runs an older millpond", "format 5")
    assert any(each in error for each in refusals), error
    old.start(f"{role}0")
    old.wait_for_health("ok")


@pytest.mark.parametrize("flags", [(), ("--token",)])
def test_a_forced_attach_lets_a_new_vm_in_on_an_old_host(
    old: Cluster, clients: Clients, flags: tuple[str, ...]
) -> None:
    old.create("d", "1M")
    former = clients.vm(old.attach("d", "host0", *flags))
    assert former.does("write")
    upgrade(old, *old.processes("manager"))
    vm = clients.vm(old.attach("d", "host0", "--force"))
    assert not vm.refusal
    assert vm.does("write")
    old.kill_all()


def test_a_vm_that_came_by_a_plain_name_keeps_its_disk(old: Cluster, clients: Clients) -> None:
    settings = old.config.read_text()
    old.config.write_text(settings.replace("open_by_name = false", "open_by_name = true"))
    restart_as(RELEASE, old, "host0")
    old.create("d", "1M")
    vm = clients.vm("d", delay=int(PATIENCE))
    assert vm.does("write -P 1")

    old.config.write_text(settings.replace("open_by_name = false\n", ""))  # the upgrade's step
    for number in range(MACHINES):
        upgrade(old, *processes_of(number))
        assert vm.does(f"read -P {number + 1}") and vm.does(f"write -P {number + 2}")
    wait_for_the_new_level(old)
    old.restart_host()
    assert f"pid {vm.pid}" in old.refused("disk", "rm", "d")
    assert "has no attachment" in clients.vm("d").refusal
    assert vm.does(f"read -P {MACHINES + 1}") and vm.does("write -P 9")
    vm.quit()
    assert old.read("d", 0, 4 * KIB) == b"\x09" * 4 * KIB


@pytest.mark.parametrize("role", ["manager", "host"])
def test_none_starts_beside_a_host_that_opens_by_name(old: Cluster, role: str) -> None:
    settings = old.config.read_text()
    old.config.write_text(settings.replace("open_by_name = false", "open_by_name = true"))
    restart_as(RELEASE, old, "host2")
    old.config.write_text(settings)
    old.kill(f"{role}0")
    error = run(MILLPOND, "--config", old.config, role, f"--name={role}0", status=1).stderr
    assert "host host2 runs with `open_by_name`" in error
    old.start(f"{role}0")
    old.wait_for_health("ok")

    old.kill_all()  # Its record stays as it is.
    old.program = MILLPOND
    old.start(*(name for name in old.processes() if name != "host2"))
    old.create("d", "1M")
    old.write("d", 0, b"\1" * 512)


def test_former_vms_stay_out_of_a_host_that_opens_by_name_again(
    old: Cluster, clients: Clients
) -> None:
    off = old.config.read_text()
    on = off.replace("open_by_name = false", "open_by_name = true")
    old.config.write_text(on)
    restart_as(RELEASE, old, "host0")
    vms = {}
    for disk in ("taken", "reset", "remade", "renamed", "replaced"):
        old.create(disk, "1M")
        old.cli("snapshot", "create", f"{disk}@s")
        vms[disk] = clients.vm(disk)
        assert vms[disk].does("write")
    old.config.write_text(off)
    restart_as(RELEASE, old, "host0")
    upgrade(old, "manager0", "host1")

    old.kill("host0", "manager1", "manager2")
    for disk in vms:  # Their attachments end on a host of this version.
        writer = clients.vm(old.attach(disk, "host1", "--force"), "host1")
        assert writer.does("write")
        writer.quit()
        old.cli("disk", "detach", disk, "--force")
    old.cli("disk", "rollback", "reset@s")
    for disk in ("remade", "replaced"):
        old.cli("snapshot", "rm", f"{disk}@s")
        old.cli("disk", "rm", disk)
    old.cli("disk", "rename", "renamed", "elsewhere")
    for disk in ("remade", "renamed", "other"):
        old.create(disk, "1M")
    old.cli("disk", "rename", "other", "replaced")

    old.kill("manager0")
    old.config.write_text(on)
    old.program = str(RELEASE)
    old.start("manager1", "host0")
    old.wait_for_member("host0", up=True)
    for disk, vm in vms.items():
        vm.add(disk, old.socket(), drive="again")
        assert "has been taken from it" in vm.refusal, disk
        assert clients.vm(disk).does("write")


def test_an_upgraded_manager_lets_no_host_start_that_opens_by_name(old: Cluster) -> None:
    upgrade(old, "manager0")
    old.kill("host2", "manager1", "manager2")
    settings = old.config.read_text()
    old.config.write_text(settings.replace("open_by_name = false", "open_by_name = true"))
    command = [RELEASE, "--config", old.config, "host", "--name=host2"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as host:
        assert host.stderr is not None
        verdict = next(line for line in host.stderr if "serves NBD" in line or "by_name" in line)
        host.kill()
    old.config.write_text(settings)
    assert "host host2 runs with `open_by_name`" in verdict


@from_each_release
def test_a_manager_of_the_release_cannot_serve_once_all_are_upgraded(
    old: Cluster, release: Path
) -> None:
    def problems() -> str:
        return str(old.status()["problems"])

    upgrade(old, *(name for name in old.processes() if "etcd" not in name))
    wait_for_the_new_level(old)
    old.kill("manager0")
    old.program = str(release)
    old.start("manager0")
    old.program = MILLPOND
    wait_until(lambda: "cannot read" in old.log("manager0"), "the refusal")
    wait_until(lambda: "runs an older millpond" in problems(), problems)
    old.kill("manager1", "manager2")
    assert run(release, "disk", "ls", env=old.env, status=None).returncode != 0


def test_nothing_new_is_stored_until_the_last_machine_is_upgraded(old: Cluster) -> None:
    old.program = MILLPOND
    assert "upgrade the managers" in old.refused("tenant", "create", "acme")
    old.kill_all()
    old.start(*(name for name in old.processes() if name != "host2"))
    old.wait_for_member("host0", up=True)
    assert "finish the upgrade" in old.refused("tenant", "create", "acme")
    assert "it waits for host host2" in str(old.status()["problems"])
    assert old.etcdctl(*LEVEL).startswith(r"\x07")


@from_each_release
def test_an_upgraded_machine_goes_back_until_the_last_is_upgraded(
    old: Cluster, release: Path, clients: Clients
) -> None:
    old.create("d", "1M")
    upgrade(old, *processes_of(0))
    vm = clients.vm(old.attach("d", "host0", "--qemu"), delay=60)
    assert vm.does("write -P 1")
    restart_as(release, old, *processes_of(0))
    assert vm.does("read -P 1") and vm.does("write -P 2")
    assert old.json("check")["faults"] == []


def test_new_managers_check_and_clean_the_pools_of_old_nodes(old: Cluster) -> None:
    old.create("gone", 16 * MIB)
    old.write("gone", 0, random.Random(3).randbytes(16 * MIB))
    old.cli("disk", "detach", "gone")
    upgrade(old, *old.processes("manager"))
    report = old.json("check")
    assert (report["faults"], report["layers"]) == ([], 1)
    old.cli("disk", "rm", "gone")
    wait_until(lambda: old.status()["pool"]["used_bytes"] < 8 * MIB, "the cleaning")


def test_an_upgraded_cluster_serves_the_api_with_no_new_files(old: Cluster) -> None:
    old.create("d", MIB)
    old.program = MILLPOND
    assert "upgrade the managers" in old.refused("disk", "create", "e", "-s1M", "--label", "a=b")
    upgrade(old, *old.processes("manager"))
    assert "finish the upgrade" in old.refused("token", "create", "t")
    old.kill_all()
    # The usual port may be another test's.
    title, address = "[manager.manager0]\n", f'api_address = "127.0.0.1:{free_ports(1)}"\n'
    old.config.write_text(old.config.read_text().replace(title, title + address))
    old.up()
    token = wait_until(lambda: old.cli("token", "create", "t", status=None).stdout, "a token")
    api = Api(old, token.strip())
    api.post("disks/d/label", set={"a": "b"})
    assert api.names(label="a=b") == ["d"]
    assert [each["operation"] for each in api.items("audit")] == ["token create", "disk label"]


def write_in_every_way(cluster: Cluster, stored: dict[str, bytes]) -> None:
    """On host0: parts of an image's blocks, which are destaged, and a stream, whose end is not."""
    cluster.cli("clone", "base@s", "patched")
    contents = bytearray(stored["base@s"])
    client = cluster.open(cluster.attach("patched"))
    for offset in range(512, 2 * MIB, 20 * KIB):
        contents[offset : offset + KIB] = data = random.Random(offset).randbytes(KIB)
        client.pwrite(data, offset)
    client.shutdown()
    cluster.cli("disk", "detach", "patched")
    stored["patched"] = bytes(contents)

    stored["streamed"] = random.Random(2).randbytes(120 * MIB)
    cluster.create("streamed", 120 * MIB)
    stream(cluster.open(cluster.attach("streamed")), stored["streamed"], 8 * MIB)


@pytest.mark.parametrize("sizes", [{"log_size": "256M", "host_memory": "512M", "pool_size": "1G"}],
                         ids=["roomy"])
@from_each_release
def test_the_last_old_host_takes_over_what_new_ones_wrote(old: Cluster) -> None:
    stored = store_a_family(old)
    old.cli("disk", "detach", "base", "child", "grandchild")
    upgrade(old, *(name for name in old.processes() if name != "host2" and "etcd" not in name))
    write_in_every_way(old, stored)

    old.kill("host0", "host1")
    wait_until(lambda: old.owner("streamed") == "host2", "the takeover")
    assert_stored(old, stored, "host2")


@pytest.mark.parametrize("flags", [[], ["--token"]], ids=["local", "token"])
@pytest.mark.parametrize("managers", ["old", "new"])
@from_each_release
def test_a_vm_migrates_between_old_and_new_hosts(
    old: Cluster, clients: Clients, managers: str, flags: list[str]
) -> None:
    vm = MovingVm(clients, *flags)
    vm.work()
    upgrade(old, "host1", *(old.processes("manager") if managers == "new" else []))
    for host in ("host1", "host0", "host1"):
        vm.migrate(host)
        [writer] = [c for c in old.json("disk", "info", "vm")["clients"] if c["role"] == "writer"]
        assert (writer["host"], writer["kind"] == "relayed") == (host, bool(flags))
    upgrade(old, "host0", "host2", *old.processes("manager"), *old.processes("node"))
    wait_for_the_new_level(old)
    old.restart_host("host1")
    vm.work()
    vm.migrate("host0")
    vm.finish()


def test_the_records_of_a_stopped_older_cluster_gain_checksums(
    make_cluster: Callable[..., Cluster]
) -> None:
    def formats(prefix: str) -> set[int]:
        found = json.loads(cluster.etcdctl("get", "--prefix", f"millpond/{prefix}", "-wjson"))
        return {base64.b64decode(record["value"])[0] for record in found["kvs"]}

    cluster = make_cluster(**SHAPE)
    stored = become_one_before_encryption(cluster)
    cluster.start("etcd0")
    assert formats("") == {1}
    cluster.up()
    guests = start_guests(cluster, 2)
    wait_until(lambda: formats("snapshot/") == formats("name/") == {2}, "the checksums")
    finish(guests)
    assert_stored(cluster, {cluster.attach(name): data for name, data in stored.items()}, "host0")
