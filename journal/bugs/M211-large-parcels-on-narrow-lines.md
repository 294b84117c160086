# M211. On very narrow lines, a move of large values fails other requests and then aborts

**State:** fixed.

**How it showed.** A model tester moved values of 1 MB over lines of 5 Mbit/s. About 100 requests for other slots failed, and the move aborted after a minute. The same bytes in values of 2 KB moved unnoticed.

**Cause.** A parcel takes a whole value. Its delivery outlasts a request's deadline, and it is then sent again.

**Fix.** From level 5, a parcel that is over twice what the way has been seen to carry goes in pieces (`mover/pieces.go`). The target only stores them, and a last step joins them under the parcel's own checksum (`kv/movepieces.go`).
The pieces have their own pace, and one that fails is sent again alone. Parcels of released slots go whole.

**An option that lost.** Cutting the value itself over several parcels needs a cursor inside a value that may change meanwhile. Cutting the packed parcel needs no new rule of safety.

**A wrong guess** was that the last parcels before the release could go in pieces too. Pieces are gentle and so slow, and more changes gathered for the release, whose parcel then failed 11 of 48 requests. So parcels go whole again once two large ones in a row have gained nothing on the journal.
At first any second large parcel did. A model tester then saw a move of six values that were written once abort after a minute, which `TestLargeValuesThatAreWrittenDuringAMoveGoInPiecesToo` now covers. It failed with "a request took 2.043s".
A large value that keeps changing on a narrow line is thus still [N224](N224-many-hot-values-abort-a-move.md).

**Cost.** The target writes such a parcel twice, and moves of large values are slower on long or lossy links. Each row is one simulated run with values of 1 MiB.

| Links | Values | Before | Now |
| --- | --- | --- | --- |
| 5 Mbit/s | 3 | 11.7 s, 27 of 466 requests failed | 6.7 s, none |
| 2 Mbit/s | 3 | 20.7 s, 235 of 826 failed | 27.7 s, none |
| 5 Mbit/s, 20 ms, 10% loss | 3 | 16.5 s, 32 of 660 failed | 29.1 s, none |
| 1 ms | 40 | 0.5 s | 0.5 s |
| 40 ms | 20 | 9.7 s | 13.6 s |
| 250 ms | 5 | 29.9 s, 2 of 588 failed | 55.3 s, none |

**Test.** `TestLargeValuesMoveOverNarrowLinesUnnoticed` in `internal/sim` failed without the fix with "27 of 466 requests failed". It is deterministic. `go test ./internal/kv -run Piece` covers missing, late and overlapping pieces, and `TestAMovingSlotAnswersAsOneThatStays` now sends some parcels in pieces.
