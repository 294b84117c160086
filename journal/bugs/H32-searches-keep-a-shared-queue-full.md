# H32. Searches for a relay can keep full a queue that all links share

**State:** open.

**How it showed.** Forty idle nodes on two cores, behind a lab proxy that had no priority over them, sent 45,000 packets a second where 7,000 would do, and did not form in 90 s.
`3f89889` has the same storm, but left it after 4 to 8 s. The catalog's seven voters add a quarter to the links, which is probably what tips it.

**Cause.** Handshakes at the start fill the proxy's buffers, which hold seconds. A link whose answers are that late tries relays with each heartbeat, and probes for a way round the queue every 30 ms.
Each relayed packet crosses the same proxy twice. Counted by their callers, those were three quarters of the packets. Spacing the probes by the round trip did not end it alone.

**What was done.** The lab now gives its proxy priority from ten nodes a core, and the same cluster forms in 5 to 6 s, against 3 to 4 for `3f89889`. The links are unchanged.

**Test.** None. To see it, set `crowd` in `lab/cluster.go` to 50, and run `taskset -c 0,1 holdfast-lab up --nodes 40 --groups 8 --zone-delay 1ms`.
