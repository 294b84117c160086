# L400. Requests give way to a TCP transfer until they are refused

**State:** open.

**Found by** a model, in the simulator, while it traced [Q306](Q306-six-simulated-cases-fail.md). It was not staged on real processes.

**How it showed.** A line has three times the room that the load needs, and a TCP transfer keeps its buffer full. With no relay and with lease reads, five of six cases on 15 nodes refused requests: 1 to 2% behind 50 ms, and 7% behind 500 ms. Six cases without leases, behind 50 ms, refused none.

**Cause.** A link accepts another sender's queue after three vain cuts. But TCP's queue falls by itself every second or so, which passes for the effect of a cut, and the count starts again. The rate goes down at every rise, and TCP takes the room.

**What was tried.** No fix was. The queue's shape does not tell the two apart: in a real overload on five nodes it also stays between 17 and 35 ms for seconds.

**Left to try.** A link that has long been held under half its demand, with little loss, could try its old rate. That would flood a line that is really too narrow, every few seconds.

**Test.** `TestRequestsKeepTheirShareBesideATransfer` in `internal/sim` is marked.

**What a user would see.** Up to 7% of requests get `TRYAGAIN`, though the line has room for them.

**What it takes, and how often.** A TCP transfer keeps a line between zones full, and no relay leads round it. It showed in the simulator, with lease reads.
