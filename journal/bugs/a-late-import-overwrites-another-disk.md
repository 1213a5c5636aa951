# A late import overwrote another disk of its temporary's name

**Found by.** Recorded when temporaries were designed, and then shown by an independent test, by a model.

**How it showed.** An import was paused before it connected, and its temporary was reaped. A disk was made with that name. The
import woke, overwrote it, and then failed.

**Cause.** NBD opens by name, and only the last step checked whose disk it was.

**Fix.** The command opens the disk itself, then renews its temporary, which fails if that has given up its name, and keeps the
connection while it or qemu-img writes. A held disk cannot be removed. `import-diff` also grows its clone only then.

**Cost.** A paused import keeps its temporary until it goes on or is killed.

**Test.** `tests/cluster/test_temporaries.py`: `test_a_late_import_spares_a_disk_of_its_temporarys_name` and
`test_an_import_holds_its_temporary_until_it_has_written`.

**Tried, or set aside.** Opening by a token was the first plan. But a token's hold outlasts its process, so an import killed with
its host would never be reaped. The first version of the hold forgot that it outlasts a restart of the host: the command then
could not remove its own temporary. It now reconnects to let go.
