# A502. One large message closes subscribers that read at once

**State:** fixed.

**How it showed.** A model tester published 1 MiB to 2,000 subscribers of one node, with no fault, and 1,368 were closed. `9e828116` closed 194 of 500.

**Cause.** Each session copies the message, all in one turn, and one that found no memory was closed. The memory was free again 0.3 s later.

**Fix.** Such a subscriber stays at its mark, and fetches the message again once there is memory. The board keeps it meanwhile, and after 10 s the subscriber is closed as any that lags is.
To hold the look's reply instead would save the second fetch, but no budget would cover it.

**Cost.** A waiting subscriber checks every 20 ms. In a shortage a slow reader keeps its unread messages for up to 10 s longer, unless it stalls.

**Test.** `TestASubscriberWaitsOutAShortageOfMemory` in `internal/gateway/session` said `after a shortage of 1s the subscriber got ""; closed is true` without the wait. It has no goroutine or clock. The tester's script closes none of 500 or 2,000, who all had the message within 6.4 s.
