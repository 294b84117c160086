// Package mutation checks the tests of packages guard, replica and host: with any
// one safety rule removed from the source, some test of theirs must fail.
//
// The rules are in testdata. Each is a paragraph: a sentence that states it, and
// then one or more edits that remove it, of three lines each:
//
//	A lease leaves a margin for clock drift.
//	guard/peer.go
//	- b.Length*(100-DriftPercent)/100
//	+ b.Length
//
// By default the test only checks that every edit still applies. To compile and
// test each mutant, and see which tests catch it:
//
//	HOLDFAST_FULL=1 go test -v ./test/mutation
package mutation
