// Package slowlog keeps a node's latest slow commands, for SLOWLOG. Its memory, and the time that it
// takes when every command is slow, are both bounded.
//
// It imports nothing of Holdfast's.
package slowlog
