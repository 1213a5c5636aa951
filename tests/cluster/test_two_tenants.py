"""Two customers' whole lives, through the HTTP API alone, with guests in real QEMUs.

The guests are boot sectors. If $MILLPOND_GUEST names the folder that `make guest` builds, they are
Debian systems."""

from __future__ import annotations

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE, STDOUT
from typing import Any, Callable

import nbd
import pytest
from api import Api, Refused
from clients import Clients, Process
from cluster import GIB, KIB, MIB, PATIENCE, Cluster, run, wait_until
from guest import stream

DEBIAN = os.environ.get("MILLPOND_GUEST")
SIZE = 2 * GIB if DEBIAN else 4 * MIB
DATA_SIZE = 16 * MIB
IMAGE = "default:golden@v1"


class Vm:
    """Boots a tenant's disk on host0, and keeps writing to it. It is its own judge."""

    def __init__(self, clients: Clients, api: Api, disk: str) -> None:
        export = api.post(f"disks/{disk}/attach", host="host0")
        self.export = export["export"]
        self.log = api.cluster.dir / f"{api.tenant}-{disk}.console"
        words = ["qemu-system-x86_64", "-accel", "tcg", "-nodefaults", "-display", "none"]
        words += ["-serial", "stdio", "-device", "virtio-blk-pci,drive=d", "-blockdev"]
        words += [
            f"driver=nbd,node-name=d,server.type=unix,server.path={export['socket']},"
            f"export={self.export},discard=unmap"
        ]
        if DEBIAN:
            words += ["-m", "512", "-kernel", f"{DEBIAN}/kernel", "-initrd", f"{DEBIAN}/initrd"]
            line = f"root=/dev/vda ro fsck.mode=skip console=ttyS0 quiet guest={api.tenant}"
            words += ["-append", line]
        with self.log.open("w") as log:
            self.qemu = clients.keep(Process(*words, stdin=PIPE, stdout=log, stderr=STDOUT)).process

    def said(self) -> str:
        text = self.log.read_text(errors="replace")
        assert "guest: FAILED" not in text if DEBIAN else set(text) <= {"."}, text[-2000:]
        return text

    def expect(self, word: str) -> None:
        """A boot sector has no words, but a dot for each write that it has read back."""
        wanted = f"guest: {word}" if DEBIAN else "." * (len(self.said()) + 10)
        wait_until(lambda: wanted in self.said(), self.said, 4 * PATIENCE)

    def stop(self) -> None:
        self.qemu.terminate()
        self.qemu.wait(PATIENCE)


def publish_image(operator: Api, folder: Path) -> None:
    file = Path(DEBIAN) / "debian.raw" if DEBIAN else folder / "guest"
    if not DEBIAN:
        run("as", "-o", folder / "guest.o", Path(__file__).with_name("counting_guest.s"))
        run("objcopy", "-O", "binary", "-j", ".text", folder / "guest.o", file)
    operator.post("disks", name="golden", size=SIZE)
    uri = operator.post("disks/golden/attach", kind="tool", host="host0")["uri"]
    run("qemu-img", "convert", "-n", "--target-is-zero", "-f", "raw", "-O", "raw", file, uri)
    operator.post("disks/golden/snapshots", name="v1")
    operator.post("disks/golden/snapshots/v1/offer", all=True)


def open_data(api: Api, path: str = "data") -> nbd.NBD:
    return api.cluster.open(api.post(f"disks/{path}/attach", kind="tool", host="host0")["export"])


def secret_of(api: Api) -> bytes:
    return f"the accounts of {api.tenant}".encode().ljust(4 * KIB)


def move_in(operator: Api, name: str) -> Api:
    """Both use the same names for their disks, but for one."""
    api = operator.new_tenant(name, quota_bytes=2 * SIZE + 2 * DATA_SIZE)
    assert api.names("images") == [IMAGE]
    api.post("clones", snapshot=IMAGE, name="desk", labels={"owner": name}, key="first desk")
    api.post("disks", name="data", size=DATA_SIZE)
    api.post("disks", name=f"only-{name}", size=DATA_SIZE)
    data = open_data(api)
    data.pwrite(secret_of(api), 0)
    data.shutdown()
    api.post("disks/data/snapshots", name="books")
    return api


