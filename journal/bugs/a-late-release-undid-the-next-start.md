# A late release undid a VM's next start

**Found by** the simulator, on seeds 13002452 and 15008871 of 0.9.0. It was known issue 59.

**How it showed.** After etcd returned, a start was refused as "given up", or its hook succeeded and the VM had no attachment.

**Cause.** A release is matched by the disk's name and the pid file, which every run of a VM shares. The host went on with one after its hook had timed out. Each new try marked whichever start was under way as given up, and its commit erased the next start's unused attachment, or its pin. This is from reading, and from the staged test: later changes gave those seeds other runs.

**Fix.** A release gives up only the starts that came before it, once. A start waits for the releases of its pid file that are under way. A release that names its hook does nothing if that has exited by the time it arrives.

**Not chosen.** Having a start cancel the release. A start that finds its pin there commits nothing, so the release's commit could still erase it.

**Cost.** A start may wait for a release, which needs the same metadata.

**Test.** `LateReleases`.
