"""From the last release, which scripts/build-release builds, to this version."""

import random
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

import pytest

from api import Api
from clients import Clients, Qemu, remake_snapshot
from cluster import KIB, MIB, MILLPOND, Cluster, assert_same, run, wait_until
from guest import advance, finish, start_guests, stream
from moving_vm import MovingVm
from ports import free_ports

RELEASE = Path(__file__).parents[2] / "build" / "release" / "0.6.0" / "millpond"
MACHINES = 3
EMPTY = bytes(MIB)


@pytest.fixture
def sizes() -> dict[str, str]:
    """The logs are small, so that they wrap."""
    return {"log_size": "16M", "host_memory": "32M"}


@pytest.fixture
def old(tmp_path: Path, sizes: dict[str, str]) -> Iterator[Cluster]:
    """Machine N is etcdN, managerN, nodeN and hostN."""
    if not RELEASE.exists():
        pytest.skip("run scripts/build-release")
    cluster = Cluster(tmp_path / "pond")
    cluster.program = str(RELEASE)
    try:
        counts = {role: MACHINES for role in ("etcd", "managers", "nodes", "hosts")}
        cluster.up(**counts, **sizes, pool_size="1G", node_cache="8M")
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
        client = cluster.open(child)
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


def nodes_showing(cluster: Cluster, contents: bytes) -> list[Path]:
    """The logs and pools in which some of these bytes can be read."""
    samples = [contents[at : at + 32] for at in range(0, len(contents), 2 * MIB)]
    found = []
    for path in cluster.config.parent.glob("node*/*"):
        if path.stat().st_size >= MIB:
            with path.open("rb") as file:
                parts = iter(lambda: file.read(MIB), b"")
                if any(sample in part for part in parts if part != EMPTY for sample in samples):
                    found.append(path)
    return found


def test_what_the_release_stored_opens_whole(old: Cluster) -> None:
    stored = store_a_family(old)
    guests = start_guests(old, 2)
    old.kill_all()  # Their last writes are only in the logs.
    for guest in guests:
        guest.stop()

    old.program = MILLPOND
    old.up(open_by_name=False)
    old.wait_for_health("ok")
    assert_stored(old, stored, "host0")
    for guest in guests:
        guest.check(old.read(guest.disk))
    assert old.json("check")["faults"] == []


def test_one_machine_at_a_time_under_load(old: Cluster) -> None:
    stored = store_a_family(old)
    old.cli("disk", "detach", "base", "child", "grandchild")
    hosts = [f"host{number}" for number in range(MACHINES)]
    guests = [guest for host in hosts for guest in start_guests(old, 1, host, reconnects=True)]

    assert nodes_showing(old, stored["base"])

    old.program = MILLPOND
    for number in range(MACHINES):
        machine = processes_of(number)
        old.kill(*machine, number=signal.SIGTERM)
        advance([guest for guest in guests if guest.host not in machine])
        old.start(*machine)
        old.wait_for_health("ok")
        advance(guests)
        # Hosts of both versions make, and read, what the other version reads and made.
        name = f"mixed{number}"
        old.cli("clone", "child@s", name)
        written = bytes([number + 1]) * (MIB + 512)
        old.write(name, 0, written, hosts[number])
        old.cli("snapshot", "create", f"{name}@s")
        stored[f"{name}@s"] = written + stored["child@s"][len(written) :]
        for host in hosts:
            assert_stored(old, {f"{name}@s": stored[f"{name}@s"]}, host)

    wait_until(lambda: old.json("status")["pool"]["unencrypted_bytes"] == 0, "the conversion")
    finish(guests)
    wait_until(lambda: old.json("status")["pool"]["unwiped_nodes"] == 0, "the wiping")
    assert not nodes_showing(old, stored["base"])
    assert_stored(old, stored, "host1")
    assert old.json("check")["faults"] == []


def upgrade(cluster: Cluster, *names: str) -> None:
    cluster.program = MILLPOND
    cluster.kill(*names, number=signal.SIGTERM)
    cluster.start(*names)
    cluster.wait_for_health("ok")


