# A later tenant got a former one's stored answers

**Found by** an independent test of the API, by a model.

**How it showed.** With a token for all tenants and the same key, making a disk in a new tenant of an erased one's name gave 201, and made nothing.

**Cause.** Such a key was scoped by the tenant's name.

**Fix.** The key's record has the tenant's number, and a namesake's call gets `key_reused`.

**Not chosen.** Scoping the key by the number. A late repeat of `erase` would then erase the namesake.

**Cost.** For an hour or two a namesake needs other keys.

**Test.** `Repeats.AreNotTakenForThoseOfALaterTenantOfTheSameName`.
