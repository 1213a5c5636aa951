# A VM with a token was refused for good on a host that it had migrated from

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** It happened within three moves, if the source closed as the destination first wrote.

**Cause.** The source's entry was dropped only if its connection had been seen to yield, and nothing else ever dropped a
token's entry.

**Fix.** A hold that is lost to its own token is marked as pardoned in the commit that takes it. It goes when its client
says goodbye, or when `disk migrate` names its host.

**Cost.** None.

**Test.** `tests/unit/host/tokens_test.cc`: `OneMigratesBackHoweverItsSourceEnded`.

**Rejected.** Having `disk attach` drop the entry too: the VM that a dead machine left behind has the same token, and
would be let back in.
