"""Real QEMU processes, and the ways by which they reach a host."""

from __future__ import annotations

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from signal import SIGTERM
from subprocess import PIPE
from typing import Any, TypeVar

import nbd

from cluster import PATIENCE, Cluster, wait_until
from ports import free_ports


class Port:
    """Has a host serve remote clients, with a key that is in a folder as QEMU wants it."""

    def __init__(self, cluster: Cluster, host: str = "host0") -> None:
        self.number = free_ports(1)
        self.key = cluster.dir / "keys.psk"
        if not self.key.exists():
            self.key.touch(0o600)
            self.key.write_text(f"desks:{os.urandom(32).hex()}\n")
        self.credentials = f"tls-creds-psk,id=tls,endpoint=client,dir={cluster.dir},username=desks"
        settings = f'remote_address = "127.0.0.1:{self.number}"\nremote_key_file = "keys.psk"\n'
        title = f"[host.{host}]\n"
        cluster.config.write_text(cluster.config.read_text().replace(title, title + settings))
        cluster.kill(host, number=SIGTERM)
        cluster.start(host)
        self.cluster, self.host = cluster, host
        self.tokens = dict[str, str]()

    def named(self, disk: str) -> str:
        """With a token, which stays the same."""
        if disk not in self.tokens:
            self.tokens[disk] = self.cluster.attach(disk, self.host, "--token")
        return self.tokens[disk]

    def uri(self, export: str, key: Path | None = None, user: str = "desks") -> str:
        return f"nbds://{user}@127.0.0.1:{self.number}/{export}?tls-psk-file={key or self.key}"

    def server(self, number: int = 0) -> str:
        """QEMU's options for this port, or for another that leads to it."""
        address = f"server.host=127.0.0.1,server.port={number or self.number}"
        return f"server.type=inet,{address},tls-creds=tls"

    def qemu_io(self, export: str, *options: str) -> list[str]:
        disk = f"driver=nbd,{self.server()},export={export}"
        return ["qemu-io", "--object", self.credentials, "--image-opts", ",".join([disk, *options])]

    def has_unread_request(self) -> bool:
        sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        ours = [fields for fields in sockets if fields[1].endswith(f":{self.number:04X}")]
        return any(int(fields[4].split(":")[1], 16) > 0 for fields in ours)

    def open(self, uri: str) -> nbd.NBD:
        client = nbd.NBD()
        client.set_uri_allow_local_file(True)
        client.connect_uri(uri)
        return client


class Process:
    def __init__(self, *line: object, **options: Any) -> None:
        self.process = subprocess.Popen([str(word) for word in line], text=True, **options)
        self.pid = self.process.pid

    def kill(self) -> None:
        if self.process.returncode is None:
            self.process.kill()
            self.process.communicate()


class Proxy(Process):
    """Listens on the unix socket `path`, in place of any that did."""

    def __init__(self, path: Path, *line: object) -> None:
        path.unlink(missing_ok=True)
        super().__init__(*line, stderr=subprocess.DEVNULL)
        self.path = path
        wait_until(self._listens, "the proxy")

    def _listens(self) -> bool:
        sockets = [line.split() for line in Path("/proc/net/unix").read_text().splitlines()]
        return any(fields[-1] == str(self.path) and int(fields[3], 16) for fields in sockets)

    def bytes_sent(self) -> int:
        return int(Path(f"/proc/{self.pid}/io").read_text().split()[3])


