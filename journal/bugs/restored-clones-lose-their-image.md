# Restored clones lost their image

An independent test of backups, by a model, found it. It showed in four ways. After a site's restore, the next site got 8 of 8 desktops as full copies. A follower removed an image that another tenant's clones needed. A clone failed if its image's tenant was not there yet, or if following had begun before the tenant needed that one's key.

**Cause.** A received snapshot forgot its point's name, and each tenant was restored with no thought for the others.

**Fix.** The snapshot keeps the name, and an image that 0.9.0 misnamed is found by its identity. Tenants that lend images come last, and are made if an image needs them. Receiving a clone marks its image as one that stays; counting clones instead would have kept a snapshot for each VM that was ever tried. A follower keeps the other site's key, wrapped, and takes from it the tenants' keys that it comes to need.

**Test.** `test_clones_stay_clones_through_two_sites_restores` and `test_a_follower_brings_and_keeps_the_image_of_a_tenant_that_is_new`.
