// Package geo has the geometry of the GEO commands: Redis's geohashes and distances, and a search
// that goes outward from a point and can stop at any time.
//
// Every result is the same, bit for bit, on every processor, since a script may store it. So the
// package has its own trigonometry, and wraps every product in float64(), which forbids Go to
// fuse it with a sum.
//
// It has no I/O, clock or goroutine, and imports no other Holdfast package.
package geo
