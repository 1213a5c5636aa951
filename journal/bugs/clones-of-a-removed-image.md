# Clones of a removed image showed another's name, and could not be reset

**Found by.** A trial as an operator, by a model.

**How it showed.** `snapshot rm` of an image in use said nothing, and a plain `disk reset` of its clones was then refused. Once an
image was made again under the name, old and new clones showed one parent.

**Fix, of the name.** `removed_parent` has the former name, and tables, the page and `image ls` add "(removed)". `parent` keeps the
name until another snapshot takes it, and is then null. Making it null at once would hide those clones from a program that looks
for them in order to give them a new image.

**Two promises conflict.** `docs/cleaning.md` says that what all clones of a removed image have overwritten is freed within seconds, and a reset needs
just those blocks. `test_a_deleted_image_shrinks_under_its_clones_and_goes_with_the_last` sees 16 MiB become 4. The first plan, to reset onto the
clone's `origin_layer` whatever had become of it, would have given zeros with exit 0. So at first `snapshot rm` only warned.

| Way | Verdict |
|---|---|
| Keep the image as a snapshot of no disk while any clone names it, with a flag to free it | Drafted, not run. A removal would free nothing, which weakens that promise. Keeping the snapshot does the same already |
| Refuse `snapshot rm` without `--force` | It breaks every program that removes an image under its clones |
| **Reset for as long as the image is whole** | Built. It is all that can be had with both promises |

**Fix, of the reset.** The removal of a snapshot with clones marks its layer with `whole_size`, and a reset commits only if that mark still stands. Such a layer is not
merged into a last child, and the cleaner clears the mark when it first finds something to free, there or in a nameless ancestor.

It clears the mark *instead of* freeing. The cleaner's orders rest on "what is unread stays so", which a reset makes false. An order that
cleared the mark in its own commit would still turn into zeros what a reset had begun to read since the census. So the freeing waits for a census that shows no mark.
Older cleaners know nothing of this, so no mark is set below `kRacksLevel`.

**What is left.** Once every clone has overwritten some one block, the reset is refused, with the cause and the way out. One unused or freshly reset clone keeps the image whole.
The same refusal meets an image that was removed by an earlier release.

**Two untouched clones were refused too.** Independent tests of the operator's tools, by a model, found both.

| Case | Cause | Fix |
|---|---|---|
| The image was removed while in the log | Only its owner may change that layer's record, so it got no mark | The mark goes on the cut, and the owner moves it. An owner of an earlier release drops it |
| An older removed image lost its clones | Freeing its blocks cleared the marks of all its descendants | Only an image that shows one of those blocks loses its mark |

**Tests.** `RemovedImages.*`, `KnownCommandFaults.ACloneIsReset*`, `test_a_clone_is_reset_to_a_removed_image_until_some_of_that_is_freed`, `test_a_removed_image_is_told_from_the_next_of_its_name`,
`Images.ARemovedSnapshotIsAnImageUntilOneCloneIsLeft`.
