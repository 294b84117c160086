// Package mutation checks the tests themselves: with any one safety rule removed
// from the source, some test must fail.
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
//
// After adding rules, add -record, which notes the test that caught each mutant, so
// that the next run tries it first.
package mutation
