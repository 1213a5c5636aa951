# A new command failed obscurely on a manager of 0.6.0

**Found by.** An independent test on real processes, by a model.

**How it showed.** In an upgrade, a new node with a blank log told the operator to run `node replace-log`. That answered "method 0x0665 is not served here".

**Fix.** The commands' client says, for any method that a manager lacks, that the managers must be upgraded. It does not look for a newer manager:
the node waits safely meanwhile, and the next step of the upgrade ends the case.

**Test.** `test_a_new_command_says_that_the_managers_are_old` failed before the fix.
