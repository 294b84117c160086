# A300. A library resends a refused `XREAD` from `$`, and misses an entry

**State:** fixed.

**How it showed.** A model tester cut a node off for 300 ms as go-redis began `XREAD BLOCK` from `$`. The call returned nil, though an entry was added meanwhile.

**Cause.** The node refused with `TRYAGAIN`, which the library resent with a new `$`.

**Fix.** For a library that gives its name, a tab follows the first word of such a refusal. Libraries look for a space.

A second tester showed that this kept cluster clients at a node that was cut off. So a `CLUSTERDOWN` that directly follows such a one, within 15 s, keeps its space. By then the application knows that it has a gap.

**Cost.** The application sees refusals that its library used to retry.

**Test.** `TestNoLibraryIsInvitedToResendAReadFromDollar` in `internal/gateway`.
