# `image ls` kept a renamed disk's old name

**Found by** an independent test of images, by a model.

**How it showed.** After `disk rename gold old` and a new `gold@v`, `image ls` showed three copies for `gold@v`, which had two.

**Cause.** The name was stored once, when the image was made.

**Fix.** Each manager looks up the images' snapshots and disks whenever it lists the images, and the one that keeps a record rewrites its name. That costs each manager a look at the changed snapshots every 3 s, while there are images.

**Test.** `Images.AnImageIsListedByItsDisksPresentName`.

**Limit.** The list is up to 3 s old, names included. Reading them for each `status` would make it wait for etcd.
