# The audit log

**Rule.** Every change has its entry in the same commit. Designed by a model; of the alternatives below, none was built.

## Where an entry is put

Every command commits through one store, so a wrapper there adds the put. It works out the subjects from the keys that the commit changes, and the arguments by reflection.
An entry written by each command would read better, but every new command could forget it. Flattening, bulk snapshots and the trash were written at the same time as this, and their commits had entries with no code of theirs.

A host commits a snapshot or an attachment on a manager's order. Each such commit already expects the command's era, so the entry travels with the era, and `expect_era` puts it.
The price is that one command can have several entries: a removal has one for the host's release and one for the erasure.

`sim/cluster/unlogged_change.cc` compares the store before and after every commit of every seed. It fails if a disk or snapshot was made, removed, renamed, resized, limited, reset or
attached, and no entry in that commit names it. It was seen to fail on unit tests that erase a snapshot's record by hand, so it runs only where guests are judged.
`tests/rules/breaks/audit.toml` has the two breaks. Without the put in `expect_era`, 12 of 12 seeds failed; with it, 200 of 200 passed.

## Order without contention

A counter in each commit would serialise all commands, and etcd's batches cannot hold two commits that write one key. Keys by time let a late commit land behind a follower's cursor.
So an entry has a random key, and its place is its revision. etcd cannot list by revision without reading every key, so a manager moves the oldest hundred into a page, in one commit.
Page N holds entries 100 N + 1 to 100 N + 100, and the rest follow by revision. An entry's number is thus known from its commit on, never changes, and has no gaps, although nothing stores it.

## Size

Pages are compressed with zstd, and the oldest go once all take 64 MiB. An entry for a change of labels takes 23 bytes. A limit by age would not bound the size. A tenant that changes labels flat out shortens everybody's history, and `--follow` is the remedy.
