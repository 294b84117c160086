// Package heavy checks, on real processes, that legal but heavy commands hurt nobody
// else. In every test no node passes 1 GB or dies, no group holds an election, and each
// small write of another client to the same group succeeds at its first attempt. The
// heavy commands themselves get right answers, and one that is refused changes nothing.
//
// With -v each test also prints the peak memory, and the longest that the other client
// waited. That depends on the machine, so nothing asserts it.
package heavy
