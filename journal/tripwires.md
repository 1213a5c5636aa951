# Letting the nodes' kernels confirm reads

Confirming was over half of a recorded boot's wait, mostly for the logs' threads to get a core. No sound rule avoids [the round trip](confirming-reads.md), but the far kernel can make it.
82c71333 and fdb828d1 have *tripwires*: a bare TCP connection to each log, which a fence cuts. Their docs/dev/formats/tripwires.md has the argument for promise 2.

**They are reverted, since guests gained nothing between separate machines.** That was one of three conditions, set beforehand.

## Between machines

Four storage machines of three cores, and two of six for hosts. Their network is a tunnel that runs on those cores, with a round trip of 2 to 4 ms, so a kernel's acknowledgement waits for a program too.
"Off" is the same build with no log near enough. No byte was wrong.

| 90 recorded boots, in the order run; each machine | Off | On | Off | On |
|---|---|---|---|---|
| Reads that a tripwire confirmed, % | | 95; 0 | | 90; 18 |
| A desktop's wait, s | 10.0; 12.3 | 7.9; 16.0 | 7.7; 15.7 | 9.0; 14.8 |
| That, in thousands of bare round trips | 4.7; 4.5 | 4.4; 3.9 | 4.2; 5.2 | 4.4; 4.2 |
| Write p99, ms | 8.7; 11 | 7.6; 16 | 6.9; 13 | 11; 18 |
| All logs' CPU in the first 10 s, s | 5.1 | 3.0 | 5.0 | 3.0 |

The network changed more between runs than the wait did. So half of each machine's hosts then ran each build, in one synthetic storm. These are the four cases in which most reads went by tripwire:

| Mean, ms: on; off | | | | |
|---|---|---|---|---|
| Reads | 1.97; 1.93 | 2.23; 2.44 | 2.97; 3.35 | 4.41; 4.55 |
| Writes | **3.56; 2.35** | **3.43; 3.02** | 3.81; 4.03 | 5.42; 5.57 |

Where none did, the two halves differed by up to 17%, so none of the reads' gains counts. The slower writes were not traced. On one machine, 480 synthetic desktops had a write p99 of 7.7 to 8.0 ms with tripwires and that day's other changes, and 5.7, 6.8 and 15 without any.

Logs did save two fifths of their CPU. A real network of 0.1 ms was not to be had, and there the gains below may hold. Try that before building them again.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Who may acknowledge | Both kernels sign each segment with a random key, by TCP's MD5 option. A proxy is shut out for good, even one that comes into the path later | The plan had the host overfill the log's window once, and then compare counts. That cannot see a proxy that arrives while the host is paused. Not built. The comparison remains, to find a stack that does not sign |
| The port | The log's own. A tripwire is known by its segment size, and gets its key once it is connected | A second port, which firewalls would have had to open |
| A former process's sockets | They bear the node's id, and a start waits until the kernel lists none. They also keep the port | The port alone, which misses a start on another port |
| Noting the terms | A call when a read names a new disk | Naming the tripwire in every renewal, which costs idle hosts too |
| A cheaper authenticated answer | | A model with datagrams saved 7 of 46 µs (9b53430e): the wake-up is the cost. A filter in the kernel would need privileges. Neither was tried again |
| Letting a fetch or a write confirm | | Not built. A write that was sent before the read came proves nothing, and about 85% of a boot's reads of an image fetch nothing |

## Gains

fio read cached blocks through one host, which was in a network namespace of its own. A relay between two TUN devices delayed each packet, and connections were encrypted.
That relay does the far kernel's work on its one core, a packet after another, which counts against tripwires. Each figure is one run of 1.5 s. "Before" is d517da58.

