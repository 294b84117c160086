# H973. With assignments across groups, some requests fail at the peak on gray links

**State:** open.

**Found by** [the last measurements of 0.5.0](../results-of-0.5.0.md), in their one run of `full-rate-gray-crossing`, at `b1067ec2`.

**How it showed.** The host was quiet. Of 5.7 million requests 485 failed, and the worst write p99 was 180 ms. The verdict was `ok`. With no assignment crossing, that load failed no request.

**Cause.** It is not traced. A crossing assignment costs about three plain ones, the machine has little to spare, and a hot driver's key waits while it is lent.

**Test.** None is marked. `holdfast-lab run full-rate-gray-crossing` shows it on 32 cores.
