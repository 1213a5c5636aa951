# A refusal is left open by a mere question

**Symptom.** `test_an_idle_vm_keeps_its_disk_through_a_restart_and_a_failover` failed once, on a busy machine. Just after a host's restart, `disk rm` was rightly refused, but with status 3 and
"may have been carried out".

**Cause.** A command counts as begun once any step finds a host out of reach, since an order may have arrived all the same. Here that step only asked whether the disk was in use.

**Fix.** The question is repeated in its place for 2 s, or until the host is silent. A host that is out of reach for longer, and not silent, still leaves the refusal open, which is true but vague.

**Test.** `Attachments.ARefusalIsPlainThoughTheHostWasRestarting`, which failed first. Found by a model.
