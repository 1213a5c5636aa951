"""Known issues in what commands say. The test of one that is still open is expected to fail."""

import pytest
from cluster import Cluster
from test_restore import OpenBug, require
from test_tenants import Tenant


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="see docs/known-issues.md")
def test_a_tenants_audit_log_names_no_other_tenant(shared_cluster: Cluster) -> None:
    vendor, customer = Tenant(shared_cluster, "vendor"), Tenant(shared_cluster, "customer")
    vendor.make("golden", b"g" * 512)
    vendor.cli("image", "offer", "golden@v1", "--to", customer.name)
    log = vendor.cli("audit")
    assert "image offer" in log
    require(customer.name not in log, "it names the tenant that got the offer")
