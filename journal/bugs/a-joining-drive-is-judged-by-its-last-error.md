# The simulator judged a joining drive by its last error

**Found by** seed 5001011 at 2cdc9d5.

**How it showed.** A drive joined a node whose file system was full, and stopped. Room returned and the drive formatted its pool, but another fault kept it from registering. Once the first fault was
counted as over, the run failed with "node1 failed: the file system is full".

**Cause,** by reading. A drive keeps its last error until it has registered, and the simulator's supervisor polls that. I first took it for a node that exits by itself, but a breakpoint at that exit was never hit.

**Not mended.** No client saw anything wrong. The supervisor should excuse an error for as long as the drive has not had a chance to register.
