# A firewall's reset freed the disk of a living client

**Found by** reading [the fix for rebooted machines](a-rebooted-clients-machine-kept-its-disk.md), and then staged with `nft`.

**How it showed.** A firewall answered the keep-alive of an idle remote client with a reset. `disk rm` then removed its disk.

**Cause.** A reset counted as a reboot if a probe was unanswered. The probe that the reset itself had answered was among those.

**Fix.** It counts only after an earlier probe went unanswered. Alone, that would miss a machine that reboots between two probes, which were 30 s apart.
So remote clients are now probed every 2 s while they are idle. The cluster's own connections are not.

**Cost.** A packet each way every 2 s for each idle remote client. A firewall that is itself silent for 2 s before it resets still looks like a reboot.

**Test.** `test_an_idle_client_lets_go_at_a_reset_only_if_it_had_fallen_silent`.
