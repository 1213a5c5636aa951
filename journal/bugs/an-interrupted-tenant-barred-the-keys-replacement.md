# An interrupted `tenant create` barred `key replace` for good

**Found by.** An independent test of the metadata and keys, by a model.

**How it showed.** After a Ctrl-C between the key and the commit, `key replace` said that there were tenants. There was none to erase.

**Cause.** The key table was taken for the list of tenants.

| Option | |
|---|---|
| Erase keys that no record has named for some minutes | It destroys a key by a clock, and unasked |
| Record a former tenant before the key is made | The operator would have to erase it, and clusters that have such a key already stay barred |
| **When a replacement is asked for and no key has had a tenant, erase them** | Kept |

It takes two commits. The first bars a creation that may still be on its way, which then draws another key. Only the look after that is final.
Nothing is erased while deletion is stopped, or before level 8, whose managers alone heed the bar.

**Test.** `Lifecycle.OnlyAKeyThatNoTenantHasHadGivesWayToAReplacementOfTheMasterKey`.
`TheMasterKeyIsNotReplacedUntilEveryTenantIsErased` made only a key, which is now this very case, so it makes a tenant.
