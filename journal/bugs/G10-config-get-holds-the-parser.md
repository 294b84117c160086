# G10. `CONFIG GET` holds the turn to parse

**State:** fixed.

**How it showed.** A user with no rights sent eight patterns of 1 MB. Another client's `SET` of 3,000 bytes took 5.7 s.

**Cause.** Matching the patterns took seconds, with one of the node's two turns to parse in hand. Every command of over 2 KiB waited for it.

**Fix.** `50ba26b` refuses patterns of over 1 KiB in all.

**Cost.** One `CONFIG GET` can name about twenty settings.

**Test.** `go test ./internal/gateway -run HugePatterns`, which was seen to fail without the fix. The first reproduction was run again, and
the `SET` took 0.02 s at most.

**Review, by a model.** A reader who did not write the fix found no fault by reading.