class Qemu(Process):
    """A VM with no operating system. Its monitor sends requests to its disk, `drive`."""

    def __init__(self, *options: str, drive: str = "d") -> None:
        machine = ["qemu-system-x86_64", "-nodefaults", "-display", "none", "-qmp", "stdio"]
        super().__init__(*machine, *options, stdin=PIPE, stdout=PIPE)
        self.drive = drive
        self.refusal = ""  # of the last drive that was added
        self._printed = ""
        self.command("qmp_capabilities")

    def command(self, name: str, **arguments: object) -> Any:
        assert self.process.stdin and self.process.stdout
        arguments = {key.replace("_", "-"): value for key, value in arguments.items()}
        print(json.dumps({"execute": name, "arguments": arguments}), file=self.process.stdin)
        self.process.stdin.flush()
        for line in self.process.stdout:
            if not line.startswith("{"):
                self._printed += line
            elif "error" in (message := json.loads(line)):
                raise AssertionError(f"{name}: {message}")
            elif "return" in message:
                return message["return"]
        raise AssertionError(f"QEMU ended during {name}")

    def _tell(self, line: str) -> str:
        """Only the monitor for people passes on a server's reason for a refusal."""
        self._printed = ""
        return str(self.command("human-monitor-command", command_line=line) + self._printed)

    def add(
        self, export: str, via: str | Path | Port, drive: str = "d", delay: int = 2,
        read_only: bool = False,
    ) -> None:
        """The drive waits `delay` seconds for a lost connection, and then fails the request."""
        server = via.server() if isinstance(via, Port) else f"server.type=unix,server.path={via}"
        options = f"node-name={drive},reconnect-delay={delay}" + ",read-only=on" * read_only
        self.refusal = self._tell(f"drive_add -n - driver=nbd,{server},export={export},{options}")

    def close(self, drive: str = "d") -> None:
        self.command("blockdev-del", node_name=drive)

    def does(self, request: str, offset: int = 0, drive: str = "") -> bool:
        """Whether a request of 4 KiB succeeds. Its drive reconnects only now, if it must."""
        said = self._tell(f'qemu-io {drive or self.drive} "{request} {offset} 4k"')
        return "ops/sec" in said and "failed" not in said

    def migration(self) -> Any:
        return self.command("query-migrate").get("status")

    def quit(self) -> None:
        self.command("quit")
        self.process.communicate(timeout=PATIENCE)
        assert self.process.returncode == 0


Started = TypeVar("Started", bound=Process)


class Clients:
    """Starts VMs and proxies, and kills them at the end."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self._started: list[Process] = []

    def __enter__(self) -> Clients:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._started:
            process.kill()

    def keep(self, process: Started) -> Started:
        self._started.append(process)
        return process

    def vm(self, export: str, via: str | Proxy | Port = "host0", **options: Any) -> Qemu:
        """It runs even if its disk was refused. `options` are those of Qemu.add."""
        if isinstance(via, Port):
            vm = self.keep(Qemu("-M", "none", "-object", via.credentials))
            vm.add(export, via, **options)
        else:
            vm = self.keep(Qemu("-M", "none"))
            socket = via.path if isinstance(via, Proxy) else self.cluster.socket(via)
            vm.add(export, socket, **options)
        return vm

    def beside_sockets(self, name: str) -> Path:
        """A path that is short enough for a socket."""
        return Path(self.cluster.socket()).with_name(name)

    def socat(
        self, name: str = "proxy", to: str | Proxy | Port = "host0", called: str = "socat",
        forks: bool = False,
    ) -> Proxy:
        """It ends with its first connection, unless it forks. Its program is `called` so."""
        program, path = self.cluster.dir / called, self.beside_sockets(name)
        if not program.exists():
            program.symlink_to(str(shutil.which("socat")))
        if isinstance(to, Port):
            target = f"TCP:127.0.0.1:{to.number}"
        else:
            target = f"UNIX-CONNECT:{to.path if isinstance(to, Proxy) else self.cluster.socket(to)}"
        return self.keep(Proxy(path, program, f"UNIX-LISTEN:{path}" + ",fork" * forks, target))

    def relay(self) -> Proxy:
        """One that no host knows for a proxy, and that makes all its clients look like one."""
        path, script = self.beside_sockets("relay"), Path(__file__).with_name("relay.py")
        return self.keep(Proxy(path, sys.executable, script, path, self.cluster.socket()))


def is_removable(cluster: Cluster, disk: str = "d") -> bool:
    wait_until(lambda: not cluster.json("disk", "info", disk)["connected"], "the disconnection")
    return cluster.cli("disk", "rm", disk, status=None).returncode == 0


def remake_snapshot(cluster: Cluster, disk: str = "d") -> None:
    """Replaces DISK@s by a snapshot of other contents, which start with 4 KiB of ones."""
    cluster.write(disk, 0, b"\1" * 4096)
    cluster.cli("snapshot", "rm", f"{disk}@s", "--force")
    cluster.cli("snapshot", "create", f"{disk}@s")
