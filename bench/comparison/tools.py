"""Running programs, and building those that are measured."""

from __future__ import annotations

import os
import subprocess
from pathlib import Path
from typing import Mapping

REPOSITORY = Path(__file__).resolve().parents[2]
MIB, GIB = 1 << 20, 1 << 30
EARLIER = {"baseline": "e7bae3b", "before-redesign": "86c1b63"}  # see journal/baseline.md


class Failure(Exception):
    """One measurement could not be made. The others go on."""


def run(*command: object, env: Mapping[str, str] | None = None) -> str:
    """Returns the program's standard output."""
    words = [str(word) for word in command]
    try:
        result = subprocess.run(
            words, capture_output=True, text=True, env={**os.environ, **(env or {})}
        )
    except FileNotFoundError:
        raise Failure(f"{words[0]} is not installed") from None
    if result.returncode != 0:
        said = (result.stderr or result.stdout)[-1000:]
        raise Failure(f"{' '.join(words[:4])} exited with {result.returncode}: {said}")
    return result.stdout


def write_zeros(file: Path, offset: int, size: int) -> None:
    place = [f"of={file}", "bs=4M", f"seek={offset}B", f"count={size}B"]
    run("dd", "if=/dev/zero", *place, "oflag=direct", "conv=fsync,notrunc")


def commit_of(revision: str) -> str:
    try:
        return run("git", "-C", REPOSITORY, "rev-parse", "--short", f"{revision}^0").strip()
    except Failure:
        raise Failure(f"this checkout has no {revision}: try `git fetch --unshallow`") from None


def build(revision: str, target: str, scratch: Path) -> Path:
    """Builds from a commit, whatever the working tree holds. A second call reuses the first's."""
    commit = commit_of(revision)
    source = scratch / f"source-{commit}"
    if not (source / "build" / "build.ninja").exists():
        source.mkdir(exist_ok=True)
        archive = source / "source.tar"
        run("git", "-C", REPOSITORY, "archive", "--output", archive, commit)
        run("tar", "-C", source, "-xf", archive)
        run("cmake", "-G", "Ninja", "-S", source, "-B", source / "build")
    run("ninja", "-C", source / "build", target)
    return source / "build" / target


def build_floor(source: Path, scratch: Path) -> Path:
    run("g++", "-std=c++20", "-O2", source, "-o", scratch / "floor", "-luring", "-lisal")
    return scratch / "floor"
