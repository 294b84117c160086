# The baseline

The first whole Holdfast is commit `22d91b2`, which tables call `baseline`. Later versions are measured against it
in [the results before 0.4.0](results-before-0.4.0/README.md). Do not run it for anything else: it has the bugs listed in
[bugs.md](bugs.md).

The referee on a quiet 32-core virtual machine (AMD EPYC), three runs each. The four one-group
scenarios ran side by side. Every verdict was ok, with no failed request and no leader change.

| Scenario | Worst-zone write p99, ms | CPU a request, all nodes |
| --- | --- | --- |
| healthy | 6.8, 6.8, 7.1 | 1.5 ms |
| lossy-all | 7.3, 7.8, 8.0 | 1.8 ms |
| slow | 24.8, 25.1, 25.2 | 1.5 ms |
| collision | 211, 165, 218 | 2.7 ms |
| fleet/daily | 107, 65, 60 | 1.2 ms |

| Peak, one group, 512 in flight | Requests a second | CPU a request |
| --- | --- | --- |
| 79% reads | 109,700, 113,200, 112,000 | 136-140 µs |
| only writes | 66,900, 58,600, 66,700 | 243-255 µs |

On a machine that other work had saturated, fleet/daily gave right answers but failed 0.3% of its
requests and changed 8 leaders.
