package pubsub

import (
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/kv"
)

// Host is a session as its Subscriber sees it. No method may block.
type Host interface {
	Now() time.Duration
	Client() Client
	Slots() SlotMap
	// Random returns a number that is unlikely to come twice.
	Random() int64
	// Attendee names the connection to other nodes.
	Attendee() kv.Attendee
	// UseAudience lends the one that all the node's sessions share, to one at a time.
	UseAudience(func(*Audience))

	// Ask starts a call. Its reply later goes to done, unless that is nil.
	Ask(_ kv.Request, done func(reply []byte)) Flight
	// HasPosted reports whether all the connection's commands are answered, and their messages for some slots posted. If not, Advance will be called again.
	HasPosted(slots []uint16) bool

	// Push sends messages. Reply answers the command that Unsubscribe put off.
	Push(messages []byte)
	Reply([]byte)
	// Dismiss calls UnsubscribeAll, and closes the connection once its replies have been sent, or else at once.
	Dismiss(atOnce bool)

	Memory
}

// Memory is the session's share of the node's.
type Memory interface {
	// Hold records a change in what the topics take.
	Hold(bytes int)
	// Burden reports whether topics of some size draw on what connections share, and whether others lack that.
	Burden(bytes int) (shared, lacked bool)
	// Unsent returns the bytes that the client has yet to take.
	Unsent() int
	// MayPush reports whether there is room for so many more.
	MayPush(bytes int) bool
}

// Flight is a call that is under way.
type Flight interface {
	// Abandon says that nobody waits for the reply any more. It still comes.
	Abandon()
}

// Client is what a Subscriber must know of its client, which any command may change.
type Client struct {
	*compat.Client
	Name     string
	Protocol int
	auth.Grant
}

// Subscriber is a connection's topics. Nil has none, and serves for the methods that say so.
type Subscriber struct {
	host Host

	// since has the mark at which each topic began. Earlier messages may be fetched, and are passed over.
	since     map[kv.Topic]kv.Mark
	shards    int // how many of them are shard channels
	bytes     int
	listeners map[uint16]*listener // by slot

	checkAt  time.Duration // set while the topics draw on shared memory, or follow the slot map
	resumeAt time.Duration // set while a listener waits for memory

	// checkedBy are the rules that all the topics were last found to keep to, unless one has been added since.
	checkedBy *kv.Rules

	// moved has the topics that the client was told are elsewhere, and whether it was told twice: see slotmap.go.
	moved map[kv.Topic]bool

	asking  asking
	leaving *leaving
	// caughtUp has the slots whose listeners have caught up since the last ExpectMessages.
	caughtUp map[uint16]bool

	attendance
}

// checkEvery is how often a subscriber looks for what nothing would tell it of.
const checkEvery = time.Second

// New returns a Subscriber with no topics.
func New(host Host) *Subscriber {
	return &Subscriber{host: host, since: map[kv.Topic]kv.Mark{}, listeners: map[uint16]*listener{}, moved: map[kv.Topic]bool{}}
}

// HasTopics takes nil.
func (s *Subscriber) HasTopics() bool { return s != nil && len(s.since) > 0 }

// IsLeaving reports whether an unsubscription has yet to be answered, and later commands must wait unread. It takes nil.
func (s *Subscriber) IsLeaving() bool { return s != nil && s.leaving != nil }

// ExpectMessages follows each input, and each request that might publish. It takes nil.
func (s *Subscriber) ExpectMessages() {
	if s != nil {
		s.caughtUp = nil
	}
}

// Counts returns the number of topics of each kind.
func (s *Subscriber) Counts() (channels, patterns, shards int) {
	if l := s.listeners[kv.AnyPattern.Slot()]; l != nil {
		patterns = len(l.patterns)
	}
	return len(s.since) - s.shards - patterns, patterns, s.shards
}

// Advance does what is due. It must follow every reply to a call. A connection that is closing loses its topics.
func (s *Subscriber) Advance(closing bool) {
	s.check(closing)
	s.resumeListeners()
	s.advanceLeaving()
	s.advanceAttendance()
}

// WakeAt returns when Advance is next due, or zero if it is not.
func (s *Subscriber) WakeAt() (at time.Duration) {
	for _, due := range [...]time.Duration{s.checkAt, s.resumeAt, s.attendAt, s.asking.closeAt, s.leaving.wakeAt()} {
		if at == 0 || due != 0 && due < at {
			at = due
		}
	}
	return at
}

// check ends the subscriptions if they cannot go on.
func (s *Subscriber) check(closing bool) {
	now := s.host.Now()
	switch shared, lacked := s.host.Burden(s.bytes); {
	case s.asking.closeAt != 0 && now >= s.asking.closeAt:
		s.checkAt, s.asking.closeAt = 0, 0
		s.host.Dismiss(false)
	case len(s.since) == 0:
		s.checkAt = 0
	case closing:
		s.UnsubscribeAll()
	case !shared && s.following() == compat.StaysAnywhere:
		s.checkAt = 0
	case now < s.checkAt:
	default:
		if lacked {
			s.dismiss()
		} else if s.checkAt != 0 {
			s.followSlotMap()
		}
		s.checkAt = now + checkEvery
	}
}
