# A1004. A subcommand that is spelt with `İ` passes an `acl`

**State:** fixed.

**Found by** a tester, which was a model, on real processes.

**How it showed.** A user with `+@all -@dangerous` ran `SLOWLOG EXPLAİN`, and saw another user's command and request ID. The Kelvin sign did the same for `K`.

**Cause.** The rules folded only ASCII, and so judged the parent command. The session folded Unicode, and ran the subcommand.

**Fix.** Both fold a word with the one function behind `kv.Fold`. It costs nothing.

**Test.** `TestASubcommandIsNotSpeltRoundTheRules` in `internal/gateway` failed before the fix.
