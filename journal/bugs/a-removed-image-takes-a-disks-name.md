# A removed image took a living disk's name

An independent test of backups, by a model, found it. `backup restore db` gave a removed namesake, and exited 0.

**Cause.** A clone's first backup sends its removed image under the old disk's name, as if that had just been read.

**Fix.** Such a point has the position 0, and now yields its name to any other. Writing it with an early revision would not have mended the buckets that exist.

**Test.** `test_a_name_does_not_mean_the_removed_image_that_had_it`.
