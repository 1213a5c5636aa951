# Bringing 0.9.0 onto 0.8.4

## The problem

Two lines of work had left 0.8.0 (648e3e18): four releases of fixes, and the features of 9c983e1d. Both had changed 245 files of `src/`, and 0.9.0 had also renamed some sixty things.
A review by a model, by reading alone, found that the worst faults would merge without a conflict: see the table below.

## Options

| Option | For | Against |
|---|---|---|
| Bring the features one by one | Each lands tested | 0.9.0's own commits are gone, and every piece runs through `records.proto`, `manager.cc` and the flags of `rpc::Method`. Not tried |
| Apply main's fixes to 0.9.0 | Fewer lines to move | A fix that is forgotten is a released promise broken, and 0.9.0 had eased some twenty of the tests that would show it. Not tried |
| **One merge, after giving main the new names** | Main's tests stay the judge | Nothing runs until all of it compiles |

9c983e1d is an ancestor of main, which went back to 0.8.0's tree after it. So git calls it merged. The three trees were committed again, with 0.8.0 as the parent of both.

**The names were found, not listed.** A script compared the tokens of 0.8.0 and 0.9.0, and took each word that was replaced by one other. Seventy or so had one meaning everywhere. The rest, such as *settle*, *hold* and *errand*,
were replaced only in the 106 files where they had one successor. It renamed both the base and main, so that a rename was no change on any side. That left 230 conflicts in `src/`, against the 269 that the review counted.
Main's new files got only the first kind, and a handful of names had to be mended when they did not compile.

## What merged cleanly and was wrong

| Fault | Cure |
|---|---|
| Level 5 meant two things | Tenants are level 7, and its record has a version byte that 0.8.4's managers refuse |
| Tenant 1 was both a customer and the key after `key replace` | `packing::customer_of` and `current_key_tenant` |
| `key rotate` after `key replace` destroyed the only key | Rotation is left out. Tenants' keys are wrapped by `default`'s |
| The gate knew only what a host of 0.8.0 does | A rule for every field, and a test that fails on a field with none |
| `check` and the cleaner undid two fixes | Main's loop and weighing, inside 0.9.0's |

**Reading missed at least eight more, which only running showed.** A migration's destination got no keys. Managers could not echo a host that has a credential, so takeovers failed. A tenant's reads from the log hung.
Refuting an old etcd waited for the copy that it contradicts. Two blank logs kept managers from serving, and a pool with a bad index deadlocked with the copy. A host's commit of several disks was refused. A command that a recovery had lost was reported done.
Most lie where one side's new wait or right meets the other side's new path.

The first whole run after it linked failed 36 of 924 cluster tests, and some test in each of the 32 shares of `host_test`. Twenty minutes later three cluster tests and two unit tests were left, apart from faults of the set-up.

## Wrong guesses

- *That unoptimised builds would make the work quick.* Half of a file's time is its headers: one took 8.2 s at `-O2`, 6.7 at `-O0` and 3.8 to parse, and another 9.8, 6.0 and 5.3. What costs is a change to a common header or a `.proto`, which is four minutes of 32 cores.
- *That the tests of real clusters need cores.* Several suites at once waited for the one disk, a third of the time. With their files in memory the suite took 12 minutes and not 21, though with 20 workers and not 12.
- *That the modes could be deleted straight after the merge.* Restores and old releases were. `open_by_name` and a lone or self-run etcd were not begun: most cluster tests use them, and there was no time for two more whole runs.

Left out on purpose: `key rotate`, Vault and tenants' windows. Their code is in 9c983e1d.
