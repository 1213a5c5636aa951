# A new log stayed marked as damaged

**Seen** once, in CI: `test_one_command_starts_the_site_without_a_machine` hung. The site was killed a second after it was made. Afterwards `status` called the spare's log damaged, so with the dead node skipped no log could vouch for the disk, and it rightly stayed shut.

**Cause.** A blank log writes its batches as damaged until the metadata shows that its node is new. `clear_damage` then asks for a batch and waits. The headers on the drive showed that the spare had written only one batch, a damaged one.
That was the empty batch which follows every start. It was on its way, and `want_batch` took its landing for its own. Nothing else was written, since a spare gets no records. 0.8.4 has the same race, and any later batch hid it.

**First guess, wrong:** that the merge had made nodes register before their logs were formatted.

**Cure.** `want_batch` first waits for a batch that was wanted earlier. Asking twice in `clear_damage` would have left the trap for its other callers.

`NewLog.IsNotTakenForAWipedOneHoweverLateTheMetadataAnswers` tries 40 delays of the metadata. Three of them failed before.
