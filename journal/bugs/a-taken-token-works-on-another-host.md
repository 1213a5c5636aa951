# A token that was taken by force still worked on another host

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** The old VM's proxy was pointed at the new host, and its write was acknowledged there.

**Cause.** A hold names its host, and a token was looked up only among that host's entries.

**Fix.** A taken entry on any host refuses the token. A hold that was lost to the same token, by a migration or a start
elsewhere, is marked as pardoned instead, and refuses it on that host alone.

**Cost.** A VM whose disk was taken needs a new token on every host. 0.3.0 did not mark moves, so a token that moved
under it, and holds nothing at the upgrade, may need renewing once.

**Test.** `tests/unit/host/tokens_test.cc`: `OneThatWasTakenIsRefusedOnEveryHost`, `OneFollowsItsVmFromADeadMachine`.

**Rejected.** Refusing every token that has a taken entry: that strands each VM that moves with its token.
