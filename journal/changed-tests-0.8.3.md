# The tests that 0.8.3 changed

A model that wrote none of them read the changes to existing tests, drills, judges and harnesses from 7d5a2afa to 611b1079. Each trial ran once, at c0f018f6, and none on 0.8.2. It had no time to mend anything.

## What is less strict

| Where | Fault | What would mend it |
|---|---|---|
| `Site::wipe` | It gives `node replace-log` if another node was ever damaged, even if health was `ok` since. So `ReplacedKey.TheFormerOneOpensNothing...` no longer shows that nodes wiped in turn rejoin unaided, nor `AbsentPatches.AreKeptWhileTheLastPool...` that one does | Only the tests that lose several nodes at once give it |
| `ClusterLevel.IsSaidToWaitForWhatHoldsItBack` | The old assertion was wrong: its old host is down, so plain names do not open. But a search finds no other test of that warning | A case in which a program of 0.6.0 runs |

## Tried with a planted fault, or without the change

| Change | Trial | Result |
|---|---|---|
| `LateOrders.ATakeoverFromASilentOwner...` opens its client later | The break `late-takeover` | Found on all three seeds |
| Two reworded breaks | `late-eviction` and `refusal-after-claim` | Both found on all three seeds |
| `Site::wipe` | All of `host_test`, without the new `replace-log` | Twelve tests reach it. Seven fail, and each wipes several nodes at once. The rest pass, so it hides no hang of one wiped node there |

Those seven show a change in the product. Nodes that are wiped together now wait for an operator, where 0.8.2 rejoined them and reported the loss. The guarantees assume that one node is lost at a time.
`NodesThatAreWipedOrAddedGetIt` and two tests on real processes give the command for the same reason, and keep their assertions.

## Run as they are

| Test | Result |
|---|---|
| `overload-packed` | 0.952 for a target of 0.931. On this scale 0.8.2's target was 0.874, so it is stricter |
| `overload-packed-hogs`, which is new, and `slow-pool-10` and `narrow-nodes-3`, which may no longer miss | Pass on seed 1 |
| The two tests of a loss, the test of a failed drive's unmounting, and those of `network.py` and the remote close | Pass |
| `test_health_is_not_ok_while_a_members_file_system_is_full` | Both cases failed, since the member stopped. Commit 1341a115 changes the product and leaves the test alone. That was only read |

## Looser or narrower, and only read

| Test | What it no longer shows |
|---|---|
| `test_no_stale_xml_migrates_a_vm_onto_an_earlier_medium` | A migration at once after the change, which its expected failure made. It now waits for the service's report. The bug remains until then, and this was its expected failure |
| `LateOrders.ATakeoverFromASilentOwner...` | A client that waits throughout. That detach is now refused, which `ADetachIsRefusedWhileAToolWaitsForItsHost` requires |
| `FullPool::fill_up` | That the pool is still full 20 s after the last refusal. That was staging, and the assertions are the same |
| `NodesThatAreWipedOrAddedGetIt` | That a wiped node gets the keystore unaided |

None of these was seen to hide lost data.

## As strict or stricter, and only read

- `LightDisks.DoNotWaitForASmallLog...` keeps its limit, and has twenty seeds for three. Seeds 9, 10 and 13 are expected to fail. Any change of timing can move them, so a later list of more than three needs a cause.
- `ownership.py` excuses a remote client's late write only until an upgrade ends.
- Faults on real processes no longer wait for late messages, and a loss of power ends only its own sockets. Nodes are drilled on small logs too, and whole drives are mounted late, so a seed's run differs from 0.8.2's.
- `FailoverOfMany` has one taker again, and `Space.EachClaimLeavesAChunkForTheNext` lets trims take their chunk first.
- Every deleted test has a successor.
- The rest add cases or assertions, share their staging, or make an expected failure an ordinary test.

## Mended since

Another model did this, which had written none of these tests.

- `Site::wipe` gives no `replace-log`. Eight tests that lose several nodes at once ask for it, with `wipe_and_give_up`. The earlier change to `ReplacedKey.TheFormerOneOpensNothing...` was sound, since it took the leave back before the world ran. It is now needless.
- `test_status_warns_of_plain_names_while_the_release_runs` has that warning, beside programs of 0.6.0.
- `KeyServiceTest.OneWipedNodeGetsItUnaided` shows what `NodesThatAreWipedOrAddedGetIt` no longer does.

The new tests were then [tried without their fixes](tests-without-their-fixes.md).
