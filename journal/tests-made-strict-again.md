# Fault tests that are strict again

A model's review listed the fault tests that had become less strict between 0.6.0 and 0.8.0. This is their state in 0.8.3. Nobody else has checked the mends.

| What had been eased | Now |
|---|---|
| `overload-packed` lost its light disks that do not compress | They are `overload-packed-hogs`. Each of their writes counts as four, which is what it takes of a pool. It found [two](bugs/a-light-disk-that-waits-once-waits-on.md) [bugs](bugs/sound-pools-are-called-slow-in-a-rush.md) |
| Its yardstick fell by 8%, and an allowance of 2% went | Both are back, as a target of 93.1% |
| `slow-pool-10` and `narrow-nodes-3` might miss a target | They may not, and the option is gone |
| `make test` left out `wrap-both` | It runs it |
| Nodes were drilled only on roomy logs | On small ones too |
| A loss of power ended the late messages of every process | Only its own, which has a test |
| Rounds of racks waited for late messages to arrive | They do not. One run of 100 s passed |
| No lone log was wiped while a manager was old | It is, and the managers are then upgraded for `node replace-log`. One run that was made to do so passed |
| A migration beside a reconnecting source had only a seed | It is staged, and fails without its fix |
| The simulator discarded a name that was printed twice | 0.8.2 ended that |

These stay, and were only read.

| What | Why |
|---|---|
| Links' yardsticks count 4,128 bytes for a block | That is what a packed block takes |
| A relayed guest that is killed may keep its disk, and says goodbye before the last check | Only behind a proxy, where no host can see it exit |
| The simulated store fails a lost call 200 ms after an election | The real one now [gives such commits up](bugs/a-failover-waits-for-etcds-election.md), and is tested with real members |
| A storm may fail with "no host is up" | Only in a proved outage, in which that is the true answer |
