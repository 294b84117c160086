// Package poll lets one goroutine serve thousands of sockets and keep time to
// about a tenth of a millisecond.
//
// The Go runtime does neither cheaply: an idle scheduler rounds timers up to a
// millisecond, and a goroutine per socket costs a wake-up and a failed read per
// message. The lab shares its cores with the cluster that it measures, so its
// proxy and its load generator are event loops over this package.
//
// It imports no other Holdfast package.
package poll
