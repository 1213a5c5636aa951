# A node's files gave the master key

**Found by.** A [review of the keys](../keys-reviewed.md), by a model.

**How it showed.** On an etcd of the operator's own, 0.8.0 derived the master key from `cluster.key`. So a stolen node could be read. [An earlier fix](new-certificates-lose-the-master-key.md) made no more such keystores, but those that existed had no way out.

**Cause.** Every block's key is derived from the master key, so to wrap the keystore under another would cure nothing.

**Fix.** `key replace`, whose steps are in [formats/keys.md](../../docs/dev/formats/keys.md#replacement). The keystore is only extended, so no key is ever dropped.
It needs the operator: managers cannot write to `/etc`, and a key that they drew themselves would be in no safe place when it is first used.

**Weighed, and not built.**

| Option | |
|---|---|
| Commit the digest first, as at creation | If every manager's machine were lost just then, the record would name a keystore that no node has and neither recovery key alone can make |
| Let any manager adopt a second keystore that it finds on a node | A replacement that was given up could lock the cluster when that node returns. Only a manager that has its key adopts it |
| Convert by segment, as for plain blocks | Nothing that nodes list says which keys a segment has. A position in the layer's record needs no new form on the drives |

**Cost.** All data is written once more. Level 6.

**What that bred.** An independent test, by a model, read no wrong byte, and found three faults in these steps. Each has a test.

| Fault | Fix |
|---|---|
| Only a destage recorded a disk's tenant, so an idle disk was converted again after its next takeover | With an empty log it is recorded at once |
| After a replacement was given up, the former key's file let any wrong `master.key` pass for a new one | Its name has the new key's fingerprint |
| With metadata and `master.key` both from before, `status` advised erasing the nodes | It asks for the new key |

**What is left.** Free space is not wiped: a node cannot tell when the last block with a former key has gone without reading all that it holds. The manual says to erase the drives in turn, and a test does so.
A block with no good copy keeps its segment, and a segment that is missing holds up the rest of its layer.

**Tests.** `tests/unit/host/replaced_key_test.cc`, three tests of a second master key in `KeyServiceTest`, and `tests/cluster/test_replaced_key.py`, which starts from 0.8.0's own program. One simulated seed in seven replaces the key among its faults.
