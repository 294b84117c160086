// Package formats holds what each level's programs stored and sent, and checks that this
// program still reads it and, where the bytes are fixed, still writes it.
//
// If a test here fails at a released level, a change has broken the clusters that run it. Put the
// change behind the level that is not released yet (docs/upgrades.md). Add any new command to the end
// of that level's commands.txt, and record the rest of its directory in testdata:
//
//	go test ./test/formats -record
//
// That also settles a merge conflict in the recorded files. It never touches a released level.
package formats
