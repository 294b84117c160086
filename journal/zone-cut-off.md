# Writes that failed when a zone was cut off

On 60 machines at the full rate, 1.3% of writes failed while one zone was cut off from the others, though its clients could reach every zone.
The suspect was the servers' refusal, since a node needs about 400 ms to conclude that it is alone. That guess was wrong.

The servers were `a71f69c` in every run below, and only the load generator changed.

| The load generator | Writes that failed |
| --- | --- |
| As it was: every client that left its zone went to the same node | about 1.1% |
| Clients spread over the other zones' nodes | about 0.75% |
| They also take their connections along, where those had stayed idle at the node that was cut off | none, and the worst p99 was about 1.1 s |

The cure is `665ebbd`. An application can make the same two mistakes: it should pick its fallback node at random, and should not
let idle connections to a lost node use up its limit.
