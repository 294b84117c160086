// Package dispatch finds, claims and tells the nearest free driver, with go-redis and nothing of Holdfast's own.
//
// A city has a GEO set of its free drivers, a sorted set of timers, a hash of the offer that each driver holds,
// and a stream of offers for each. One script, claim.lua, changes all four in one step. Every write goes under ONCE and is sent until it is
// answered, so a failover neither gives a driver two trips nor loses or repeats an offer.
package dispatch
