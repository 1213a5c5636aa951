# A restore brought back access that had been withdrawn

**Found by** a model that followed the manual: `token create`, `metadata backup`, `token rm`, `metadata restore`, and the token worked again.

**Cause.** Only the metadata says who has access, and nothing outside it says what was withdrawn after a backup.

**Fix.** The leap, which every store that has gone back makes before it serves, erases every token. So it covers `etcdctl snapshot restore` and a store that goes back by itself too.
Each commit expects the leap's record, so a slow manager cannot erase a token that is made afterwards. To stamp tokens with their leap would have needed a new field, and left dead records.

**Not mended.** `host revoke` and `host allow --remove` are undone likewise, and `metadata restore` now says to repeat them. To end every credential and pattern would keep all VMs down
after a restore until each hypervisor had been invited again. Nodes could keep revocations on their drives, as they keep the lineage; that is a new stored form, and was not tried.

**Also.** A host's patterns outlasted `host revoke` and `host remove`, so the next host of that name inherited them. Both commands now erase them in their own commit.
`status` advised starting a revoked host, and the audit log named these commands by their requests and keys.

**Test.** `tests/cluster/test_withdrawn_access.py`, in which the two cases that are not mended are expected to fail.
