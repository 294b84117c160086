# N223. A crowd of strangers can get honest clients closed

**State:** open.

**How it showed.** [G6](G6-full-port-accepts-slowly.md) and [G13](G13-tls-strangers-hold-gigabytes.md) list these as the costs of their fixes.

**Cause.** A node must make room for a newcomer before it can know whether that has a password.

**What was tried.** Making newcomers wait instead was G6, and the first version of G13's fix. It kept honest clients out.

**Left to try.** Keep places apart for newcomers, and close an idle client only once one has logged in.

**Test.** `TestAStrangerAtAFullPortClosesNoIdleClient` in `internal/gateway` is expected to fail.
