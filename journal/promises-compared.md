# The promises of 0.4.0 against those of 0.3.0

A model that wrote neither read the manual's changes from `ca461ac` to `7743f4e`, line by line, against a list of all that 0.3.0 and the
design brief promised. The rule was that nothing may be weaker, and that a promise which is broken is a known issue, not an assumption.

## guarantees.md

| Promise | In 0.4.0 | Now |
|---|---|---|
| 1a | Had gained "a trim or zeroing of what holds nothing may be answered as a read is" | Its old words. Such a trim stores nothing, so it is no write on one copy, and its zeros are durable already. Making it wait for two nodes would slow `fstrim` in a full pool and protect nothing. The judge still holds it to the rule for reads |
| 5 | Depended on a new assumption, "Room for trims". That let a trim of 1 MiB or more get ENOSPC, which 0.3.0 did not, and the code does not | The assumption is gone. The promise names the two kinds that 0.3.0 excepted. The first words, "trims go on", cannot come back: see [trims.md](trims.md) |
| 3, 3a | Rested on the assumption that remote and proxied VMs have tokens. The brief says one writer, with no such condition | That half of "Clients" is gone. What breaks without a token is a known issue |
| Failed syncs, I/O errors, torn writes | Had dropped out of the other promises before 0.3.0, with no failure behind it | Back |
| 3a, 4c, 7c; "Logs", "Room", "Holds" | Stronger than in 0.3.0 | Kept |
| 3b, 7, 7c, 8, 8a, 9, 10; "etcd", "Clocks", "Progress" | As narrowed for 0.3.0. Their bugs are not fixed | Kept |
| All others | The same words | Kept |

## The other pages

These say less than they did. Each is the price of a fix, or a measurement.

| Page | Before | In 0.4.0 | Why |
|---|---|---|---|
| vms.md | With etcd down, attached disks can be opened | Only their holders can reconnect | A client with no stored hold [wrote into a reset disk](bugs/a-vm-that-opened-in-an-outage-writes-into-a-reset-disk.md) |
| vms.md, nbd.md | One process may have many connections | One for a token behind a proxy | [A tunnel's old write](bugs/a-tunnels-old-write-lands-on-a-newer-one.md) |
| vms.md | A token lasts until its disk is taken | A host that it has left may refuse it, and a VM that is killed behind a proxy keeps its disk | [holds.md](holds.md). Known issues |
| cli.md | A held disk can be renamed | It is refused | [It stranded the VM](bugs/a-rename-strands-a-running-vm.md) |
| overload.md | Hosts leave a slow node's log after 4 s | 15 s if its link is what is slow | [congestion.md](congestion.md) |
| overload.md | A late request goes to another node | With the budget spent, a write may first wait 1 s | The same |
| health.md | A node settles below 4 MiB/s | Only while it holds no guest back. The 15 minutes stand | The same |
| repair.md | A failed write starts a rebuild at once | After 3 s of trying | Passing errors |
| cleaning.md | Two bytes written for each new one | Measured 2.5 on small clones | The target stands, and is missed |

## Where the manual contradicted itself or the brief

The stronger text wins. Where the product does not keep it, that is a known issue.

| Subject | Settled as |
|---|---|
| A node with an old disk "catches up before it answers", yet "serves at once" | Both hold: it hands out only segments, which never change. guarantees.md now says so |
| Only two kinds of client get EPERM, yet so does a write to a snapshot | Promise 6 is about disks, and now says so |
| Opening needs etcd, yet attached disks opened without it; no hold in an outage; a clone's writes in a cache file; copied folders of etcd; no room set aside for a rebuild | Mended in 0.4.0, the last two in part |
| Small trims, in three wordings | One, in promise 5, which links to the table |
| One writer, but only with tokens | Known issue |
| Fresh reads and one writer, but only with sound clocks and no restored RAM | Known issue. The assumptions stay, since they say what then happens |
| 3 s for a failover, against 5 s, 30 s and up to 10 minutes by design | Known issue |
| 100 ms for a node, against "100 ms more than before", and the site's runs | Known issue |
| A refused command has no effect, yet may have detached an idle disk or changed its other names | Known issue |
| `detach --force` waits for no room, yet waits 5 s and then leaves the disk attached | Known issue |
| All recovers unaided, yet a failed sync takes a restart | Known issue |
| Never `ok` with no member of etcd or node to spare, yet `ok` with one member, and for seconds after a fault | Known issue |
| A removed image leaves the cache files, yet stays while two clones do | Known issue |
| A host keeps to its `memory`, yet some lies outside it | Known issue |
| No I/O error from a restart, yet QEMU waits only 300 s | Known issue |
| An import gives the image or a refusal, yet some damage shows in no format | Known issue; no fix is possible |
| Keys and encryption, against `encrypt = false`, the socket and the page; trials in /tmp; a temporary that was given a client or a snapshot; `disk attach` by the client itself; `detach --force`, which only suspends a hold | No contradiction: each is an operator's own choice, and its page says so |
| Two copies put back to old disks; a restore of the metadata; a part of an unanswered write in a snapshot | Beyond the brief, which speaks of one node and of acknowledged writes. The first two are known issues all the same |
| A takeover "without a full scan" | architecture.md describes it. No numbered promise or test measures what it reads |

## 0.8.4 against 0.8.0

Three fixes had written their price into guarantees.md. Each row has its old words again.

| Row | Had gained | Now |
|---|---|---|
| Progress | A starting manager needs the nodes of all but one failure domain | A known issue, with two tests that are expected to fail |
| 3c | A client loses its disk when the metadata goes back or a loss is accepted | Both lie outside the assumptions, and are told there and among the known issues |
| Lost storage | Wiped nodes may wait for `node replace-log` | 0.8.0 said so of a blank log already, under "Your data" |

## 0.9.0 against 0.8.4

Read row by row against `e4c7977c`, by a model that wrote neither. No row had to be restored: each that says less was decided before the work began, or names only a new feature.

| Row | In 0.9.0 | Why it may |
|---|---|---|
| 3c | `disk accept-loss` and a forced recovery also take a disk | Decided. Both lie outside the assumptions, and did so before |
| 4 | The snapshots of `create-each` do not share an instant | The command is new |
| 7a | A host detaches a disk that has had no client for a minute | Decided, so that an orderly stop leaves no disk waiting for a dead node. No client notices |
| 8a | Needs an empty trash | The trash is new, and off by default |
| Restored metadata | Is now a forced recovery, with the same promise and two more | `metadata restore` was deleted |
| Who gets in; "Trust" | Also holders of a host's credential or a token | Both are new, and may do less than the key |
| Bounded garbage | An idle pool under half full follows a budget | Decided. The upgrade steps say so |
| "Room" | Assumes room for a whole failure domain | It is now kept back by default. More is rebuilt, and guests get less |
| "Progress" | Opening a disk needs pools that can be written in two domains | Decided, as the price of the nodes' copy of the metadata |
| "Progress" | After a power cut, managers wait for nodes, and disks in use for their logs | Two known issues of 0.8.4 that were kept on purpose. The second [has no sound cure](ended-epochs.md#disks-that-were-being-written-have-no-sound-cure) |
| 3d, 4d; the loss of all of etcd; quotas, erasure, the audit log, credentials, restore points, schedules, mapped devices | Stronger or new | |
| "The bucket", "Erasure" | New assumptions | They limit only new promises |
| All others | The same words | |
