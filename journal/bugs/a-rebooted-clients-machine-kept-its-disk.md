# A rebooted client's machine kept its disk

**Found by.** An independent test of the core by a record of its clients, by a model.

**How it showed.** A remote client's machine crashed, and was back in 20 s. Its disk was still in use after 121 s. Had it stayed down, that would have taken 76 s.

**Cause.** Every reset counted as a hang-up, which may be a proxy's.

**Fix.** A reset that is the first answer after two seconds of silence, in which TCP has asked in vain, counts as a vanishing. A process that is killed sends its reset unasked.

**Cost.** A firewall that reset an idle connection made the client idle, until [a later fix](a-firewalls-reset-freed-a-living-clients-disk.md).

**Tests.** `test_a_remote_client_lets_go_when_its_machine_reboots`.
