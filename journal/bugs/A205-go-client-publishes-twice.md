# A205. The Go client publishes a message twice

**State:** fixed.

**How it showed.** A model tester published 100,000 messages through `Read`, and killed the client's node six times. A subscriber got 6 of them twice in one run, and 15 in another.

**Cause.** Only hedging left `PUBLISH` out. Retries took it for a read.

**Fix.** A message that is in doubt is not sent again, and gets `ErrUnknown`.

**Cost.** The caller sees an error where it once saw a success.

**Test.** `TestAMessageInDoubtIsNotPublishedAgain` in `client`. The tester's script passes.
