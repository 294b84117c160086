# M211. On very narrow lines, a move of large values fails other requests and then aborts

**State:** open.

**How it showed.** A model tester moved values of 1 MB over lines of 5 Mbit/s. About 100 requests for other slots failed, and the move aborted after a minute. The same bytes in values of 2 KB moved unnoticed.

**Cause,** by reading. A parcel takes a whole value. Its delivery outlasts a request's deadline, and it is then sent again.

**Fix.** None has been tried. A pair would have to span parcels, with its first parts kept in the target's data.

**Test.** `TestAParcelKeepsToItsSizeWhateverTheValues` shows the cause, and is expected to fail.
