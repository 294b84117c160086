why: A leader is killed at peak, under 20,000 clients that retry at once.
like: retry-amplification
workload: {retry-at-once: true}
