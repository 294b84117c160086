# A1255. `RANDOMKEY` gets `ERR` for a user with an `acl`

**State:** fixed.

**Found by** a tester, which was a model, on real nodes of 0.5.0. With 3 keys of its own among 10,000, a user got "too many keys" in 37 of 40 calls, while `KEYS *` worked.

**Cause.** The walk asked for pages of ten keys, and gives up after a hundred further pages. That is enough only where every key will do.

**Fix.** For a user with an `acl` it asks for the pages that `KEYS` does, and so has that command's limit: it still fails if it passes about 100,000 keys of others without finding one. The manual now says so, since no command may search without bound.

**Test.** `TestRandomKeyFindsAUsersOneKeyAmongThousands` in `internal/gateway` got that error without the fix.
