# X36. A user who may only read can keep other users' scripts from compiling

**State:** fixed.

**Found by** a model that read the journal, which admitted it.

**How it showed.** A user who may only read could use up the node's budget for compiling, reserve and all, and drive other scripts out of the cache. Those then got `TRYAGAIN`.

**Cause.** All users shared one account.

**Fix.** Each user has two accounts, one of them for read-only scripts, and those that have spent any share the node's quarter of a core equally. A script that was driven out is compiled again on its own user's account. It can still get `NOSCRIPT` first, which every client handles.

**Cost.** Each account has a burst, so several can make a longer one together. Applications that share a user still share its accounts.

**Test.** `TestOneUsersFloodRefusesNoOtherUsersScript` in `internal/script`, and `TestAFloodOfShortScriptsThatReadKeepsOutNoScriptThatWrites` in `internal/gateway`.
