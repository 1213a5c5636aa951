# With `encrypt = false`, a migration sent a guest's plain text

**Found by.** An independent test of the fixes to keys, by a model, which searched a private network's traffic for the guest's text.

**How it showed.** A migration's destination read a block before it took the disk. The whole block was on the wire.

**Cause.** The owner answers such a read with what it has decrypted. The earlier fix had looked only for keys, which only managers send.

**Fix.** A host encrypts every connection that it accepts from another machine. So the setting now spares only connections to nodes, which have neither keys nor plain text.
Encrypting only the connections of migrations would have left the next such call to be found.

**Cost.** With that setting, hosts that fetch an image from each other encrypt it a second time. It was not measured.

**Test.** `test_a_host_answers_nobody_in_the_clear`.
