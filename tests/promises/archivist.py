"""An operator who backs up the desks' snapshots, and restores them under new names."""

import itertools
import random
import threading
from pathlib import Path

from .meddling import draw
from .record import DONE, IMPORTING, REFUSED, UNANSWERED, Command
from .site import Site, any_of


class Archivist(threading.Thread):
    """Its commands need a host on this machine. No name of a disk or a file is used twice."""

    def __init__(self, site: Site, name: str, seed: float) -> None:
        super().__init__(daemon=True, name=name)
        self._site, self._pond, self._rng = site, site.pond, random.Random(seed)
        self._files = (site.folder / f"{name}-{number}" for number in itertools.count())

    def run(self) -> None:
        for number in itertools.count():
            if self._site.calm.wait(self._rng.uniform(1, 4)):
                return
            disk = f"{self.name}-{number}"
            self._rng.choice([self._series, self._series, self._image])(disk)
            for _ in range(5):  # Its host may not yet have seen the last reader go.
                if self._site.unmake("disk", "rm", disk) or self._site.over.wait(0.3):
                    break

    def _image(self, disk: str) -> None:
        kind = ["--format", self._rng.choice(["raw", "qcow2"])]
        for snapshot in any_of(self._site.snapshots, self._rng):
            file = self._export("export", snapshot, *kind)
            if file and self._import("import", disk, file, *kind) != REFUSED:
                self._read(disk)

    def _series(self, disk: str) -> None:
        """Restores each backup in turn. One that is refused must change nothing."""
        copies, exists, doubt = [], False, False
        for name, file in self._back_up().items():
            if doubt:
                file.unlink()
                continue
            copies.append(f"{disk}@{name}")
            outcome = self._import("import-diff", disk, file)
            doubt = outcome == UNANSWERED  # It may yet happen, at any time.
            exists |= outcome == DONE
            if outcome != REFUSED:
                self._read(copies[-1])
            if exists and not doubt:
                self._read(disk)
        for copy in copies:
            self._site.insist("snapshot", "rm", copy, "--force")

    def _back_up(self) -> dict[str, Path]:
        """A full backup and then diffs, mostly within one disk, by their snapshots' own names."""
        base, files = "", dict[str, Path]()
        for _ in range(4):
            fresh = [name for name in self._site.snapshots.copy()
                     if name.partition("@")[2] not in files]
            kin = [name for name in fresh if name.partition("@")[0] == base.partition("@")[0]]
            for snapshot in any_of(kin or fresh, self._rng):
                if file := self._export("export-diff", snapshot, *(["--from", base] * bool(base))):
                    base, files[snapshot.partition("@")[2]] = snapshot, file
        return files

    def _export(self, verb: str, snapshot: str, *options: str) -> Path | None:
        file = next(self._files)
        command = self._command(verb, snapshot, str(file), *options)
        return file if command.outcome == DONE or file.exists() else None

    def _import(self, verb: str, disk: str, file: Path, *options: str) -> str:
        command = self._command(verb, disk, str(file), *options)
        file.unlink()
        self._pond.command("disk", "ls", IMPORTING, "--json")
        return command.outcome

    def _command(self, *words: str) -> Command:
        return self._pond.command("disk", *words, meddling=draw(self._rng, self._site.end))

    def _read(self, export: str) -> None:
        self._site.read_whole(export, self._rng.choice(list(self._pond.hosts)), 5)
