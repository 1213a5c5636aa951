# One malformed name made `disk attach` refuse the others

**Found by.** An independent test of set-up, by a model.

**How it showed.** `disk attach good 'bad name'` attached nothing.

**Cause.** All names were parsed before the loop that gives each its own outcome.

**Fix.** A name that cannot be parsed gets that as its outcome.

**Cost.** None.

**Test.** `Making.OneMalformedNameKeepsNoOtherFromBeingAttached`.
