# Machines that were given by name listened on loopback

**Found by.** An independent test of set-up, by a model.

**How it showed.** With Debian's `127.0.1.1 NAME` in /etc/hosts, `init` and `join` exited 0 and no cluster ever formed. `status`
said to start managers that were running.

**Cause.** Roles listen on the first address of their name, and set-up asked only whether that can be bound.

**Fix.** `init` and `join` refuse a name that resolves to loopback, and say what to change. `localhost` passes, and so does a
trial whose several machines are all on loopback.

**Cost.** A single machine must be given by address, or as `localhost`. It could never have been joined otherwise. Roles do not
check again if /etc/hosts changes later.

**Test.** `tests/cluster/test_setup_inputs.py`: `test_a_name_that_means_loopback_here_is_refused`.

**Tried, or set aside.** Listening on all addresses would have worked, but opens ports on networks that the operator never named.
