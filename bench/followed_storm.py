"""Running a storm, and acting on its progress as it goes."""

from __future__ import annotations

import subprocess
import tempfile
from typing import Callable, Mapping, Sequence


def follow_storm(
    command: Sequence[str], env: Mapping[str, str], on_progress: Callable[[str], None]
) -> subprocess.CompletedProcess[str]:
    """The result's `stdout` is the report, and its `stderr` the last line of progress."""
    line = ""
    # A pipe that nobody reads meanwhile would not hold a large report.
    with tempfile.TemporaryFile("w+") as report:
        with subprocess.Popen(
            command, env=env, stdout=report, stderr=subprocess.PIPE, text=True
        ) as storm:
            assert storm.stderr is not None
            for line in storm.stderr:
                on_progress(line)
        report.seek(0)
        return subprocess.CompletedProcess(command, storm.returncode, report.read(), line.strip())
