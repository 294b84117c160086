package promises

import (
	"fmt"
	"math"
	"strings"
	"time"
)

const forever = time.Duration(math.MaxInt64 / 2)

// A record is all that the checks may look at. Its times come from one monotonic clock.
type record struct {
	Operations []*operation
	Worlds     []world
	Sightings  []sighting
	Stalls     []stall
	Shifts     []shift

	LeaseReads    bool
	Subscriptions []subscription
	Restored      restoration
	RestoredBanks [][]string // the accounts, in each backup that was restored
}

// A world is the state that the faults left things in, from At until the next world.
type world struct {
	At      time.Duration
	InForce time.Duration // a moment later, when the proxy is sure to have the links
	Why     string
	States  [maxNodes]state
	Links   links
	Voters  [][]int // of each group; nil while an operator is changing members or leaders
	// SlotsMove says that no operation's group is known, so a promise binds only if it does for every group.
	SlotsMove bool
}

type state int

const (
	down     state = iota // dead or paused
	changing              // on its way up or down: no check assumes either
	up
)

// A sighting is a role other than follower, as /status gave it.
type sighting struct {
	At                time.Duration
	Node, Group, Term int
	Role              string
}

// A stall is a delay that the machine caused, ending at At.
type stall struct {
	At, Length time.Duration
	What       string
}

const diskStall = "the checker's own sync"

type kind string

const (
	ledger   kind = "ledger"   // a string that only grows, by unique tokens
	bundle   kind = "bundle"   // two strings and a hash in one slot
	expiring kind = "expiring" // a key with a deadline
	depot    kind = "depot"    // collections and a stream in one slot
	message  kind = "message"  // a channel
	trio     kind = "trio"     // three strings in different slots
	bank     kind = "bank"     // accounts in different slots, which all clients contend for
)

// An operation is one thing that a client wanted done. It has several attempts only under ONCE.
type operation struct {
	Kind     kind
	Key      string
	Group    int
	Write    bool
	Commands []command // without MULTI and EXEC
	Watched  string    `json:",omitempty"` // what GET gave for the bundle's first key, after WATCH
	// WatchFailed says that its WATCH got an error, after which EXEC must get one too.
	WatchFailed bool          `json:",omitempty"`
	Token       string        `json:",omitempty"` // what a write adds to a ledger
	After       string        `json:",omitempty"` // the token before it in the same pipeline
	Rival       string        `json:",omitempty"` // the token of another append under the same ID
	Bulk        bool          `json:",omitempty"` // that pipeline is a bulk load
	Lifetime    time.Duration `json:",omitempty"` // of an expiring key
	Blocks      time.Duration `json:",omitempty"` // the timeout of a blocking command, which adds to every limit on time
	Final       bool          `json:",omitempty"` // reads the whole of the key, after all faults and load
	Attempts    []attempt
}

type attempt struct {
	Node       int
	Start, End time.Duration
	Reply      string
}

// Two replies stand for what the connection did. No node sends these words.
const (
	notSent = "-UNSENT"
	noReply = "-LOST"
)

func (a attempt) answered() bool { return !strings.HasPrefix(a.Reply, "-") }

func (a attempt) word() string {
	if a.answered() {
		return "answered"
	}
	word, _, _ := strings.Cut(a.Reply[1:], " ")
	return word
}

// inDoubt is true for the only two endings after which a write may or may not be applied.
// Every other error is a promise that this attempt never will be.
func (a attempt) inDoubt() bool { return a.word() == "UNKNOWN" || a.word() == "LOST" }

// An outcome says when an operation can have taken effect: not before its first attempt that was not
// refused, and not after its first answer. Either time is forever if there was no such attempt.
type outcome struct {
	start, end time.Duration
	reply      string
}

func (o outcome) answered() bool { return o.end < forever }
func (o outcome) refused() bool  { return o.start == forever }

func (o *operation) outcome() outcome {
	result := outcome{start: forever, end: forever}
	for _, a := range o.Attempts {
		if a.answered() || a.inDoubt() {
			result.start = min(result.start, a.Start)
		}
		if a.answered() && a.End < result.end {
			result.end, result.reply = a.End, a.Reply
		}
	}
	return result
}

// givenUpAt is when a write that was never answered got its last UNKNOWN. It is forever if any attempt had no reply.
func (o *operation) givenUpAt() (at time.Duration) {
	for _, a := range o.Attempts {
		if a.answered() || a.word() == "LOST" {
			return forever
		} else if a.inDoubt() {
			at = max(at, a.End)
		}
	}
	return at
}

func (o *operation) String() string {
	text := fmt.Sprintf("group %d %v", o.Group, o.Commands)
	for _, a := range o.Attempts[:min(len(o.Attempts), 20)] { // the audit may make thousands
		text += fmt.Sprintf(" (%s %.3f-%.3f %.80s)", name(a.Node), a.Start.Seconds(), a.End.Seconds(), a.Reply)
	}
	return text
}

func (r *record) byKey(k kind) map[string][]*operation {
	keys := map[string][]*operation{}
	for _, o := range r.Operations {
		if o.Kind == k {
			keys[o.Key] = append(keys[o.Key], o)
		}
	}
	return keys
}

// A verdict collects what the checks found, and how much each had to look at.
type verdict struct {
	broken  map[string][]string // by check
	starved map[string][]string // limits on time that were missed during a stall long enough to explain it
	judged  map[string]int
	worst   map[string]time.Duration
}

func (v *verdict) require(check string, holds bool, format string, arguments ...any) {
	v.judged[check]++
	if !holds {
		v.broken[check] = append(v.broken[check], fmt.Sprintf(format, arguments...))
	}
}

func (v *verdict) measure(what string, value time.Duration) {
	v.worst[what] = max(v.worst[what], value)
}

func judge(r *record) *verdict {
	v := &verdict{map[string][]string{}, map[string][]string{}, map[string]int{}, map[string]time.Duration{}}
	checkReplies(r, v)
	checkLedgers(r, v)
	checkBundles(r, v, 30*time.Second)
	checkHistories(r.byKey(depot), v, "depots-linearizable", depotModel, 30*time.Second)
	checkTrios(r, v, 30*time.Second)
	checkBank(r, v)
	checkMessages(r, v)
	checkRestored(r, v)
	checkExpiry(r, v)
	checkAnswerTime(r, v)
	checkBulkLoads(r, v)
	checkStranded(r, v)
	checkMajorities(r, v)
	return v
}
