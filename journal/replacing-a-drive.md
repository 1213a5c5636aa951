# One command that replaces a drive

Replacing a sound drive took a drain, two edits, two reloads and a removal. `node replace-drive` makes the same calls, and the managers know nothing new.

| Order | |
|---|---|
| Drain, change the path, and keep the name | It needs room for the drive's data on the others, and three machines are degraded meanwhile |
| Change the path and let repair work | Copies are missing until the end, though the old drive was sound |
| **Add, drain, remove** | Chosen. The drive gets a new number |

A failed drive takes the same steps. It may still serve reads of a last copy, so its table stays until it is drained, like any other's.

The command keeps no state but a comment beside the new path. Without that, a repeated command could not be told from one that names a drive in use by mistake.
A new drive that fails before it has joined is taken out of the file again.

The first version could not replace a node's first drive on loopback, whose ports the file had no way to state. It found that out only after the drain, so the last edit is now tried before the first is made.
