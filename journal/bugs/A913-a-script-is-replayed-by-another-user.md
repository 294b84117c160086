# A913. A user with an `acl` gets the recorded reply of another user's script

**State:** never released.

**How it showed.** A model that tested real processes sent another user's `ONCE` ID with the same `EVAL`. It got the first reply, which held a key that its rules hide.

**Cause.** A script may read any key of its slot, and only a script that runs meets its user's rules. A repeat does not run. The digest leaves the rules out, so that an edit of the users file spoils no retry.

**Fix.** A script's rules end with their user's name, and so does an `EVALSHA` that its node cannot resolve. The ID's record keeps the name. A user with rules gets `NOPERM` for a record that is not its own. Users with no rules get any, as before.

**Cost.** A user that is given its first `acl` between two tries of a script gets that `NOPERM` too. The write is not repeated.

**Left.** The digest is xxHash, which resists no attacker. That is [A919](A919-a-made-up-command-gets-anothers-reply.md).

**Test.** `go test ./internal/kv -run TestAUserWithRulesGetsNoReplyOfAnothersScript`.
