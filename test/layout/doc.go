// Package layout holds the source to the shape that docs/design.md describes:
// imports point down, and the core is pure, so that the simulator can run the
// code that ships and replay any failure from its seed.
//
// It also checks that the commits which the documents cite exist, and that no package grows without a reason.
//
// It holds only tests.
package layout
