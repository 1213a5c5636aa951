# A removed image returned to cache files

**Found by** an independent test of images, by a model.

**How it showed.** A clone was attached to a host with no cache file, in a manager's first 3 s. The other hosts then wrote its removed image to their files again.

**Cause.** The manager had not listed the images yet, so it made this one again. That cleared `memory_only`, as `image warm` does, and a name that was marked as removed was never marked twice.

**Fix.** Only `image warm` clears the flag. A removed image that lacks it gets it again.

**Test.** `Images.AManagerThatHasJustStartedKeepsARemovedImageOutOfFiles`.
