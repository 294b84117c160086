# X32. A replica that has diverged could spread a false release of a slot

**State:** open.

**How it showed.** [Routing moves](../routing-moves.md) notes it, by reading. It was not staged.

**Cause.** A node spreads its own replica's claim before any other replica has confirmed it.

**What was tried.** Since the fix of [K123](K123-a-wrong-leaders-release.md), a release no longer depends on a replica's data. That may have closed it, but nobody has checked.

**Left to try.** Stage it with a spoilt record of ownership. If it shows, spread a claim only once a majority shares its hash.

**Test.** None.
