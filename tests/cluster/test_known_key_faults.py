"""Open bugs in who can come by a key. Each test ends with what should hold."""

from pathlib import Path

import pytest

from cluster import wait_until
from test_restore import OpenBug, require
from test_setup import Site

pytestmark = pytest.mark.xfail(strict=True, raises=OpenBug, reason="a known issue")


def test_a_hosts_machine_cannot_remove_a_disk_that_it_was_not_given(tmp_path: Path) -> None:
    site = Site(tmp_path)
    site.machines["a"].cli("init", f"a={site.addresses['a']}", *site.options("a"))
    site.join("d", "--address", site.addresses["d"], "--no-node")
    a, d = site.machines["a"], site.machines["d"]
    with site.running("a", "etcd"), site.running("a", "manager"):
        wait_until(lambda: a.cli("disk", "ls", status=None).returncode == 0, "the metadata")
        a.create("private", "1M")
        d.cli("disk", "rm", "private", status=None)
        is_kept = "private" in a.cli("disk", "ls").stdout
    require(is_kept, "any machine's key controls every disk")