@pytest.mark.parametrize("role", ["node", "host"])
def test_the_release_cannot_rejoin_once_all_are_upgraded(old: Cluster, role: str) -> None:
    old.kill_all()
    settings = old.config.read_text()
    old.program = MILLPOND
    old.up(open_by_name=False)
    old.config.write_text(settings)  # The release knows no such setting.
    old.wait_for_health("ok")
    old.kill(f"{role}0")
    error = run(RELEASE, "--config", old.config, role, f"--name={role}0", status=1).stderr
    assert f"{role} {role}0 runs an older millpond" in error and "upgrade it" in error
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


def test_a_manager_of_the_release_cannot_serve_once_all_are_upgraded(old: Cluster) -> None:
    def problems() -> str:
        return str(old.status()["problems"])

    upgrade(old, *(name for name in old.processes() if "etcd" not in name))
    value = ("get", "millpond/cluster", "--hex", "--print-value-only")
    wait_until(lambda: old.etcdctl(*value).startswith(r"\x07"), "the level being recorded")
    old.kill("manager0")
    old.program = str(RELEASE)
    old.start("manager0")
    old.program = MILLPOND
    wait_until(lambda: "cannot read" in old.log("manager0"), "the refusal")
    wait_until(lambda: "runs an older millpond" in problems(), problems)


def test_a_new_command_says_that_the_managers_are_old(old: Cluster) -> None:
    old.program = MILLPOND
    assert "upgrade the managers" in old.refused("node", "replace-log", "node0")
    assert old.status()["pool"]["unencrypted_bytes"] is None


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
    client = cluster.open("patched", "host0")
    for offset in range(512, 2 * MIB, 20 * KIB):
        contents[offset : offset + KIB] = data = random.Random(offset).randbytes(KIB)
        client.pwrite(data, offset)
    client.shutdown()
    cluster.cli("disk", "detach", "patched")
    stored["patched"] = bytes(contents)

    stored["streamed"] = random.Random(2).randbytes(120 * MIB)
    cluster.create("streamed", 120 * MIB)
    stream(cluster.open("streamed", "host0"), stored["streamed"], 8 * MIB)


@pytest.mark.parametrize("sizes", [{"log_size": "256M", "host_memory": "512M"}], ids=["roomy"])
def test_the_last_old_host_takes_over_what_new_ones_wrote(old: Cluster) -> None:
    stored = store_a_family(old)
    old.cli("disk", "detach", "base", "child", "grandchild")
    upgrade(old, *(name for name in old.processes() if name != "host2" and "etcd" not in name))
    write_in_every_way(old, stored)

    old.kill("host0", "host1")
    wait_until(lambda: old.owner("streamed") == "host2", "the takeover")
    assert_stored(old, stored, "host2")


def start_old_vms(clients: Clients, host: str, stem: str, delay: int) -> dict[str, Qemu]:
    """By the disk, one VM for each way in which the release let one in. Each has written ones."""
    cluster, vms = clients.cluster, {}
    for way in ("plain", "token", "proxied"):
        cluster.create(disk := f"{stem}-{way}", "1M")
        export = disk if way == "plain" else cluster.attach(disk, host, "--token")
        via = clients.socat(stem, host, forks=True) if way == "proxied" else host
        vms[disk] = clients.vm(export, via, delay=delay)
        assert vms[disk].does("write -P 1")
    return vms


def which_do(vms: dict[str, Qemu], request: str) -> set[str]:
    with ThreadPoolExecutor(len(vms)) as pool:
        done = pool.map(lambda vm: vm.does(request), vms.values())
        return {name for name, did in zip(vms, done) if did}


def wait_for_plain_names_to_end(cluster: Cluster) -> None:
    cluster.create("unattached", "1M")
    for host in cluster.processes("host"):
        ask = ["nbdinfo", "--size", cluster.uri("unattached", host)]
        wait_until(lambda: run(*ask, status=None).returncode != 0, f"a refusal by {host}")


