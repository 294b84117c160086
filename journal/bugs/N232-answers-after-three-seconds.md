# N232. An answer can come after the promised three seconds

**State:** open.

**How it showed.** The fixes of [P8](P8-starved-node-answers-late.md) and [A35](A35-unread-requests-answered-late.md) left these forms. The first was seen on real processes, and the others were found by reading.

**Cause.** A process that does not run cannot answer. No deadline counts a wait before a connection is read, and a connection that is in line for input keeps its place when a deadline rings.

**What was tried.** Those two files have what was done. Nothing more was tried.

**Left to try.** Let a connection whose deadline rings pass the others in every case, and date TLS connections from when they were accepted. No margin covers every stall.

**Test.** None.
