# Following the bottleneck

The final figures are in [the results before 0.4.0](results-before-0.4.0/README.md). This is how we got there. All runs
had syncs, encryption and request IDs on, and checked their answers. Tables marked *survey* have one
run a row, on a 32-core virtual machine that ran nothing else, though its host was sometimes busy.

## 1. The work was not the cost

The [baseline](baseline.md) spent 1.2 ms of CPU on each request of fleet/daily: 14 cores for 12,000
requests a second. We expected Pebble, Raft's allocations or encryption. A profile showed 30% in the
kernel waking other processors, 20% in Go's scheduler and 6% in its monitor thread. Applying entries
was 8%. Every packet woke a reader, which woke the loop, which woke the log and a state machine.

## 2. Fewer processors did not cure it

*Survey,* at 3eef0ca, with the host busy, so read only the trend.

| GOMAXPROCS | fleet/daily, CPU a request | Peak with 79% reads | Its CPU a request |
| --- | --- | --- | --- |
| 1 | 811 µs | 17,800 | 182 µs |
| 2 | 982 µs | 50,400 | 132 µs |
| 4 | 1,055 µs | 83,800 | 128 µs |
| 32 | collapsed | 60,200 | 209 µs |

No fixed number suits both a quiet node and a hot one. `GOGC=400` saved under a tenth for half as much
memory again, and was dropped. The collapse, with 142 leader changes, was the link answering a shortage
of CPU with more copies: [extra-copies.md](extra-copies.md).

## 3. Stop waking

- The loop reads the socket itself, and Go's poller sees only a one-shot bell (`link/bell_linux.go`).
- A few senders write all replies, in place of a goroutine for each (`gateway/senders.go`).
- The number of processors follows the load (`server/processors.go`). With it off, peak was 120,300 a
  second at 121 µs, against 131,500 at 91 µs, and the full rate of 190,000 was not served.

The scheduler's share at peak fell from 44% to 6%.

## 4. How much to batch

A gap between the loop's turns makes packets, syncs and wake-ups serve more requests. *Survey,* at
53c6a0b, with a fixed gap:

| Gap | healthy p99, ms | fleet/daily p99, ms | Its CPU | Peak, 79% reads | Peak, writes | Full rate, write p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| none | 5.1 | 37.5 | 966 µs | 145,800 | 90,800 | 100 / 437 |
| 125 µs | 4.8 | 113 | 972 µs | 149,100 | 91,300 | 61 / 260 |
| 250 µs | 5.4 | 29.1 | 1,025 µs | 131,500 | 87,300 | 96 / 543 |
| 500 µs | 6.5 | 14.6 | 871 µs | 123,400 | 78,100 | 40 / 169 |
| 1 ms | 9.1 | 14.5 | 661 µs | 106,300 | 70,000 | 34 / 180 |

We had guessed that batching trades light-load latency for peak throughput. At peak it *costs*
throughput, because a closed loop of 512 is bound by latency, and a busy loop batches by itself. It pays
in the middle, where many busy nodes share a machine and there is a round trip to hide the gap in. So
the gap is not a constant (`node/pace.go`). It grows with the traffic, stays under a quarter of the
round trip, and is skipped for a burst of eight turns. One-core machines always keep 1 ms:
[real-machines.md](real-machines.md).

## 5. Two innocent calls

With 60 lightly loaded nodes, Go's monitor thread was 18% of all CPU. Reading the suspend-aware clock
was an ordinary system call, which wakes that thread, and moving a read deadline woke another. A raw
call and a kernel timer took a request from 1,500-1,700 µs to 1,100-1,115 µs, in two runs each on a busy
machine, with no change in latency on `lossy-all` (5.9-6.2 against 6.1-6.4 ms).

## 6. The gap fed on itself

The round trip that limits the gap includes the gaps, so busy nodes sat at 1 ms on a 2 ms path ([stalls.md](stalls.md)).
A short gap is better while processors are free, and a long one when they are not. A loop can tell which: it wakes late.
So the gap is now a twelfth of the round trip, or four times that lateness if that is more, up to the old limits. Run in turn on a quiet
machine (Intel Xeon), the old rule being `16f9c69`:

| | A quarter | A twelfth, unless late |
| --- | --- | --- |
| fleet/daily, 12 s: worst write p99, ms; CPU µs a request | 10.5, 10.4; 683, 652 | 9.4, 9.7; 820, 782 |
| hot city: p99 of all, ms; CPU µs | 15.2; 100 | 11.7; 113 |
| the full rate: worst write p99, ms | 55, 84, 71 | 172, 47, 169 |
| the same through loss and a cut | 61 | 72 |

It buys a tenth of the main number for a fifth more CPU, where CPU is spare. The two bad runs at the full rate worried us. Tests ran on four cores
meanwhile, and five later runs gave 51 to 71 ms, so we kept it; but we did not show that the tests were the cause.

## 7. What was left after the first round

At the full rate the profile is flat: applying entries 28%, of which Pebble's reads are half; clients'
sockets 25%; the loop 25%. A request costs about 105 µs over five replicas, so 190,000 a second need 20
hardware threads, and the lab 6 more. A 32-thread machine serves that, but with no slack, and the
queueing shows in p99.

At peak with only writes, the limit is the group's one state machine: each write reads its key, for the
count and the expiry index, and makes two entries in two skip lists. Letting a hot key choose among four
slots was meant to help, and we could not separate its gain from the noise.

Next, in order: commit to Pebble on a second goroutine; keep the type and deadline of recent keys so
that a blind write reads nothing; and acknowledge packets less often on a calm link.
