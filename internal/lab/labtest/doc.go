// Package labtest starts clusters of real processes for tests.
//
// It builds the holdfast program once for each test binary, with the race
// detector if the test has it. A test fails if one of its nodes ends by itself,
// as a node does on a data race. It imports only lab and lab/mutant.
package labtest
