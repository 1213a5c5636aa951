"""The file system of write_cache.cc, laid over one process's folder."""

import os
import shutil
import subprocess
from pathlib import Path

from .pond import PROGRAM

LAYER = PROGRAM.parent / "tests" / "write_cache"


def can_mount() -> bool:
    return os.access("/dev/fuse", os.R_OK | os.W_OK) and bool(
        os.geteuid() == 0 or shutil.which("fusermount3"))


class WriteCache:
    def __init__(self, folder: Path) -> None:
        folder.mkdir(mode=0o700, exist_ok=True)
        for_other_groups = ["-o", "allow_other"] if os.geteuid() == 0 else []
        self._process = subprocess.Popen([LAYER, *for_other_groups], cwd=folder, text=True,
                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                         process_group=0)
        self.beneath = Path(f"/proc/{self._process.pid}/cwd")
        assert self._process.stdout and self._process.stdout.readline() == "mounted\n"

    def order(self, line: str) -> int:
        """Returns how many sectors it harmed."""
        assert self._process.stdout
        print(line, file=self._process.stdin, flush=True)
        return int(self._process.stdout.readline())

    def remove(self) -> None:
        """All that was written stays."""
        self._process.communicate()
