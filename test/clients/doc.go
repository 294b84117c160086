// Package clients tests clusters of real processes with real client programs:
// redis-cli, redis-benchmark, go-redis, redis-py, ioredis, the examples, and
// clients that mean harm.
//
// It holds only tests. The longer ones run when HOLDFAST_FULL=1.
package clients
