// Package mutant builds and tests Holdfast with some of its source text
// replaced. The mutation check uses it to remove safety rules, and the lab to
// make controls: binaries that do show the failure that a scenario looks for.
//
// The edits reach the compiler through the go command's -overlay flag. No file
// in the module changes, and the product needs no switch for misbehaving, so no
// configuration can reach one.
//
// It imports nothing of Holdfast's, and needs the go command and the source.
package mutant
