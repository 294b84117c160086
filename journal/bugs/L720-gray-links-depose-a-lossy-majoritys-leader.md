# L720. Gray links depose the leader of a lossy majority

**State:** open, and not traced. No test shows it.

**Found by** [a model that tested real processes](../outside-test-of-speed-work.md). 0.4.0 has it too.

**How it showed.** Three of five voters had steady links of 80 or 150 ms that lost 30% each way. The links of the other two were cut, flapping, slow or lossy, and the relay was on.
Between the tenth and the twenty-third second, a leader among the three resigned for `poor-paths`. No write to them failed. That breaks promise 5, since such links count as connected.

**How often.** Two random graphs showed it, in 2 of 14 tries. In 0.4.0 they did in 2 of 12.

**What is known.** With the other two voters dead, links of 100, 150 and 250 ms that lost 30% changed no leader in 150 s each, after their first ten seconds. So the gray links seem to be needed.
Once the evidence gave a sound peer's round trip as 446 ms, where the direct one was 160. A guess is that the lossy link is left for a relay through a gray node.
