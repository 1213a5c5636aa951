# A flattened desktop passed for an image

The record of the promises found it, on seed 42004, in one run of eleven. `disk flatten` cleared a clone's origin, so managers took it for a golden disk.
With three clones, a snapshot of it became an image, and what the desktop had written went, encrypted, into hosts' cache files. Promise 4c forbids that.

A disk that stops being a clone now names itself as the disk that it came from, with no path or layer, and no rollback clears that.
My first fix covered only flattening. The checker then found that a rollback to before a `disk reset --to` did the same, as in 0.8.4. A disk that 0.8.4 rolled back so has no such mark.
Keeping the image's disk there would have done too, but not for clones of 0.1.0, which have none. A new field was not needed.

The price is that a golden disk which began as a flattened clone needs `image warm`, as a patched clone does.
