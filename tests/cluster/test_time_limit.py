"""A test that hangs fails, and shows where."""

import os
import sys
from pathlib import Path

import pytest

from cluster import run


@pytest.mark.parametrize("blocked", ["", "signal.SIGALRM"])
def test_a_test_that_hangs_fails_with_its_stack(tmp_path: Path, blocked: str) -> None:
    (tmp_path / "test_it.py").write_text(f"""
import pytest, signal, threading, time_limit

@pytest.fixture
def hurried():
    time_limit.LIMIT = 2

def test_for_ever(hurried):
    signal.pthread_sigmask(signal.SIG_BLOCK, [{blocked}])
    threading.Event().wait()
""")
    env = dict(os.environ, PYTHONPATH=str(Path(__file__).parent))
    ended = run(sys.executable, "-m", "pytest", "-p", "time_limit", status=1, cwd=tmp_path, env=env)
    assert "line 10 in test_for_ever" in ended.stdout + ended.stderr
