# A new master key replaced its link

**Found by.** A lead from reading, by a model. It was then staged.

**How it showed.** `master.key` was a symbolic link to another drive. After `key replace`, both the new key and the former lay in the link's folder, on the drive that the operator had kept them off. `key restore` did likewise.

**Cause.** Both renamed a new file over the link, and named the kept files after it.

**Fix.** They write at the link's target and beside it. A former key is still found beside the link.

**Cost.** `key restore` refuses a link to nowhere, and says how to go on. A drive that is not mounted looks just like a lost file, and the key would land under the mount point.

**Test.** `LinkedMasterKey.*`. The cases of replacing and restoring failed before.
