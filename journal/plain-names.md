# Plain names

A review by a model found words with up to six meanings, and others that explain nothing. Older entries here keep the old words, so this table translates them.
No stored format, wire number, setting, JSON field or metric changed. Five probes and two flags of benchmarks followed their words.

| Was | Is | For |
|---|---|---|
| witness | witness | Only a log that can vouch for an epoch |
| | reporter | A node whose word on a host counts |
| | sentinel | The record by which a commit's fate is found |
| | canary; bystander | A disk that a storm never writes; a node that the simulator isolates |
| settle | settle | Only copying from log to pool |
| | `is_ready`, complete | Promises and calls |
| | drain, unsynced | The log's queue, and bytes not yet durable |
| | resync; decide; final | A group; a takeover's history; a segment that can no longer be committed |
| | `--warmup` | `bench/overload` |
| tenure | ownership | It read like *tenant*. `Tenancy` stays where it does mean a customer |
| hold | `Ref`; back-off | A disk's place on a loop; a failover's delay |
| casting, mould | `NewDisks`, prototype | |
| bustle, appetite | `GuestActivity`, `WriteRate` | |
| herald, leeway | `ChangeNotifier`, `Headroom` | |
| bay, hollow | `DriveSlot`, incomplete | |
| seat, dice | user, `Rng` | The storm |
| pardon, sequels | `note_success`, `ReadAhead` | |
| squad | swarm | *Group* has its meaning already |
| haggling, commons, lobby | `OptionExchange`, `ServerState`, `PreAuthQueue` | |
| luggage, stillness, conduct | `MovingDisk`, `Quiescence`, `Activity` | |
| applicant, estate, attendant | `HostCaller`, `TenantAssets`, `VmWorker` | |
| parcel, haul, errand | What each holds, such as `WriteRequest` | |

A script made the changes, word by word, so that it could be run again on whatever had landed meanwhile. It warned where a new name was in a file already, which was so twice, and harmless.

**Not done,** because the nodes' copy of the metadata was being built in the same files: `Liveness::settled`, `Chronicle`, `Librarian`, `Bulletin`, `Lookout`, `Workplace`, `Shuttle`, an era's *calendar*, and
*witness* and *settle* in `manager/etcd`, `watched_store` and `node/role`.

## Ideas that are written several times

Against 32ef1da, at a1205747, none of the five guards against late commands and none of the seven followers of etcd had been merged or removed. Going by their headers, no two are the same code, so none was merged here:

| Guard | Covers |
|---|---|
| Eras | An attempt that its client gave up |
| Askers | A client that was killed, and so ends no era |
| Receipts | A commit that is sent again after its result was removed |
| Withdrawals | An NBD client's opening, which has no era |
| Deadlines | An order that was held up, as a failover's, which has none either |

`Mirror` keeps long listings, and `Ledger` says which keys changed. `Roster` reads the members when told of a commit. `Bulletin` serves a `Catalogue`, which hosts use too.
Each `Census` is a different summary. One ordered feed of changes could serve them all, but that changes when each learns of a commit, so it is a redesign.

## Commits that were cited and are gone

Thirteen entries cited 42 commits that had been squashed into 3f3b421. Their objects are gone, so they are now called drafts. Two tables of `docs/scale.md` that rested on them moved to the journal.
