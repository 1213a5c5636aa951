# Tenants and cleaning, tried by one who did not write them

By a model, on real processes, on one machine under a load of 60 to 145. Nothing was timed.

## Found

| What | Now |
|---|---|
| [EIO from a flattened clone once its image's tenant was erased](bugs/a-flattened-clone-failed-reads-once-its-image-was-erased.md) | Mended |
| ["Finish the upgrade", while a manager was away](bugs/a-restarted-manager-took-an-absent-one-for-old.md) | Mended |
| The audit log called `unprotect` "protect", and a withdrawal "offer" | Mended |
| A clone's manager was killed. The repeat, with the same key, got `over_quota` with `outcome_unknown`, and the clone existed. Probably the first commit landed between the repeat's read and its count. The answer is true, but is stored, so no repeat learns more | Open. Seen once |
| An erasure that races with another tenant's reset to its image removes the tenant's disks, keeps the key and exits 3. The other disk reads right | Open, and safe |
| A process that opens by name, and has left a dead host, is refused after the disk's trip through the trash until it attaches | As the rule for names says |
| A tenant's audit log names the tenants to which an operator has offered its image | Left: it is their image |

No lost write, wrong byte or passed quota was seen, and no call reached another tenant's disks.

## What was run

`tests/promises` ran ten times for 240 s, on the program before these fixes: seeds 9101 to 9105 and 9201 to 9205. Three had racks, three began with 0.8.0 and two with 0.6.0. None had a storm.
They had 1,157 faults, and 383,901 checks that a write survives. Three runs had violations, all of documented behaviour that the judge did not know: a clone inherits limits, and a name that only reads
gets EPERM once a migration's source has closed the disk. The judge knows both now, each with a planted violation, and passes all ten records.

`tests/cluster/provider.py` ran six times, for 100 to 300 s.
Before the fix 4 of 115 erasures gave EIO, and after it none of 170 in the two runs that had room. In two runs the audit log was matched with all 7,741 changes.
Each of the six met a row above, or filled its pool. A seventh, of 60 s on the final program, passed.
With pools of 120 and 152 MiB writes were refused. In the first, `disk flatten` said why and exited 3.
By reading only: flatten waits for a 32nd of the pool, but the cleaner keeps only a 16th of the spare room free. So in a pool that is over two thirds live, it may wait though garbage could make room.

By hand, with no fault found:

- 7,080 calls of every route, with another tenant's names in each field. Answers for a present and an absent disk were the same, and the other's lists did not change.
- A later tenant of a removed one's name got none of its tokens, stored answers, offers, usage or audit entries.
- Ten backups in a row across boots, a resize, two flattens, a rollback and a reset restored exactly. A boot added no byte to a diff, and block status at 64 TiB ended in one hole.
- 16 erasures raced clones and resets. Two more had a node killed or frozen, and the name was used again before it returned.
- Two rotations passed while a manager with its own key file was dead, and two while it was frozen. After `key restore` it alone opened every disk.

Not tried: resets at a stop under libvirt, Vault, and `snapshot create-each` of many disks under faults.

## Tests that had been changed

These were read, and not run against broken code.

| Test | Verdict |
|---|---|
| `_in_force` in `ownership.py`, and `pond.py` | As strict, but for one write that was under way, and only if the cancel said that it came too late |
| `dev.py`: `open_by_name` off wherever the release has the setting | As strict |
| `GiveUpTheirRoomThoughAHostHasMissedTheMove` | As strict. The added wait follows the writes' limits, and only stages the expected failure |
| `ALogThatRestartsInTheMiddle…` kills the third host | The same assertion. That keeps the takeover half done, which is its point |
| `overload-packed` | Right, but lower: 3% for tables and maps no longer shrinks with the data, so the yardstick fell by 8% |
| `shallow-links` postpones the image's third copy | The same limits, and the copy had been outside the timed part before. But no drill now says that such a copy costs guests on full links 2 to 4 points |
| The rules' breaks, the simulator's judges, and the other unit and cluster tests | Follow renamings, or add checks |

`Failover.IsNotHeldUpByAManagerThatFreezesAsItBegins` is unchanged, but passes by luck. Two more reads at a manager's start made it fail. At 50 moments the disks then moved after 1,100 to 1,740 ms, and it allows 1,200.
I guessed at the growing pause between looks, and looked again as soon as a manager was unfit. That made it worse: 4 of 25 moments passed, against 11. The likely cause is that a host waits a second for a call to the frozen manager.
