// Package trips computes a data set of any size: a fleet's past trips, spread evenly over the slots.
// A trip's key and value follow from its number, so any machine can build or check any part of the set.
//
// It imports cluster.
package trips
