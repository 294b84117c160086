why: The whole load on gray links, with a tenth of the assignments across groups.
like: full-rate-gray
workload: {crossing: 0.1}
