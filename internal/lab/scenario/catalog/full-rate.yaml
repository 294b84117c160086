why: The whole load of 190,000 requests a second, with no faults.
like: fleet
cluster: {yielding: true}
workload: {threads: 5}
pace: {rate: 190000}
