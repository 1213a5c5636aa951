# 0.9.0 is kept, and not released

This was so from 0.8.1 to 0.8.4. [merging-0.9.md](merging-0.9.md) tells how it came back.

**Where it is.** Commit 9c983e1d has its whole tree. Its own commits, of which the last was 09b45711, were not kept, so the hashes in its entries cannot be checked out.
The next commit goes back to the tree of 0.8.0, but for this journal.

**Why.** It is features and speed work: tenants, an HTTP API, backups to S3, a second site, `metadata recover`, hosts' credentials, and plugins. Its storm measured slower than 0.6.0's, CI refused it twice,
and independent tests had meanwhile found lost data in 0.8.0. Those bugs come first, on the smaller tree.

**These entries describe work that is not in the product yet:** all that `git diff 648e3e18 9c983e1d -- journal` adds, but for the fixes below.

## Its open bugs

- `backup restore --all` and `backup promote` leave out, in silence, a renamed disk whose name was used again.
- A backup moves its snapshot to the end of `snapshot ls`, so of two in one second a standby can take the older.
- `backup restore` cannot reach the older of two points with one name. A standby keeps a renamed disk twice. A rehearsal that backs up into the same bucket can draw a standby after it.
- An etcd that was put back is served, with four or more domains, if only old nodes run. `metadata restore` undoes `host revoke`.
- The simulator's seed 28 once failed after a recovery, with "may not write to a layer without a grant".
- The write p99 of 1,200 desktops was 15 to 737 ms, against 5 to 217 for 0.6.0. A lost rack's desktops waited 21 s. A tenant's share of full links is 0.1 for reads.
- It promises less than 0.8.0: idle cleaning has a budget, and opening a disk needs writable pools in two domains.

[targets-0.9.md](targets-0.9.md) has the targets that it missed, and [last-check-0.9.md](last-check-0.9.md) the tests that it eased.

## Its fixes that were taken

Each came with its test, which fails on 0.8.0.

| Bug | Entry |
|---|---|
| Commands failed while managers restarted | [commands-starved-while-managers-restarted](bugs/commands-starved-while-managers-restarted.md) |
| A frozen manager held up a failover | [a-frozen-manager-held-up-a-failover](bugs/a-frozen-manager-held-up-a-failover.md) |
| Hosts with new images swamped the managers | [scale-runs](scale-runs.md#why-the-managers-gave-out): the one load of a chain, and the rate of boot sets |
| Writes that compress passed a full pool | [compressed-writes-passed-a-full-pool](bugs/compressed-writes-passed-a-full-pool.md) |
| A false warning of a firewall | [a-dead-node-was-taken-for-a-firewall](bugs/a-dead-node-was-taken-for-a-firewall.md) |
| A test's drive mixed up writes | [a-tests-drive-mixed-up-writes](bugs/a-tests-drive-mixed-up-writes.md) |
| Drills that missed on some seeds | [a-rush-overshot-the-end-of-a-log](bugs/a-rush-overshot-the-end-of-a-log.md), [a-quiet-log-stops-lending](bugs/a-quiet-log-stops-lending.md), [hosts-trade-one-full-spare-for-another](bugs/hosts-trade-one-full-spare-for-another.md), [settling-went-on-after-it-was-given-up](bugs/settling-went-on-after-it-was-given-up.md) |

The socket that QEMU 10 cannot name was taken too, though only that QEMU shows it. The abort on Debian 13 was already mended in 0.8.0: see [platforms.md](platforms.md#debian-13).

Left as speed work: keeping light disks on one loop, rationing searches of a full cache, the bound on hosts' calls, and reads that yield only at the start of a rush.
Left for now: pacing guests in the last eighth of a pool, which rests on 0.9.0's cleaner.
