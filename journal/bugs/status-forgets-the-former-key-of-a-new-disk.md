# `status` stopped warning of the former key while a guest wrote under it

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A host was cut from the managers during `key replace`, with a new disk open. Its writes stayed under the former key, and no problem named a key.

**Cause.** The warning counted layers that list such a key, and a layer lists none before its first destage.

**Fix.** It also counts attached disks whose owner has not recorded the change.

**Test.** `ReplacedKey.IsWarnedOfWhileACutOffHostWritesUnderTheFormer`, which failed before.
