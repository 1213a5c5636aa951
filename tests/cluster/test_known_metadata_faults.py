"""Open bugs of etcd. Each test ends with what should hold."""

import ssl
import time

import pytest

from cluster import MILLPOND, Cluster
from test_restore import OpenBug, require
from test_upgrade import old, sizes  # noqa: F401

pytestmark = pytest.mark.xfail(strict=True, raises=OpenBug, reason="a known issue")


def test_an_older_releases_certificates_hold_on_a_clock_that_is_behind(
    old: Cluster  # noqa: F811
) -> None:
    old.kill_all()
    old.program = MILLPOND
    old.up()
    trusted = ssl.create_default_context(cafile=old.dir / "certs/ca.crt")
    since = ssl.cert_time_to_seconds(trusted.get_ca_certs()[0]["notBefore"])
    require(since < time.time() - 365 * 86400, "a manager that is a year behind cannot reach etcd")
