"""A pytest plugin that turns a hang into a failure, with the stack of every thread."""

import faulthandler
import os
import signal
import threading
from typing import Iterator

import pytest

# For each of a test's set-up, body and tear-down. No test asserts speed.
LIMIT = float(os.environ.get("MILLPOND_TEST_LIMIT", 480))
STDERR = pytest.StashKey[int]()


def pytest_configure(config: pytest.Config) -> None:
    # What is captured would be lost with the process.
    with config.pluginmanager.getplugin("capturemanager").global_and_fixture_disabled():
        config.stash[STDERR] = os.dup(2)


def fail(*_: object) -> None:
    faulthandler.dump_traceback(2)
    pytest.fail(f"it has run for over {LIMIT:.0f} s")


@pytest.hookimpl(hookwrapper=True)
def limit(item: pytest.Item) -> Iterator[None]:
    # The alarm repeats, since the test may hang again as it unwinds.
    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGALRM, fail)
        signal.setitimer(signal.ITIMER_REAL, LIMIT, LIMIT / 8)
    # Python runs no handler during a call to C. So this ends the worker, and xdist starts another.
    faulthandler.dump_traceback_later(1.5 * LIMIT, exit=True, file=item.config.stash[STDERR])
    yield
    signal.setitimer(signal.ITIMER_REAL, 0)
    faulthandler.cancel_dump_traceback_later()


pytest_runtest_setup = pytest_runtest_call = pytest_runtest_teardown = limit
