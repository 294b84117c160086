# A1003. An ordinary `acl` turns off the guards for libraries

**State:** fixed.

**Found by** a tester, which was a model, on real processes.

**How it showed.** With `~* +@read +@write +@transaction`, ioredis overwrote a watched key after a restart of its node, and go-redis ran one `INCR` four times. With `+@connection`, ioredis's plain client was taken for its cluster client, and a neighbour's watch aborted its transactions.

**Cause.** The rules refused `CLIENT SETINFO` and `CLIENT MAINT_NOTIFICATIONS` before the session noted what they said. Libraries ignore those errors.

**Fix.** No rule refuses a command that only describes its client: those two, `CLIENT SETNAME`, `READONLY` and `READWRITE`. The guards go by each of them, and `HELLO` could already set the name.

**Rejected.** Noting the name and still answering `NOPERM` would make a refused command take effect.

**Cost.** Valkey lets a rule deny these commands, and Holdfast does not.

**Test.** `TestNoRulesKeepALibraryFromDescribingItself` in `internal/gateway` failed before the fix, and the tester's three scripts pass.
