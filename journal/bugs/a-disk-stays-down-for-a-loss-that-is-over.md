# A disk stayed down for a loss that was over, or that `accept-loss` would not take

**Found by.** Three independent tests, of set-up, of repair and of the control plane, each by a model.

**How it showed.** A takeover met blank log folders, or two seconds of read errors, and recorded a loss. The logs came back whole, but health stayed `unavailable`, and every
command told the operator to give the writes up. And for an image that had been removed while a clone needed its log, `accept-loss` said that there was no such disk.

**Cause.** Only a takeover clears the record, and only a client began one. `accept-loss` looked the disk up as other commands do, which hides removed ones, and
the reaper refused any disk with a loss.

**Fix.** The host that recorded the loss takes the disk over again, after 1 to 2 s and then at least every 20 s, for as long as it is the owner and the loss stands. That is just what a
client's opening does, which proved to be too lax: see `a-loss-ends-when-its-evidence-goes.md`. `accept-loss` takes a removed disk, and the reaper erases one that no clone needs, loss or not.

**Cost.** A disk that really has lost writes costs two commits and a reading of its log every 10 to 20 s. Commands still refuse it for up to 20 s after its logs are back.

**Tests.** `tests/unit/host/check_test.cc`: `ADiskComesBackByItselfOnceItsLogsHave`, `TheLossOfARemovedImageCanBeAccepted`, `ItGoesByItselfWithItsLastClone`.

**Rejected.** Looking again only when a node registers: read errors pass with no such event.
