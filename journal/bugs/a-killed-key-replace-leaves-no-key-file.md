# A killed `key replace` could leave no `master.key`

**Found by.** An independent test of the operator's tools, by a model, which killed the command at each step.

**How it showed.** It was correcting an earlier replacement that still waited. That manager then had no key, and repeating the command failed. The key in use was safe in its other file.

**Cause.** That case went through the code of `key restore`, which renamed the old file first and saved the new one afterwards.

**Fix.** Both commands link the old file to its kept name, save the new one beside it, and rename that over it.

**Test.** `MasterKeyFile.StaysIfItsReplacementCannotBeWritten`, which failed before.
