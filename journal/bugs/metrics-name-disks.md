# The metrics named disks

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A snapshot with four clones showed as `image="alice@mon"` on a port that needs no login. The manual says that metrics name no disks.

**Cause.** Images were labelled by name, and a snapshot becomes an image unasked.

**Fix.** The label is the image's id, which `image ls --json` gives.

**Test.** The test of the page and the metrics in `tests/cluster/test_image_cache.py`.

**Cost.** A dashboard that selects an image by name must use its id.
