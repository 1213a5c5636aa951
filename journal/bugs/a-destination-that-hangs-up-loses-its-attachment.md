# A migration's destination that hung up lost its attachment

**Found by.** Two of 3,000 seeds, once the simulator's VMs gave up a connection now and then. By a model.

**How it showed.** A VM that was next, and had not written, closed its connection with no goodbye and came back at once. It was refused for good.
An ordinary VM that does so is idle, and returns.

**Fix.** It stays next until it says goodbye or exits.

**Rejected.** Making it idle, as other VMs. `kConfirmVm` passes over an attachment that is not in use, so a VM that was away at that moment could never write.

**Test.** `OpeningRaces.ADestinationThatHangsUpAndRunsOnComesBack`, which fails without the fix.
