# `status` did not say that encryption had not begun

**Found by.** An independent test of upgrades, by a model. The third case was in the manual.

**How it showed.**

1. A manager's machine was lost before the upgrade. All the others were upgraded, health was `ok`, and everything was still written plain.
2. While a manager was old, `unencrypted_bytes` and `unwiped_nodes` were at times 0, with nothing encrypted.
3. If the master key was out of reach as the upgrade ended, open disks wrote plain text in a cluster that counted as encrypted.
4. Until there was a keystore, `key restore` took any key, which voided the one that `key show` had printed.

**Cause.** Nothing reported the level. An old manager sends neither figure. The level rose without regard to keys.

**Fix.** `status` warns until the upgrade is complete, with what is off, what it waits for and the remedy. Absent figures are null. Level 4 begins only once the keystore is made.
Before that, `key restore` replaces only a key that is missing or unfit.

**Later.** The upgrade now [ends without a manager that is gone](a-lost-manager-keeps-encryption-off.md), and [waits for a host that lacks its keys](a-cut-off-host-writes-plain-text.md).

**Tests.** `tests/unit/keys/level_test.cc`, and `test_a_new_command_says_that_the_managers_are_old`.
