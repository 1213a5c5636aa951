# An rbd import exited 1, and had changed its disk

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The managers were lost between the adoption of a last stream and the removal of its `imported-…` snapshot. The command exited 1, which means "not done".

**Cause.** It did not note that it had had an effect. `node drain` had the same gap between two drives.

**Fix.** Both note it, and exit 3.

**What remains.** That snapshot stays until it is removed by hand.

**Test.** `test_an_rbd_import_that_has_changed_its_disk_does_not_exit_1`.
