# S404. `cjson.encode` refuses a table whose keys are very large numbers

**State:** fixed.

**Found by** a model tester, who compared it with Redis. The release has it too.

**How it showed.** A table with a time in milliseconds for its key was an "excessively sparse array". Redis encodes it as an object.

**Cause.** Redis keeps the highest key in a C `int`, which overflows from 2^31 on, so that the table is not taken for an array. Holdfast did not copy that.

**Fix.** From level 5 such a table is an object. Redis can also drop the large key, if a small one comes after it in the table's order. That is not copied.

**Cost.** None.

**Test.** `TestATableWithVeryLargeKeysIsAnObjectInJSON` in `internal/script` failed without the fix, with `Cannot serialise table: excessively sparse array`. It uses no goroutine or clock, and was not repeated. The tester's script passes.
