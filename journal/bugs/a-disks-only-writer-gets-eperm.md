# A disk's only writer got EPERM

**Found by.** The simulator, with seeds 2002814 and 2019798 of 0.3.0.

**How it showed.** Another client's opening was committed, and the host stopped before it answered. That process lived
on, and every new VM's writes were refused. In one seed `disk attach --force` did not clear it.

**Cause.** The first to open is recorded as the writer, and a restarted host took it to have written. The force that
failed fits [another bug](force-takes-nothing-across-a-restart.md); that is by reading.

**Fix.** The hold stores the number of the disk's last record, and is a rival only once the disk is past it: see
[holds.md](../holds.md#a-writer-that-never-wrote).

**Cost.** One optional field in a hold.

**Test.** `tests/unit/host/holds_test.cc`: `NorDoesAnOpeningThatWasNeverAnswered` and
`AForcedAttachTakesItThoughItsHostRestartsMeanwhile`. They stage what the seeds met, since a seed means another run
after any change.
