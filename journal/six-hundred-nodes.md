# Six hundred nodes on real machines

## The question

Do 600 nodes carry 190,000 requests a second with the usual skew, healthy and through 30% loss, a cut and a dead machine, with no failure and a worst write p99 of 50 ms, or a twentieth of `3f89889`'s?
Where does the rate stop, and why? And does every group elect after a power cut in which one node stays dead?

One 32-core machine cannot say: 600 processes fill it at a fifth of that rate. The smallest cluster that can has four nodes on each of 150 four-core machines, and 16 more for the load.
