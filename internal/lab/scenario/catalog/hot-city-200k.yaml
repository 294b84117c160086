why: One city's group gets 200,000 requests a second.
like: hot-city
pace: {duration: 40s, surges: [{at: 10s, for: 30s, rate: 200000, hot: true}]}
pass: {headline: 50ms, hot-p99: 0s, bystanders: 0}
