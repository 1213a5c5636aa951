# An edit of the configuration dropped its access list

**Found by** an independent test of [the fix that keeps its mode](an-edit-of-the-configuration-reset-its-mode.md), by a model.

**How it showed.** The file was root's, and only an access list let another user read it. After `node replace-drive` it had mode 640 and no list, which shuts out roles that run as that user.

**Cause.** The new file got the mode alone. Before that fix all could read it, which hid the loss.

**Fix.** It gets the list too. If that fails, all may read it.

**Test.** `test_the_configuration_keeps_its_access_list`.
