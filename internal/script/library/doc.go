// Package library has the libraries that Redis gives to scripts, besides its own: Lua's base, string,
// table and math, and bit, struct, cjson and cmsgpack. They are written for package sandbox, and
// keep its guarantees. Their errors are worded as the originals' are.
package library
