# H1102. A field's TTL outside the home deletes the hash, and the command succeeds

**State:** fixed. For scripts the fix needs level 7.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it showed.** The home's slot had moved from a group whose TTL clock was 12 s behind. `MULTI; INCR {home}x; HEXPIRE {other}h 8 FIELDS 1 f; EXEC` should get `CROSSSLOT`. It succeeded, and the hash was gone at once.

**Cause.** The deadline was counted on the clock of the home's slot, and judged by the clock that the hash's own slot would have had in the home's group. By that one every field had expired, so the copy was removed.
Only a copy that is stored is checked for being fit to give back.

**Fix.** From level 7, saving a copy that has a field with a TTL refuses the command, before any clock is asked. At every level, the client's node refuses a transaction that names such a command with a positive TTL, and borrows nothing. It [looks up a `ONCE` ID first](H1122-a-repeat-is-refused-before-its-id-is-read.md).

| Option | Objection |
| --- | --- |
| Judge the copy by the home's clock | It works only to reach the same refusal, and any other place that asks a clock would need the same care. |
| Refuse a script at the client's node if its source names these commands | It may use them on its home, as the manual allows. |

**Cost.** Such a transaction is now refused even if its `HEXPIRE` would have found no field.

**Tests.** `TestAFieldsTTLOutsideTheHomeNeverDeletesItsHash` and `TestWhichTransactionsAreRefusedBeforeTheyBorrow` in `internal/kv`, and `TestLoansAreNotMadeForAFieldsTTL` in `internal/sim`.
