// Package prefetch asks the processor to load memory into its cache, and does not wait for that.
// It has no other effect, and reads nothing, so it needs no lock.
package prefetch
