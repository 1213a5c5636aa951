# Removing what a dead command left

## The problem

An import fills a disk named `importing-…`, and an export reads a snapshot named `exporting-…`. Only the
command removed them. The check on real processes found one import in 442 that failed while every process
was down, and left its disk for ever. SIGKILL did the same, and a leftover snapshot also blocks `disk rm`.

## Options

- **Remove by name and age.** Not built. Users may choose such names, and an import may take hours.
- **An etcd lease.** Not built. Its expiry erases keys with no compare, and a disk needs its owner to let go
  and its layer to be finished.
- **Only the NBD connection as a sign of life.** Not enough. There is none before the copy and after it, and
  no record shows the readers of a snapshot.
- **A renewal in the disk's record.** Not built. The owner's commits compare that record and would lose to
  it, and finding the temporaries would take a scan of every disk and snapshot.
- **A record of its own, `temporary/INTENT`.** Chosen. It is created in the commit that creates the disk or
  snapshot, so a late commit cannot make one without the other. The list is nearly always empty.

## Why it is safe

Time chooses when a manager tries, and nothing else. The removal expects the revisions of the mark and of the
disk. The commit that finishes an import changes both, so only one of the two is applied.

A manager of 0.1.0 finishes an import and leaves the mark. So a mark counts only while the disk has the name and
the intent that it records. The command chooses that intent, and names it when it finishes or cleans up. One that
wakes from a pause therefore cannot rename or remove a namesake.

Managers count eight looks, 2.5 s apart, that show the same revision, and start again when a look fails. A clock
would have run on through an outage in which nobody could renew. The command renews every 2 s from a thread of its
own, since `import-diff -` may wait for its input for any time.

The reaper never cuts a client off, so it is no stronger than `disk rm`. That makes a surviving `qemu-img` a leak,
and it is now killed with its parent. Nothing is reaped while deletion is stopped after a restore.

## A mistake

At first every removal and rename erased the mark of its disk's intent, whether or not there was one. The clones of one
command share an intent, and commits that change one key cannot share a batch. Removing 200 clones went from 0.1 s to
4 s, and removing 2,000 timed out. A disk now records that it was made temporary.

## What it does not cover

NBD opens by name. If a command is paused and reaped before it has connected, and somebody then creates a disk with
its random name, the command writes to that disk before it fails.
