// Package catalog says how the catalog's records are written and read, and how many of its voters must hold one.
//
// The catalog is an ordinary group with no slots, and its records are ordinary commands. A list of members in
// it is one that the group has already committed, so it decides nothing about a group. journal/catalog.md has its rules.
package catalog
