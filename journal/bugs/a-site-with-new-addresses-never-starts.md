# A site whose addresses had all changed never started

**Found by.** A trial that moved three machines to another subnet, and followed each message.

**How it showed.** With new certificates and every role running, etcd had no quorum. It keeps its peers' addresses in its own data, and
changing them takes a quorum. The logs advised starting members that ran, and each host advised `node remove`.

**Fix.** No new mechanism. `metadata recover` has members with no quorum start empty, under the configured addresses, and nodes offer their
copies wherever they now are. The command took about 15 s. A member that sees another list most members at unknown addresses now names that
command, and so does `status`. The host's refusal says to start its node first. docs/install.md has the three steps.

**Rejected.** `--force-new-cluster` on one member and adding the others again: it trusts one disk, which may be old. Keeping such a member
from starting: an address that is only spelt differently, as a name, may still reach its peers.

**Left.** The certificates are copied by hand, since `join` replaces no secret.

**Test.** `test_a_site_whose_addresses_have_all_changed_serves_again`.
