# Extra changes of leader on saturated cores

## The problem

The lab's `retry-at-once` kills one node, which leads 8 groups. At 40,000 requests a second on 8 cores it [changed 32, 8 and 16 leaders](one-overload-design.md), where `1cc2049` changed 8 each time.
We suspected the poller, resting followers, a starved node taken for a full line, and handovers for sickness.

## Method

[A script](spikes/leaders-on-saturated-cores/reasons.py) runs labs side by side, and reads the reason for each election from the nodes' logs. Four labs ran at once on a fresh virtual machine, on 8 cores each,
and one of them had no proxy. The two builds took turns three times, both under the newer lab. That took under 3 core-hours. The host withheld 2 to 9% of the time, and the generator ran 5 s late in every run.

| | `1cc2049` | `7eb1c13` |
| --- | --- | --- |
| Through the proxy: changes | 8, 8, 16, 8, 8, 8, 8, 8, 8 | 8, 32, 8, 33, 8, 8, 8, 8, 16 |
| Failed, % | 56, 65, 70, 72, 63, 65, 62, 48, 55 | 43, 69, 51, 59, 46, 51, 23, 31, 28 |
| With no proxy: changes | 8, 8, 8 | 8, 8, 8 |
| Failed, % | 43, 47, 51 | 30, 30, 14 |

Every verdict was `ok`.

## What it shows

- **Every extra change was a handover for `poor-paths`,** but for one group that had been handed to the node that was then killed. A node gives up all its 8 groups at once, so 32 changes are three nodes' decisions.
  Their evidence was round trips or waits of 342 to 1,033 ms, on links of 1 ms.
- **None was for silence, lack of support or sickness.** So no leader was lost because its heartbeats had stopped. Nodes did call themselves sick, in both builds, but yielding for that is off by default.
- **None came without the proxy,** in six runs. The proxy has two threads here and no priority over the nodes, so we take it for the queue, but did not measure its delay.
- The rule that hands over is as it was in `3f89889`. It also does so when all links are equally slow, which is [H40](bugs/H40-handover-when-all-links-are-slow.md).
  We did not establish for each of these handovers whether the successor's paths were better.

**Whether the newer build does it more often is not settled.** Three runs in nine against one could well be chance. With the first series it is five in twelve against one, which chance gives about one time in thirteen,
and that series is what made us look.

## On two cores

The same scenario ran for 8 s at 4,000 a second with 5,000 clients, while other work took about half of the two cores. With no proxy the newer build changed 8, 8 and 16 leaders, and `1cc2049` 19, 25 and 15.
The newer build's reason was `poor-paths`; the older one's were that, `stuck`, `silent` and `superseded`. So starved nodes can lose leaders without the proxy too.
Through the proxy neither build finished within 75 s, in two runs each. That looked like [H32](bugs/H32-searches-keep-a-shared-queue-full.md), whose fix neither had.

One handover of `1cc2049` gave times of only 104 to 143 ms. The evidence does not say whether a peer was late, intermittent or lossy, so we could not tell why. It should.

## Against the release

`f99667d`, which has the fix of H32, took turns with `3f89889` on another machine, for about 2.5 core-hours. `overload` was cut to 12 s. The other scenarios had two cores, 2,000 requests a second for 8 s,
1,250 clients, and nodes at the lowest priority. Every verdict was `ok`.

| | `3f89889` | `f99667d` |
| --- | --- | --- |
| `overload` on 6 cores: changes, in six runs | none | none |
| Failed, % | 46, 52, 55, 54, 60, 61 | 67, 71, 67, 72, 64, 59 |
| The generator's lateness at p99, s | 0.2 to 0.4 | 1.5 to 4.2 |
| `full-rate-gray`: changes | 41, 55, 0, 0, 32, 41 | 0, 40, 56, 56, 50, 42 |
| Failed, % | 19, 4, 0, 0, 6, 9 | 0, 11, 44, 36, 22, 11 |
| `fleet`, which has no fault: changes | 0, 0, 0 | 0, 0, 8 |
| Write p99, ms | 1,134, 360, 784 | 392, failed 9%, 4,736 |
| `fleet` with no proxy: write p99, ms | 401, 233, 456 | 1,787, 802, 352 |

**Both builds lose dozens of leaders when gray links meet saturated cores,** mostly for `poor-paths` in the part of the output that was kept. The newer one fails more requests then.
Its tail also tends to be longer with no fault and no proxy, so loss and relays are probably not the whole reason for [its longer tail](idle-nodes.md#is-full-rate-gray-only-saturated). **The cause was not found.**

`overload` offers a multiple of each build's own capacity, which we did not record, so its shares of failures do not compare directly. Its one earlier change of leader did not come again.
