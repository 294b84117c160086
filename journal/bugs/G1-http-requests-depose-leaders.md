# G1. A stranger on the HTTP port deposes every leader on a node

**State:** fixed.

**How it showed.** With no password, 500 connections each pipelined 1,000 requests for a missing page. The node lost all four groups that it
led.

**Cause.** Nothing limited how many of the port's goroutines were runnable. The node's loop waited behind them all, and missed its
heartbeats.

**Fix.** `218b93a` adds a turnstile. A connection that has input sleeps in one line, and the first in line yields the processor once before
the next may follow. `c315150` lets eight in each tenth of a second pass without yielding, so that a lone scrape loses no time while the
client port is flooded. It also grows the kernel's table of open files at the start: see below.

**Cost.** A node whose processors are full serves fewer HTTP requests. The table takes up to 1 MiB of the kernel's memory.

**Test.** `go test ./internal/server -run 'RunQueue|TableOfOpenFiles'` and `go test ./internal/gateway/turnstile`. Each was seen to fail
without its part of the fix. The first reproduction was run again: there was no election, and the slowest `SET` took 0.02 s.

**Review, by models.** Two readers who did not write the fix read it. With the first version, `TestHostileClients` had failed once in eight runs on
eight cores, because `/metrics` took over a second as the attack began. That failure did not come again on four cores, so its cause is
inferred from the slowest scrape of each run, in twelve runs of each program.

Seen from a separate process, that scrape took at most 97 ms at `f3c4fdb`, 106 ms with the first version, and 82 ms with `c315150`. Seen
from the test's own process it took up to 554, 499 and 423 ms. So most of the wait was in the test, behind the sockets of its own 3,300
attackers, and it was there before the turnstile. `9119ada` gives the attackers a process of their own.

Traces of the node showed no wait of 12 ms or more at the turnstile. They did show `accept` and `open` blocked for up to 43 ms each time
that the kernel doubled the table of open files, which `c315150` ends.

A third reader read `c315150` and found no fault, but staged no new flood. That reader also scraped a node that was not under attack, in
four runs of each version of the test. With the attackers in the test's process its slowest scrape took 120 to 254 ms, as long as the
victim's. With `9119ada` it took 20 to 30 ms, and the victim's 48 to 79 ms. So the old test did time itself.
