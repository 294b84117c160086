# A1256. `check-users` allows commands that a node refuses

**State:** fixed.

**Found by** three testers, which were models. For `~mine:* +@all` it said "allowed" of `SLOWLOG GET`, `CLIENT LIST`, `CLIENT KILL` and `CONFIG SET`, and a node said `NOPERM`.

**Cause.** It asked only the acl. The rights `operate` and `scan` were named in each command's handler.

**Fix.** One function, `session.Privileges`, has those rights. The handlers and `check-users` both ask it.

**Test.** `TestCheckUsersAsksForTheRightsThatNoACLGives` in `internal/cli` failed first for six commands.
