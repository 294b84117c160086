why: The whole load of 190,000 requests a second, with no faults.
like: fleet
pace: {rate: 190000}
