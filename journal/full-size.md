# The main job at full size

## The question

Written before the machines were borrowed. Where does the time go when 600 nodes, each on a machine of its own, hold 2 TB in five replicas and serve 190,000 requests a second
from 20,000 clients, a tenth of them on cold keys? Is the worst group's and zone's write p99 within 50 ms through loss, a cut, a dead machine, a wiped node and a lost zone, and where does the rate stop?

One machine cannot say: the replicas take 10 TB, and 600 processes fill 32 cores at a fifth of the rate. No smaller cluster can either, since a borrowed disk holds one replica.
A rehearsal comes first, with one group on machines of one core and one on machines of four, to learn what each size carries and how long a replica takes to build and to copy.
