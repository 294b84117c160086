// Package portable has the elementary functions, with the same results on every processor.
//
// Those of package math differ in their last digits, because some are written in assembly and
// because the compiler may fuse a multiplication with an addition. Here every product is rounded
// explicitly. The work is done in about 100 bits, so a result is nearly always the correctly rounded
// one, which is also what the GNU C library gives. Each call takes about a microsecond.
//
// The package imports nothing of Holdfast's.
package portable