| Delay each way | Reads | Median/p99 before, µs | With tripwires | CPU before, µs a read: host; nodes | With tripwires |
|---|---|---|---|---|---|
| 25 µs | One each ms | 305/1,810 | 237/586 | 125; 102 | 118; 23 |
| | Depth 1 | 228/1,106 | 196/553 | 81; 56 | 86; 7 |
| | Depth 16 | 358/1,270 | 297/799 | 11; 6 | 13; 1 |
| 250 µs | One each ms | 889/2,474 | 782/2,179 | 188; 187 | 189; 43 |
| | Depth 1 | 766/2,245 | 692/1,794 | 119; 98 | 114; 18 |
| | Depth 16 | 913/2,179 | **971**/1,712 | 17; 9 | **27**; 1 |
| 100 µs, with busy programs on the nodes' two cores | One each ms | 391/1,483 | 309/**3,785** | 90; 96 | 115; 29 |
| | Depth 1 | 371/1,106 | 297/**5,210** | 70; 57 | 105; 13 |
| | Depth 16 | 717/2,114 | 553/**3,817** | 14; 8 | 14; 1 |

The last three p99s were not explained. fio could share cores with those programs. A lone read takes about 520 bytes of the host's uplink against 350, and 165 of its downlink against 350.

240 recorded boots, on eight cores that compilers also used, waited 23.6 s against 36.2, with nodes' CPU at 25 µs a request against 39, and hosts' at 85 against 93. Those are single runs, minutes apart, and the machine
was overloaded: a quiet one gives about 5 s. So they do not show whether the trial's 2.5 s is reached.

## What failed

- **The first two segments of each tripwire were dropped, between namespaces only.** The kernel had signed them as one packet, to be divided later. Resending mended it after 0.4 s, and left a window of three segments. Each segment is now a record of its own.
- **Tripwires were paced.** One that begins under BBR stays so under Reno. Each second segment waited for a timer, which was a fifth of the host's profile. That took all the gain: 717 µs against 692 at a delay of 250 µs, for 163 µs of the host's CPU against 95.
- **At a round trip of 4 ms they gained nothing,** while still paced, and took more of the uplink: 167 bytes a read against 123, at depth 16. So logs whose quickest answer takes 1 ms get notices, as before. The limit was 5 ms at first.
- **With 0.5% of packets lost,** likewise, 99% of reads fell back to notices, since a lost segment is resent after 0.2 s. The median was 440 µs against 391, and 676 against 700 at depth 16.
- One break, which answered a question one pull too early, went unnoticed until the test let the tripwire fall quiet first.

## Tests

At 82c71333, `tripwires.toml` has ten breaks, and each failed its test. The simulator's seeds lose resets, let anchors outlive their process, and put hosts behind proxies. They do not stop a host's clock: `TripwiredAtRandom` does.
On real processes, a host was stopped with its clock while resets were dropped, its disk was written elsewhere, and it was woken beside stopped nodes. It gave no old bytes, also after the nodes had restarted, and with their anchors held by another process, on the same ports and on new ones.
The kernel's cut after 4 s of silence has no test.

The fixture `Confirming` and `Assumptions.ConfirmingAReadCostsNoMoreOnAHostWithManyDisks` count notices, and so ran where no tripwire could be laid.

## An independent test

A model that had not written them stopped a host with its clock, on real processes in namespaces of their own, had its disk written elsewhere, and woke it, mostly with only signed segments let through.
The old bytes came when nobody had taken the disk (8 of 8), and when the cut was disabled (1 of 1). They did not come in these trials:

| Trials | What happened meanwhile |
|---|---|
| 135, with tripwires in use | Takeovers: plain, two in a row, of 24 disks, or reaching only some logs. Logs stopped, killed or restarted, also with their anchors held open. A failover, migration, detach, reset, removal or new epoch. A middlebox that began to acknowledge. One to four loops, io_uring and epoll |
| 25 | A takeover while the call that ties the disk, or its answer, was delayed |
| 18, in which every read got a notice | NAT, a plain proxy, one that keeps both addresses, the signature stripped, small segment sizes refused, a node of 0.9.0 |

Whoever brings tripwires back has three things to mend. The first two each take two logs of one epoch.

| Find | Shown | Cure |
|---|---|---|
| Old bytes: both logs are stopped and removed by force, and the operator runs `disk accept-loss` | 2 of 2 if the paused host's kernel answers. 0 of 4 if it is silent, but the commands took 4 to 5 s against the cut after 4. With notices 0 of 1 | Not built. The kernel would have to cut an anchor whose thread has stopped, perhaps by `TCP_USER_TIMEOUT` against a closed window |
| Old bytes: the logs are killed while another program holds their anchors, and start in new network namespaces at new addresses | 1 of 1 with all three logs. None with one, nor once with two that may not have been those in use | None known |
| A copy of a cluster does not start on the machine where the original is being read, since anchors bear only the node's id. Tests that unpack one fixture at once can meet this | 2 of 2 | Mixing the checksum of the log's path into the mark worked. It was never committed |

**With notices too,** two logs that run, cut off together with a host whose clock stood still, confirmed its read after they had been removed by force and the loss accepted (1 of 1). No fence can reach them, and `accept-loss` takes the operator's word that they are gone.

No leak, busy loop or long wait was seen. The longest read took 14 ms through 160 cuts, lost segments, and stopped and killed logs, against 22 ms with notices. IPv6, the `fq` queue and disks that move between loops were not tried.
