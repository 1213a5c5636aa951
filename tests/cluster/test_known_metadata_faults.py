"""Open bugs of etcd. Each test ends with what should hold."""

import ssl
import time

import pytest

from cluster import Cluster, run
from test_restore import OpenBug, require


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 12")
def test_an_older_releases_certificates_hold_on_a_clock_that_is_behind(cluster: Cluster) -> None:
    cluster.kill_all()
    # Release 0.6.0 dated them from their making.
    authority = cluster.dir / "certs/ca.crt"
    authority.write_text(run("openssl", "x509", "-in", authority, "-days", 36500,
                             "-signkey", authority.with_suffix(".key")).stdout)
    cluster.up()
    trusted = ssl.create_default_context(cafile=authority)
    since = ssl.cert_time_to_seconds(trusted.get_ca_certs()[0]["notBefore"])
    require(since < time.time() - 365 * 86400, "a manager that is a year behind cannot reach etcd")
