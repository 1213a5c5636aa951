# A VM that opened its disk while etcd was down wrote into a later reset

**Found by.** The project's own list of known limits. An independent test, by a model, showed it on real processes.

**How it showed.** Its host restarted before etcd was back. `disk reset` needed no force, and after `disk attach` the
old VM wrote into the new contents.

**Cause.** The hold was only in the host's memory.

**Fix.** Without the metadata a host serves only a client whose hold is already stored. Any other waits 10 s more for
it, and is then refused.

**Cost.** A break: no VM starts during an outage of etcd or of every manager, where before one could on a disk that was
attached. Running VMs go on, and reconnect.

**Test.** `tests/unit/host/holds_test.cc`: `NoClientIsServedWhoseHoldCannotBeStored`,
`AClientThatComesDuringAShortOutageWaitsForItsHold`. The simulator's checker no longer excuses a slow opening.

**Rejected.** Letting it read and making its first write wait: it would send that write again after a restart, to
whatever the disk had become. A file of holds on the host's drive would keep the start, but a host has no durable state,
the file is out of reach just when another host asks, and it must be merged into records that have since been reset,
renamed or removed. It was not built.
