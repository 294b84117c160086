// Package dispatch finds, claims and tells the nearest free driver, with go-redis and nothing of Holdfast's own.
//
// A city has a GEO set of its free drivers, a sorted set of timers, and a stream of offers for each driver.
// One script, claim.lua, changes all three in one step. Every write goes under ONCE and is sent until it is
// answered, so a failover neither gives a driver two trips nor loses or repeats an offer.
package dispatch
