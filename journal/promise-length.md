# How long a promise lasts

A follower promises not to help depose its leader for some time after each beat. When the leader dies, the group waits
for that long. When beats are only late, a promise that is too short costs an election for nothing. **It is 400 ms:** the
shortest that we tried which survives a sudden jump to 290 ms each way, and the longest that fails over within 600 ms
on healthy links.

`journal/spikes/tradeoffs/run.sh promise` changes `Promise` in `guard.TimingFor` and nothing else: beats stay 30 ms apart,
and a promise still stretches with the round trip, up to 1 s. That field also sets how long a peer may be silent, and how long a
leader waits for support. The cluster is that of [local-reads.md](local-reads.md), in virtual time.

## When the leader dies

The longest time with no write served, in ms: the median (and the worst) of 40 runs. Writes come at random, 100 a second, so the
figures include the wait for the next one.

| Promise, ms | 200 | 300 | 400 | 600 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| healthy links | 208 (270) | 307 (370) | 407 (470) | 607 (670) | 1007 (1070) |
| 30% loss between all zones | 206 (271) | 305 (370) | 407 (471) | 605 (670) | 1006 (1070) |
| jitter of up to 124 ms | 308 (421) | 421 (552) | 521 (613) | 736 (852) | 1168 (1275) |

The election itself is nearly free, so failover is the promise and little more.

## When nobody dies

Changes of leader. A fault strikes all links between zones; a blip loses every packet. The first nine rows are out of 20 runs, and
the rest are totals for four runs of a minute.

| Promise, ms | 200 | 300 | 400 | 600 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| delay jumps to 150 ms | 0 | 0 | 0 | 0 | 0 |
| delay jumps to 250 ms | 20 | 0 | 0 | 0 | 0 |
| delay jumps to 290 ms | 20 | 20 | 0 | 0 | 0 |
| delay jumps to 450 ms | 20 | 20 | 20 | 20 | 20 |
| blip of 150 ms | 0 | 0 | 0 | 0 | 0 |
| blip of 250 ms | 20 | 0 | 0 | 0 | 0 |
| blip of 350 ms | 20 | 20 | 0 | 0 | 0 |
| blip of 500 ms | 20 | 20 | 20 | 0 | 0 |
| blip of 800 ms | 20 | 20 | 20 | 20 | 1 |
| 30% loss | 0 | 0 | 0 | 0 | 0 |
| 60% loss | 0 | 0 | 0 | 0 | 0 |
| 80% loss | 0 | 0 | 0 | 0 | 0 |
| bursts (see below) | 169 | 110 | 88 | 79 | 81 |
| jitter of up to 290 ms | 0 | 0 | 0 | 0 | 0 |

- **A jump in delay is a silence,** as long as the jump plus up to one beat. So a promise equal to the 300 ms timeout fails every
  time, at a delay that must be tolerated. Stretching cannot help: the silence comes before the measurement.
- **Plain loss and jitter do not bear on the choice.** The link's extra copies keep beats arriving, even at 80% loss.
- **A longer promise buys only longer blips.** At 450 ms each way the two longest promises hold, and the leader then hands over on
  purpose, because its paths are beyond the timeout. That gains nothing when all links are equally slow.
- **No length cures bursts.** In that row one packet in twenty begins an outage of up to 400 ms on its link, so a link that is used
  is down most of the time. The leader changes about every 3 s with any promise from 400 ms up.

## On real processes

One run of 8 s each; every verdict was `ok`, and no request failed.

```sh
cd journal/spikes/tradeoffs && ./run.sh binary promise-300 /tmp/promise-300
./lab.py /tmp/promise-300 kill-leader --duration 8s
./lab.py /tmp/promise-300 healthy --duration 8s --set '{workload: {timeout: 2s}, pace: {rate: 200},
    faults: [{at: 5s, for: 10s, kind: link, from: [all], to: [all], delay: 289ms}]}'
```

| Promise, ms | 200 | 300 | 400 | 600 |
| --- | --- | --- | --- | --- |
| the leader is killed: longest freeze, ms | 209 | 307 | 420 | 618 |
| delay jumps to 290 ms: changes of leader | 1 | 1 | 0 | not run |
| delay jumps to 290 ms: longest freeze, ms | 2,998 | 3,067 | 582 | not run |

A needless election comes just when links are slow, and so costs 3 s, to save 100 ms in a real one.

The first spike needed 750 ms for the same jump ([research](research/raft-on-bad-links.md), B3), about the whole round trip and
160 ms more. Here a leader stays for as long as support keeps *arriving*, however old it is. Only the lease needs the round trip, and
reads ask a majority until the promises have stretched.
