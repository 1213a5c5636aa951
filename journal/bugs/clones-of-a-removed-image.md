# Clones of a removed image showed another's name, and could not be reset

**Found by.** A trial as an operator, by a model.

**How it showed.** `snapshot rm` of an image in use said nothing, and a plain `disk reset` of its clones was then refused. Once an
image was made again under the name, old and new clones showed one parent.

**Fix, of the name.** `removed_parent` has the former name, and tables, the page and `image ls` add "(removed)". `parent` keeps the
name until another snapshot takes it, and is then null. Making it null at once would hide those clones from a program that looks
for them in order to give them a new image.

**The reset is still refused.** The first plan was to reset onto the clone's `origin_layer`, on the guess that a clone keeps its
image's layers. It does not. Within seconds the cleaner turns into zeros every block that all clones have overwritten, and merges
the layer into a last child. `test_a_deleted_image_shrinks_under_its_clones_and_goes_with_the_last` sees 16 MiB become 4. Such a
reset would give zeros in place of the image, with exit 0.

| Way | Why not |
|---|---|
| Keep an image whole while any clone names it | Removing it would free nothing, against the promise in `docs/cleaning.md`. Keeping the snapshot does just that already |
| Reset while the cleaner has not touched the layer | Desktops overwrite the same blocks, so it would work in a test and fail on a site |
| Refuse `snapshot rm` without `--force` | It breaks every program that removes an image under its clones, which the manual promises |

So `snapshot rm` warns, with the number of clones, and the manual says to keep an image while desktops are reset to it. The count is
the one that managers keep for images, which reads only the disks that have changed.

**Test.** `test_a_removed_image_is_told_from_the_next_of_its_name`, `Images.ARemovedSnapshotIsAnImageUntilOneCloneIsLeft`.
