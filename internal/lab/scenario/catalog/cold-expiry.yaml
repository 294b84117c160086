why: 150,000 cold keys expire together, half way through a load on hot keys.
like: cold-keys
workload: {cold-share: 0, expiring: 7500, expire-in: 90s}
