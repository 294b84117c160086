// Package libraries runs other people's libraries, unchanged, against clusters of real processes:
// those in the table of docs/clients.md. It is a module of its own, so that Holdfast does not depend on them.
//
// It holds only tests. Those in JavaScript need `npm ci` in testdata. Tidy the module with
// `go mod tidy -e`, which passes over what only the libraries' own tests import. It needs that
// whenever package lab gains a dependency.
package libraries
