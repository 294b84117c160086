# U211. A script's own `TRYAGAIN` became the reply of other commands

**State:** fixed.

**Found by** a model tester, on 9e828116.

**How it showed.** A script returned `TRYAGAIN job 7 is held`. An `INCR` and a `GET` that followed on its connection were not run, and got that text.

**Cause.** The gateway knew a refusal by its first word alone. So it also reworded such a reply for some libraries, and delayed it.

**Fix.** A script's reply is no refusal if the cluster says that the script ran. It needs no level, and costs nothing.

**Rejected.** Putting `ERR` before such errors would change what applications are told. As with Redis, a client library may still retry a script that says `TRYAGAIN`.

**Test.** `TestAScriptsOwnErrorRefusesNoOtherCommand` in `internal/gateway/session`.
