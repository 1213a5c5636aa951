# `node replace-drive` reset the configuration's owner and mode

**Found by** an independent test of the operator's tools, by a model (known issue 152).

**Cause.** Each edit writes a new file and renames it, and gave it the mode of a first one.

**Fix.** The new file gets the owner and the mode of the old. If the user may not give it away, all may read it, as before, so that the roles still can.

**Test.** `test_the_configuration_keeps_its_mode_and_owner`.
