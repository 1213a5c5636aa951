# Erasure left the key and the data in a versioned bucket

**Found by** an independent test of the outside services, by a model.

**How it showed.** `backup erase` exited 0. The earlier versions, copied to another prefix, restored the erased tenant with the recovery key. The manual advises versioning.

**Cause.** It deleted by name, which there only hides an object.

**Fix.** It deletes every version of the keys and of what they open. If the server keeps one, or has said that it keeps versions and will not list them, it exits 3 and says so. The keys' delete markers go last, so a later run finds the tenant by them. That also finishes an erasure by 0.9.0.

**Options.** Asking the bucket whether it has versioning needs one more permission, and misses versions from before it was suspended.

**Test.** `test_erasure_destroys_earlier_versions_or_says_that_they_are_left`.
