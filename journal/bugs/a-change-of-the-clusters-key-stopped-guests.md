# A change of the cluster's key stopped guests

**Found by.** An independent test of the metadata and keys, by a model.

**How it showed.** In round 3 a sound machine's guests waited until it was restarted, and `ok`, which the manual says to wait for first, never came. Nodes logged "without a grant".

**Cause.** A manager signed grants with the key that it used itself. A host that restarted in round 2 could get them from a manager that had not had that round, and a grant never expires. Nodes that had dropped the old key then ignored them.

| Option | |
|---|---|
| A refused host fetches its grants again | Not built. It needs a manager just then, and a new state in every link |
| Sign with every key, and have hosts keep all | Not built. It changes the notice, and doubles what hosts show |
| **Sign with the key that the host has proved** | Kept. A grant is then accepted exactly where its holder is. No format changes |

A host that calls a manager names its key. One that is called shows a certificate, so the manager now notes which authority issued that: one more check of a signature for each such connection, not measured.
The manual's order of machines is gone. A manager of 0.9.0 still signs in the old way, so finish an upgrade first.

**Test.** `HostCredentials.GetGrantsThatOutlastTheOldKeyFromAManagerThatStillUsesIt`, in both directions. It uses the new argument of `sign`, so it cannot be built against the old code. The finder's script, on six machines, passes.