def test_vms_of_the_release_run_on_and_then_no_plain_name_opens(
    old: Cluster, clients: Clients
) -> None:
    old.create("image", "1M")
    old.cli("snapshot", "create", "image@s")
    busy, idle, readers, idle_readers = {}, {}, {}, {}
    for host in old.processes("host"):
        busy |= start_old_vms(clients, host, f"busy-{host}", delay=60)
        idle |= start_old_vms(clients, host, f"idle-{host}", delay=60)
        readers[host] = clients.vm("image@s", host, delay=60, read_only=True)
        idle_readers[host] = clients.vm("image@s", host, read_only=True)
    assert which_do(idle_readers, "read -P 0") == set(idle_readers)

    for number in range(MACHINES):
        upgrade(old, *processes_of(number))
        for request in (f"read -P {number + 1}", f"write -P {number + 2}"):
            assert which_do(busy, request) == set(busy)
        assert which_do(readers, "read -P 0") == set(readers)
        assert old.cli("disk", "rm", *busy, *idle, status=1).stderr.count("in use") == 2 * len(busy)

    wait_for_plain_names_to_end(old)
    for name in ("unattached", "image@s", "idle-host0-plain"):
        assert "has no attachment" in clients.vm(name, read_only=True).refusal
    old.restart_host()
    assert which_do(idle, "read -P 1") == set(idle)
    assert which_do(busy | idle, "write -P 9") == set(busy | idle)
    assert which_do(readers, "read -P 0") == set(readers)
    remake_snapshot(old, "image")
    assert which_do(idle_readers, "read") == set()
    for vm in (busy | idle).values():
        vm.quit()
    old.cli("disk", "rm", *busy, *idle)


def test_vms_that_had_lost_their_disks_stay_out(old: Cluster, clients: Clients) -> None:
    # A VM that has been refused waits no more, so each is asked at one stage only.
    stages = []
    for stage in range(3):
        taken, reset, remade = (
            start_old_vms(clients, "host0", f"{loss}{stage}", delay=3)
            for loss in ("taken", "reset", "remade")
        )
        old.cli("disk", "attach", *taken, "--host", "host1", "--force")
        old.cli("disk", "detach", *taken)
        old.cli("disk", "detach", *remade, "--force")
        old.cli("disk", "rm", *remade)
        for disk in remade:
            old.create(disk, "1M")
        old.cli("snapshot", "create", f"remade{stage}-plain@s")
        old.cli("disk", "reset", *reset, "--to", f"remade{stage}-plain@s", "--force")
        stages.append(taken | reset | remade)

    upgrade(old, "host0")
    assert which_do(stages[0], "write -P 2") == set()
    upgrade(old, *old.processes("manager"))
    assert which_do(stages[1], "write -P 2") == set()
    upgrade(old, "host1", "host2", *old.processes("node"))
    wait_for_plain_names_to_end(old)
    assert which_do(stages[2], "write -P 2") == set()
    for disk in stages[2]:
        new = clients.vm(old.attach(disk, "host0", "--qemu"))
        assert new.does(f"read -P {int(disk.startswith('taken'))}") and new.does("write -P 3")


@pytest.mark.parametrize("flags", [[], ["--token"]], ids=["local", "token"])
@pytest.mark.parametrize("managers", ["old", "new"])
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
    wait_for_plain_names_to_end(old)
    old.restart_host("host1")
    vm.work()
    vm.migrate("host0")
    vm.finish()


def test_a_dead_old_host_lets_no_stranger_in_on_the_others(old: Cluster) -> None:
    old.create("private", "1M")
    others = [*old.processes("manager"), *old.processes("node"), "host0", "host1"]
    old.kill("host2", *others)
    old.program = MILLPOND
    old.start(*others)
    old.wait_for_member("host0", up=True)
    old.write(old.attach("private", "host0", "--token"), 0, b"x" * 512)
    assert "has no attachment" in run("qemu-img", "info", old.uri("private"), status=1).stderr


def test_status_warns_of_plain_names_while_the_release_runs(old: Cluster) -> None:
    upgrade(old, *old.processes("manager"))
    wait_until(lambda: "open by their plain names" in str(old.status()["problems"]), "the warning")
