# A501. One refusal drops a script's messages

**State:** fixed.

**How it showed.** A model tester sent 60 pipelines of 500 scripts, with no fault, and up to 2,500 messages were lost. So were all that were sent during an outage of 1.2 s. The manual allows a loss only after 2 s. `9e828116` does the same.

**Cause.** The session ignored the reply to a post, though `TRYAGAIN` and `CLUSTERDOWN` say that nothing was published.

**Fix.** Refused messages go back to the head of the queue, and are tried every 100 ms until their group has been failing for 2 s. A connection that has closed keeps that one timer.
The tester's second script then still failed: a node that lost its majority ended the post under way as `UNKNOWN` at once. Such a post is now kept under its ID for 3 s, as socket.io's are for longer.

**Cost.** A message keeps its memory until its call has ended.

**Test.** `TestARefusedMessageIsTriedForTwoSeconds` in `internal/gateway/session` said `in an outage of 1.8s, 0 messages were posted` without the retry. `TestAShortOutageLosesNoScriptsMessage` in `internal/sim` said `got 12 messages of 12, and closed is true` without the second part.
Both are deterministic. Both of the tester's scripts pass. Beside a second cluster on the same two cores, one round in six was overloaded for over 2 s, and its subscriber was closed.
