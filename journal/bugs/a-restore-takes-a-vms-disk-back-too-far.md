# A restore took one disk of a VM back to an old run

An independent test of second sites, by a model, found it. A VM ran during run 1, was off during runs 2 and 3, and the site was lost during run 4. The restore exited 0 with one disk of run 1 and the other of run 3.

**Cause.** A run in which the VM is off names no mates, so it never counted as an instant. The disk that was ahead went back past it, and the other did not follow. Expiry also kept the VM's last running instant for ever.

**Fix.** Such a run is an instant of the disks that the VM last ran with. If a mate has a later point that cannot be passed over, as an operator's backup, no disk goes back and the command warns. Taking that mate back too would have dropped a backup that somebody asked for.

**Test.** `History.TakesARunInWhichAVmWasOffForAnInstant` and `History.TakesNoDiskBackToAnInstantThatItsMateDoesNotGet`.