def require_walled_off(api: Api, other: Api, own_vm: Vm) -> None:
    them = other.tenant
    seen = [api.get(path) for path in ("", "disks", "images", "tokens", "audit", "/v1/cluster")]
    assert them not in str(seen)
    assert api.names() == ["data", "desk", f"only-{api.tenant}"]
    assert api.names(label=f"owner={them}") == []

    def answers(name: str) -> list[Any]:
        calls: list[tuple[str, str, Any]] = [
            ("GET", f"/v1/tenants/{name}", {}),
            ("GET", f"/v1/tenants/{name}/audit", {}),
            ("POST", f"/v1/tenants/{name}/disks/data/attach", {}),
            ("GET", "disks", {"prefix": f"{name}:"}),
            ("POST", f"disks/{name}:data/attach", {}),
            ("POST", "bulk/attach", {"names": [f"{name}:data@books"]}),
            ("POST", "bulk/detach", {"names": [f"{name}:desk"], "force": True}),
            ("POST", "disks/data/rename", {"name": f"{name}:gift"}),
            ("POST", "clones", {"snapshot": f"{name}:data@books", "name": "loot"}),
            ("POST", "disks/data/reset", {"snapshot": f"{name}:data@books", "force": True}),
        ]
        refusals = [api.refused(method, path, **fields) for method, path, fields in calls]
        return [(each.code, each.message.replace(name, "NAME")) for each in refusals]

    assert answers(them) == answers("nobody"), "a refusal must not show that the other exists"
    # On the host that they share, neither a name nor its own attachment opens the other's disk.
    for export in (f"{them}:data", f"{them}:data@books", own_vm.export.replace(api.tenant, them)):
        with pytest.raises(nbd.Error):
            api.cluster.connect(export)
    data = open_data(api, "data/snapshots/books")
    assert data.pread(4 * KIB, 0) == secret_of(api)
    data.shutdown()


def require_served_beside_greed(greedy: Api, modest: Api, vm: Vm) -> None:
    """One takes all the space, I/O and calls that it can. The other's work must all succeed."""
    assert greedy.refused("POST", "disks", name="more", size=SIZE + MIB).code == "over_quota"
    assert greedy.refused("POST", "clones", snapshot=IMAGE, name="d", count=99).code == "over_quota"
    done, refused = threading.Event(), threading.Event()

    def write_flat_out(client: nbd.NBD) -> None:
        while not done.is_set():
            stream(client, os.urandom(DATA_SIZE), 64 * KIB, depth=64)
        client.shutdown()

    def call_flat_out(api: Api) -> None:
        while not done.is_set():
            try:
                api.post("bulk/detach", raw='{"names": ["data"]}'.ljust(256 * KIB))
            except Refused as refusal:
                assert refusal.code == "too_frequent"
                refused.set()

    with ThreadPoolExecutor(5) as pool:
        loads = [pool.submit(write_flat_out, open_data(greedy, f"only-{greedy.tenant}"))]
        loads += [pool.submit(call_flat_out, greedy.at()) for _ in range(4)]
        try:
            assert refused.wait(PATIENCE)
            data = open_data(modest)
            for block in range(1, 21):
                data.pwrite(secret_of(modest), block * 4 * KIB)
                modest.post("disks/data/label", set={"blocks": str(block)})
            data.shutdown()
            vm.expect("writing")
        finally:
            done.set()
        for load in loads:
            load.result()
    wait_until(lambda: greedy.refused("GET", "disks/absent").code == "not_found", "its allowance")


def test_two_tenants(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = make_cluster(pool_size="8G")
    operator = Api.operator(cluster)
    publish_image(operator, tmp_path)
    acme, birch = (move_in(operator, name) for name in ("acme", "birch"))
    with Clients(cluster) as clients:
        vms = {api: Vm(clients, api, "desk") for api in (acme, birch)}
        for vm in vms.values():
            vm.expect("writing")
        for api, other in ((acme, birch), (birch, acme)):
            require_walled_off(api, other, vms[api])
        require_served_beside_greed(acme, birch, vms[birch])

        # Each backs up its running desktop, and boots the backup.
        copies = []
        for api in vms:
            api.post("disks/desk/snapshots", name="nightly")
            api.post("clones", snapshot="desk@nightly", name="restored")
            copies.append(Vm(clients, api, "restored"))
        for copy in copies:
            copy.expect("PASSED")
            copy.stop()
        for api in vms:
            bill = f"/v1/tenants/{api.tenant}"
            wait_until(lambda: operator.get(bill)["io"]["writes"], "its writes to be counted")
            assert operator.get(bill)["provisioned_bytes"] == api.get("")["quota_bytes"]

        # One leaves, and the other does not notice.
        assert operator.refused("POST", "/v1/tenants/acme/erase").code == "busy"
        vms[acme].stop()
        wait_until(lambda: operator.post("/v1/tenants/acme/erase")["completed"], "the erasure")
        assert acme.refused("GET", "disks").code == "unauthenticated"
        assert operator.names("/v1/tenants") == ["birch", "default"]
        print(file=vms[birch].qemu.stdin, flush=True)
        vms[birch].expect("PASSED")
        assert open_data(birch).pread(4 * KIB, 0) == secret_of(birch)

    history = [(e["actor"], e["operation"]) for e in operator.items("/v1/audit", disk="acme:desk")]
    assert list(dict.fromkeys(history)) == [
        ("token acme:own", "clone"),
        ("token acme:own", "disk attach"),
        ("token acme:own", "snapshot create"),
        ("token operator", "tenant erase"),
    ]
