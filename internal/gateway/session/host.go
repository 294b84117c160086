package session

import (
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/gateway/pubsub"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/spare"
)

// Host is the node as one session sees it. No method may block, or call the session.
type Host interface {
	// Submit starts a call. Its result must later be given to Session.Complete, exactly once.
	Submit(*Call) Flight
	// Spares may be shared by sessions, but only by those that cannot run at the same moment.
	Spares() *Spares
	// TimeAllowed is how long a request may now take from being read: from LeastAllowed to AnswerWithin.
	TimeAllowed() time.Duration
	// Observe takes the time from the arrival of a data command to its answer.
	Observe(write bool, latency time.Duration)
	// Jitter returns a random time from zero to most.
	Jitter(most time.Duration) time.Duration

	// HungUp reports whether the client is known to have closed its side, even if some of its input is still unread.
	HungUp() bool
	// Backlogged reports whether so much input is unread that the client may be unable to send more. The end
	// of a connection comes behind its input, so HungUp might then never see it.
	Backlogged() bool
	// HasUnread reports whether more input may be waiting. The driver calls Advance after it has found none.
	HasUnread() bool
	// Close ends the connection once its replies have been sent, or else at once.
	Close(atOnce bool)
	// UseAudience lends the one that all the node's sessions share, to one at a time.
	UseAudience(func(*pubsub.Audience))
	// UseOrphans does the same for those.
	UseOrphans(func(*compat.Orphans))

	// Wall reads the node's own clock, and Scripts returns its cache of them.
	Wall() time.Time
	Scripts() *kv.Scripts

	Cluster() *Cluster
	// Redirecting is a quick test of whether Cluster may have Redirects.
	Redirecting() bool
	Info() Info
	// Clients describes this connection, or all of the node's.
	Clients(all bool) []Client
	// Kill closes at once those of the node's other connections that are wanted, and counts them.
	Kill(wanted func(Client) bool) int
	Addresses() (remote, local string)
	// Origin returns the Host and Process by which groups know where a watch comes from.
	Origin() kv.Watcher
	// NextWatchNumber returns a number that no other watch of this process has.
	NextWatchNumber() uint64

	// Anyone returns the credential of a client that has given no password, which may be nil.
	Anyone() *auth.Credential
	// CheckPassword returns nil for a wrong password.
	CheckPassword(user, password string) *auth.Credential
}

// Spares is memory that sessions borrow, so that an idle one is small, and a request allocates little. The zero value is ready.
type Spares struct {
	readings spare.Shared[reading]
	requests spare.Shared[request]
	batches  spare.Shared[slotBatch]
}

var (
	readingDepot spare.Depot[reading]
	requestDepot spare.Depot[request]
	batchDepot   spare.Depot[slotBatch]
)

// Call is one request to the cluster. Its bytes belong to the Host from Submit on. The Call itself may be reused after Complete.
type Call struct {
	// Group is for a request about all of one group's keys. If it is nil, the request goes by its slot.
	Group   *cluster.GroupID
	Request kv.Request
	// Arrived is when the command was read. For a batch that is its newest, so that none is cut short.
	Arrived time.Duration
	// Journey may be set by the Host before Complete.
	Journey core.Journey

	// At most one of these is set, and takes the result.
	batch *slotBatch
	done  func(reply []byte)
}

// ForgetsFlight reports whether the session is sure not to use the call's Flight after Complete.
func (c *Call) ForgetsFlight() bool { return c.batch != nil }

// Flight is a call that has been submitted. Its result is still due after either method.
type Flight interface {
	// Withdraw reports whether a write has not taken effect, and now never will.
	Withdraw() bool
	// Abandon says that nobody waits for the reply any more.
	Abandon()
}

// Cluster is what sessions know of the cluster at one moment. It never changes.
type Cluster struct {
	Slots *cluster.SlotTable
	// Groups is how many the cluster was born with.
	Groups int
	// SharesZone means that a client's slot map may name another node beside this one.
	SharesZone bool
	// Owners has, for each group, the address of the node that the slot map gives its slots to. Address is this node's.
	Owners  []string
	Address string
	// Self is this node, and Listed those that a client's slot map may name. Of those, one CountsUnlisted: see pubsub/attendance.go.
	Self           cluster.NodeID
	Listed         []cluster.NodeID
	CountsUnlisted bool
	// Redirects is nil unless the node is sending its clients away.
	Redirects *Redirects
	// Replies has the reply to each subcommand of CLUSTER that takes no argument, by its name in lower case.
	Replies map[string][]byte
	// SlotsAndStandbys is the reply to CLUSTER SLOTS with the rest of the zone as replicas: see compat.Client.NeedsStandbys.
	SlotsAndStandbys []byte
}

// Memory is a session's share of the memory that all sessions draw on. Commands have one account
// and replies another, so that neither can wait for memory that only the other could free.
type Memory interface {
	// Commands are charged from their first byte until the cluster is done with them.
	Commands() Account
	// Replies are charged until they have been sent.
	Replies() Account

	// Allowance is how much of commands a session may now hold without drawing on what is shared.
	Allowance() int
	// Short reports whether some session has lately lacked memory for a command.
	Short() bool
	// OthersLack reports whether, in such a shortage, others need what a transaction of this size holds.
	OthersLack(held int) bool

	// ExpectedReply returns the size of the last reply to the read with this hash if that was large, or else zero.
	ExpectedReply(read uint64) int
	NoteReply(read uint64, size int)
}

// Account counts the bytes that a session holds of one kind of memory.
type Account interface {
	Held() int
	// Add records a change, whether or not there is room.
	Add(bytes int)
	// HasRoom reports whether this many more bytes could be had without waiting.
	HasRoom(bytes int) bool
	// MayKeep is HasRoom for a reply that has already arrived, and so cannot wait.
	MayKeep(bytes int) bool

	// Take adds bytes if it can. Otherwise it queues a claim, ahead of those that have waited since a later
	// time, and returns false. The Host calls Session.Advance once the claim is granted.
	Take(bytes int, since time.Duration) bool
	// Collect ends the claim and adds its bytes, if it has been granted.
	Collect() bool
	// Withdraw ends the claim. If that was granted first, it adds its bytes and returns true.
	Withdraw() (granted bool)
	// EndOverdraft says that what was being gathered is complete. One session at a time may exceed the limit until then.
	EndOverdraft()
}
