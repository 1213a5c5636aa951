"""A proxy between one connection and a host's socket, which can die, or deliver late."""

import signal
import socket
import subprocess
import threading
from pathlib import Path


class Tunnel:
    """`near` is the client's end."""

    def __init__(self, path: Path) -> None:
        self.near, far = socket.socketpair()
        self.near.setblocking(False)
        with far:
            self._process = subprocess.Popen(
                ["socat", "-s", f"FD:{far.fileno()}", f"UNIX-CONNECT:{path}"],
                pass_fds=[far.fileno()], stderr=subprocess.DEVNULL)
        self._stall = 0.0

    def kill(self) -> None:
        self._process.kill()

    def stall(self, seconds: float) -> None:
        """What is sent from now on arrives that long after the client has given up."""
        self._stall = seconds
        self._process.send_signal(signal.SIGSTOP)

    def close(self) -> None:
        threading.Timer(self._stall, self._drain).start()

    def _drain(self) -> None:
        self._process.send_signal(signal.SIGCONT)
        try:
            self._process.wait(2)
        except subprocess.TimeoutExpired:
            self._process.kill()
            self._process.wait()
