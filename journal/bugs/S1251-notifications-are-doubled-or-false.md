# S1251. Notifications are doubled, or name what did not happen

**State:** fixed, from level 7.

**Found by** two testers, which were models, on real nodes of 0.5.0, beside Redis 8.6 and Valkey 9.1.

**How it showed.** An `XACKDEL` that deleted nothing told of `xdel`. `HGETEX PERSIST` told of `hexpire`. `HEXPIRE`, `HGETEX` and `HSETEX` with a time that had passed deleted the field, and told of `hexpire` or `hset`.
A `RESTORE` of a borrowed key was told by the home as `restore`, and again by its lender as `set`.

**Cause.** An event was named from the command's name and arguments alone, though these commands do different things by what they find. `RESTORE` replaces its several changes by one, and added that one even if there had been none.
The test against Redis could not see it, since Debian's Redis 7.0 lacks these commands.

**Fix.** Such a handler names the change that it has saved (`tellAs`). By reading, an `XTRIM` that only hurries the sweep had the same fault, and it is mended too, with no test of its own. `RESTORE` adds its change only in the place of others.
Events go into the outbox, which is part of a group's data, so this needs level 7. The table of names keeps its rows, which entries of level 6 still need.

**Cost.** None while notifications are off.

**Tests.** `TestAnEventNamesWhatItsCommandDid` failed in six of its ten steps, and `TestARestoreAcrossSlotsIsToldOnce` with `the events are ["restore {b}1"]`. Both are in `internal/kv`.
