package session

import (
	"math"
	"time"
)

// Unlimited is the Memory of a session that shares none, as in the simulator. The zero value is ready.
type Unlimited struct{ commands, replies unlimitedAccount }

// Commands implements Memory.
func (u *Unlimited) Commands() Account { return &u.commands }

// Replies implements Memory.
func (u *Unlimited) Replies() Account { return &u.replies }

// Allowance implements Memory.
func (*Unlimited) Allowance() int { return math.MaxInt }

// Short implements Memory.
func (*Unlimited) Short() bool { return false }

// OthersLack implements Memory.
func (*Unlimited) OthersLack(int) bool { return false }

// ExpectedReply implements Memory.
func (*Unlimited) ExpectedReply(uint64) int { return 0 }

// NoteReply implements Memory.
func (*Unlimited) NoteReply(uint64, int) {}

type unlimitedAccount struct{ held int }

func (a *unlimitedAccount) Held() int      { return a.held }
func (a *unlimitedAccount) Add(bytes int)  { a.held += bytes }
func (*unlimitedAccount) HasRoom(int) bool { return true }
func (*unlimitedAccount) MayKeep(int) bool { return true }
func (*unlimitedAccount) Collect() bool    { return true }
func (*unlimitedAccount) Withdraw() bool   { return true }
func (*unlimitedAccount) EndOverdraft()    {}

func (a *unlimitedAccount) Take(bytes int, _ time.Duration) bool {
	a.Add(bytes)
	return true
}
