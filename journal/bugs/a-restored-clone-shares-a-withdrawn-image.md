# A restored clone shared an image that was no longer offered

An earlier test of backups, by a model, found it: the restore succeeded as a clone after `image withdraw`.

**Cause.** Any snapshot with the right identity served as a base.

**Fix.** The restore of one disk needs the offer, and otherwise makes a full copy. A site's restore still shares, since offers do not come back.

**Test.** `test_a_restored_clone_shares_no_image_whose_offer_was_withdrawn`.
