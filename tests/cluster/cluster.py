"""A real cluster on this machine, driven only through the command line and NBD."""

from __future__ import annotations

import json
import os
import shutil
import subprocess
import threading
import time
import tomllib
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from typing import Any, Callable
from urllib.parse import quote

import nbd

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
MILLPOND = os.path.abspath(
    os.environ.get("MILLPOND") or Path(__file__).parents[2] / "build" / "millpond"
)
# No test asserts speed. This only turns a hang into a failure.
PATIENCE = 120.0


def run(
    *command: object, status: int | None = 0, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Runs a program, and requires that exit status unless it is None."""
    words = [str(word) for word in command]
    options.setdefault("timeout", PATIENCE)
    result = subprocess.run(words, capture_output=True, text=True, **options)
    assert status in (
        None,
        result.returncode,
    ), f"{' '.join(words)} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
    return result


def wait_until(probe: Callable[[], Any], what: object, timeout: float = PATIENCE) -> Any:
    """Returns the first true result of `probe`. `what` may be a function, called on failure."""
    deadline = time.monotonic() + timeout
    while not (result := probe()):
        assert time.monotonic() < deadline, f"gave up on {what() if callable(what) else what}"
        time.sleep(0.05)
    return result


class Cluster:
    """Keywords become flags of `dev up`: nodes=4 is --nodes 4, and log_size="1G" --log-size 1G."""

    def __init__(self, directory: Path, lifetime: float = 5 * PATIENCE) -> None:
        self.dir = directory
        self.program = MILLPOND
        self.config = directory / "millpond.toml"
        self.env = dict(os.environ, MILLPOND_CONFIG=str(self.config))
        self._clients: list[nbd.NBD] = []
        self._exports: dict[tuple[str, str], str] = {}  # by disk and host
        # Ends a test that is blocked in a request, which has no time limit of its own.
        self._watchdog = threading.Timer(lifetime, self._expire, [lifetime])
        self._watchdog.daemon = True
        self._watchdog.start()

    def _expire(self, lifetime: float) -> None:
        if not self.config.exists():  # its test has ended, or never started it
            return
        print(f"stopping the cluster, which has used up its {lifetime:.0f} s", flush=True)
        self.down()

    # Commands

    def cli(self, *words: object, status: int | None = 0) -> subprocess.CompletedProcess[str]:
        return run(self.program, *words, status=status, env=self.env)

    def json(self, *words: object) -> Any:
        return json.loads(self.cli(*words, "--json").stdout)

    def refused(self, *words: object) -> str:
        """Requires the command to exit with 1, and returns its message."""
        return self.cli(*words, status=1).stderr

    def status(self) -> Any:
        """Answers even when no manager does."""
        return json.loads(self.cli("status", "--json", status=None).stdout)

    def wait_for_health(self, *health: str) -> None:
        wanted = health or ("ok",)
        wait_until(
            lambda: self.status()["health"] in wanted,
            lambda: f"health {wanted}: {self.status()['problems']}",
        )

    def wait_for_member(self, name: str, up: bool) -> None:
        """Waits until `status` shows a node or a host as up, or as down."""

        def shown() -> bool:
            status = self.status()
            return any(
                m["name"] == name and m["up"] == up for m in status["nodes"] + status["hosts"]
            )

        wait_until(shown, f"{name} being {'up' if up else 'down'}")

    def settings(self) -> dict[str, Any]:
        return tomllib.loads(self.config.read_text())

    def etcdctl(self, *words: object) -> str:
        member, certs = self.settings()["etcd"]["etcd0"], self.dir / "certs"
        return run(
            "etcdctl",
            *words,
            f"--endpoints=https://{member['address']}",
            f"--cacert={certs}/ca.crt",
            f"--cert={certs}/client.crt",
            f"--key={certs}/client.key",
            env=dict(os.environ, ETCDCTL_API="3"),
        ).stdout

    # Processes

    def up(self, **flags: object) -> None:
        """Unlike a user's, a new cluster has one member of etcd, unless told otherwise."""
        if not self.config.exists():
            flags.setdefault("etcd", 1)
        words = [f"--{name.replace('_', '-')}={value}" for name, value in flags.items()]
        self.cli("dev", "up", self.dir, *words)

    def down(self) -> None:
        self.cli("dev", "down", self.dir)

    def put_in_racks(self, count: int) -> None:
        """Restarts it with node N in the failure domain rackM, where M is N modulo `count`."""
        self.down()
        text = self.config.read_text()
        for number in range(len(self.settings()["node"])):
            text = text.replace(f'domain = "node{number}"', f'domain = "rack{number % count}"')
        self.config.write_text(text)
        self.up()
        self.wait_for_health("ok")

    def processes(self, role: str | None = None) -> dict[str, Any]:
        """What `dev ps` says of each, by name."""
        return {p["name"]: p for p in self.json("dev", "ps", self.dir) if role in (None, p["role"])}

    def start(self, *names: str) -> None:
        for name in names:
            self.cli("dev", "start", self.dir, name)

    def signal(self, number: int, *names: str) -> None:
        processes = self.processes()
        for name in names:
            assert processes[name]["pid"], f"{name} is not running"
            os.kill(processes[name]["pid"], number)

    def kill(self, *names: str, number: int = SIGKILL) -> None:
        """Returns once they have stopped."""
        self.signal(number, *names)
        wait_until(lambda: not any(self.processes()[n]["pid"] for n in names), f"stopping {names}")

    def kill_all(self) -> None:
        self.kill(*(name for name, process in self.processes().items() if process["pid"]))

    def restart_host(self, name: str = "host0") -> None:
        self.kill(name)
        self.start(name)
        self.wait_for_member(name, up=True)

    def freeze(self, *names: str) -> None:
        self.signal(SIGSTOP, *names)

    def thaw(self, *names: str) -> None:
        self.signal(SIGCONT, *names)

    def log(self, name: str) -> str:
        return (self.dir / "logs" / f"{name}.log").read_text(errors="replace")

    # What a stopped process stores

    def wipe(self, name: str) -> None:
        shutil.rmtree(self.dir / name)

    def save(self, name: str) -> Path:
        copy = self.dir / f"{name}.{time.monotonic_ns()}.saved"
        run("cp", "-a", "--sparse=always", self.dir / name, copy)
        return copy

    def restore(self, name: str, copy: Path) -> None:
        self.wipe(name)
        run("cp", "-a", "--sparse=always", copy, self.dir / name)

    # Disks

    def create(self, name: str, size: object = "64M") -> None:
        self.cli("disk", "create", name, "--size", size)

    def owner(self, disk: str) -> Any:
        return self.json("disk", "info", disk)["owner"]

    def socket(self, host: str = "host0") -> str:
        near = self.dir / "run" / f"{host}.sock"
        if near.exists():
            return str(near)
        return str(next(h["socket"] for h in self.status()["hosts"] if h["name"] == host))

    def attach(self, name: str, host: str = "host0", *flags: str) -> str:
        """Returns the export's name."""
        return str(self.json("disk", "attach", name, "--host", host, *flags)[0]["export"])

    def refused_attach(self, disk: str, host: str = "host0") -> str:
        """Requires that a new client gets no name, and returns the reason."""
        result = self.cli("disk", "attach", disk, "--host", host, status=None)
        assert result.returncode in (1, 3) and not result.stdout, result
        return result.stderr

    def export_for(self, name: str, host: str = "host0") -> str:
        """A printed name stays. A plain one, of a disk or a snapshot, gets a new attachment."""
        flags = [] if "@" in name else ["--multi-conn"]
        return name if "~" in name else self.attach(name, host, *flags)

    def bare_uri(self, export: str, host: str = "host0") -> str:
        """Attaches nothing."""
        return f"nbd+unix:///{export}?socket={quote(self.socket(host))}"

    def uri(self, name: str, host: str = "host0") -> str:
        return self.bare_uri(self.export_for(name, host), host)

    def open(self, name: str, host: str = "host0") -> nbd.NBD:
        """A client, with block status. It stays connected until shutdown(), or the test's end.
        A disk's plain name stands for one tool, which attaches again if it has lost the disk.
        So to show that a client is kept out, open what it was given."""
        if (name, host) in self._exports:
            try:
                return self.connect(self._exports[name, host], host)
            except nbd.Error as error:
                if "policy" not in str(error):
                    raise
        export = self.export_for(name, host)
        if export != name and "@" not in name:
            self._exports[name, host] = export
        return self.connect(export, host)

    def connect(self, export: str, host: str = "host0") -> nbd.NBD:
        """Like open(), but attaches nothing."""
        client = nbd.NBD()
        client.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        client.connect_uri(self.bare_uri(export, host))
        self._clients.append(client)
        return client

    def write(self, disk: str, offset: int, data: bytes, host: str = "host0") -> None:
        client = self.open(disk, host)
        for at in range(0, len(data), 4 * MIB):
            client.pwrite(data[at : at + 4 * MIB], offset + at)
        client.shutdown()

    def read(
        self, export: str, offset: int = 0, length: int | None = None, host: str = "host0"
    ) -> bytes:
        """Reads to the end if no length is given."""
        client = self.open(export, host)
        end = client.get_size() if length is None else offset + length
        data = b"".join(
            client.pread(min(4 * MIB, end - at), at) for at in range(offset, end, 4 * MIB)
        )
        client.shutdown()
        return data

    def destroy(self) -> None:
        """Prints the end of each log, for pytest to show, and fails if a process crashed."""
        self._watchdog.cancel()
        self._clients.clear()
        if not self.config.exists():
            return
        self.down()
        logs = {path.stem: self.log(path.stem) for path in sorted(self.dir.glob("logs/*.log"))}
        shutil.rmtree(self.dir)
        for name, text in logs.items():
            print(f"--- {name}", *text.splitlines()[-25:], sep="\n")
        for name, text in logs.items():
            for mark in ("check failed", "Sanitizer", "runtime error:", "terminate called"):
                assert mark not in text, f"{name} crashed:\n{text[text.index(mark) - 200:][:4000]}"


def assert_same(actual: bytes, expected: bytes | bytearray, what: str = "the data") -> None:
    """Names the first sector that differs, where pytest would print megabytes."""
    assert len(actual) == len(expected), f"{what} has {len(actual)} bytes, not {len(expected)}"
    if actual != expected:
        at = next(
            i for i in range(0, len(actual), 512) if actual[i : i + 512] != expected[i : i + 512]
        )
        raise AssertionError(
            f"{what} differs in the sector at {at}: it starts {actual[at:at + 16].hex()}, "
            f"and should start {expected[at:at + 16].hex()}"
        )
