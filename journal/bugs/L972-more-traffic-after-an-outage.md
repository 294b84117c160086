# L972. A cluster that has caught up after a cut still sends more than before

**State:** open.

**Found by** the whole simulator at `81865224`, in one of 1,100 cases of `TestOutages`.

**How it showed.** Five nodes with two groups took 100 writes a second, on lines with six times the room and buffers of 200 ms. After a zone had been cut off and had caught up, they sent 1.6 times what they had before.

**Cause.** It is not traced. Extra copies that outlast the loss would fit.

**Test.** None is marked. `go test ./internal/sim -run '^TestOutages$' -case 644` shows it, until the timing changes.
