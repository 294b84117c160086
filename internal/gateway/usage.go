package gateway

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/slowlog"
	"github.com/tarrow/holdfast/internal/heat"
)

// Usage says who has lately sent the most to a node, or to a cluster. Its names are private.
type Usage struct {
	Users   []UserUsage   `json:"users"`
	Clients []ClientUsage `json:"clients"` // only the busiest
}

// UserUsage is what all of a user's connections send.
type UserUsage struct {
	Name        string `json:"name"`
	Connections int    `json:"connections"`
	Rates
}

// Rates are commands a second. HeldBack and Capped are as in auth.Account.
type Rates struct {
	Commands float64 `json:"commands_per_second"`
	HeldBack float64 `json:"held_back_per_second"`
	Capped   float64 `json:"capped_per_second"`
}

// Plus returns the sum.
func (r Rates) Plus(other Rates) Rates {
	return Rates{r.Commands + other.Commands, r.HeldBack + other.HeldBack, r.Capped + other.Capped}
}

// ClientUsage is what one connection sends.
type ClientUsage struct {
	Node        string  `json:"node,omitempty"` // for whoever merges several nodes' to set
	ID          uint64  `json:"id"`
	Address     string  `json:"address"`
	Name        string  `json:"name"`
	User        string  `json:"user"`
	LastCommand string  `json:"last_command"`
	Commands    float64 `json:"commands_per_second"`
}

// Rate is for heat.Rank.
func (c ClientUsage) Rate() float64 { return c.Commands }

// usageMeter adds up what each connection counts by itself, so that no command touches memory that others do.
type usageMeter struct {
	mu         sync.Mutex
	measuredAt time.Duration
	users      map[string]*userMeter
}

type userMeter struct{ commands, heldBack, capped rateMeter }

// rateMeter follows a count.
type rateMeter struct {
	count, counted uint64
	rate           float64
}

func (m *rateMeter) tick(elapsed time.Duration) {
	m.rate, m.counted = (m.rate+float64(m.count-m.counted)/elapsed.Seconds())/2, m.count
}

func (u *usageMeter) of(user string) *userMeter {
	if u.users[user] == nil {
		u.users[user] = new(userMeter)
	}
	return u.users[user]
}

// collect gives a connection's new commands to its user. The lock must be held.
func (u *usageMeter) collect(c *connection) {
	own, count := &c.listing.usage, c.listing.commands.Load()
	if credential := c.credential.Load(); credential != nil && count > own.count {
		u.of(credential.User()).commands.count += count - own.count
	}
	own.count = count
}

func (g *Gateway) measureUsage(connections []*connection) {
	u := &g.usage
	u.mu.Lock()
	elapsed := max(g.now()-u.measuredAt, time.Millisecond)
	u.measuredAt += elapsed
	for name, account := range g.options.Users.Accounts() {
		u.of(name).heldBack.count, u.of(name).capped.count = account.HeldBack.Load(), account.Capped.Load()
	}
	for i, c := range connections {
		u.collect(c)
		if c.listing.usage.tick(elapsed); i%visitsPerRound == 0 { // a connection that closes needs the lock
			u.mu.Unlock()
			u.mu.Lock()
		}
	}
	for _, user := range u.users {
		user.commands.tick(elapsed)
		user.heldBack.tick(elapsed)
		user.capped.tick(elapsed)
	}
	u.mu.Unlock()
}

func (g *Gateway) userRates() map[string]Rates {
	g.usage.mu.Lock()
	defer g.usage.mu.Unlock()
	rates := map[string]Rates{}
	for name, user := range g.usage.users {
		rates[name] = Rates{user.commands.rate, user.heldBack.rate, user.capped.rate}
	}
	return rates
}

// Usage returns the node's, as of the last second or so.
func (g *Gateway) Usage() (usage Usage) {
	rates, open := g.userRates(), map[string]int{}
	for _, c := range g.openConnections() {
		client := c.describe()
		g.usage.mu.Lock()
		rate := c.listing.usage.rate
		g.usage.mu.Unlock()
		if open[client.User]++; rate >= 1 {
			own := ClientUsage{ID: c.id, Address: client.Remote, Name: client.Name, User: client.User, LastCommand: client.LastCommand, Commands: rate}
			usage.Clients = heat.Rank(usage.Clients, own, ClientUsage.Rate)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(rates)) {
		if open[name] > 0 || rates[name].Commands >= 1 {
			usage.Users = append(usage.Users, UserUsage{name, open[name], rates[name]})
		}
	}
	return usage
}

// Add merges in the usage of a node, and leaves the busiest first.
func (u *Usage) Add(node string, other Usage) {
	for _, user := range other.Users {
		if i := slices.IndexFunc(u.Users, func(known UserUsage) bool { return known.Name == user.Name }); i >= 0 {
			u.Users[i] = UserUsage{user.Name, u.Users[i].Connections + user.Connections, user.Plus(u.Users[i].Rates)}
		} else {
			u.Users = append(u.Users, user)
		}
	}
	slices.SortStableFunc(u.Users, func(a, b UserUsage) int { return cmp.Compare(b.Commands, a.Commands) })
	for _, client := range other.Clients {
		client.Node = node
		u.Clients = heat.Rank(u.Clients, client, ClientUsage.Rate)
	}
}

// SlowCommands returns the slow log, newest first.
func (g *Gateway) SlowCommands() []slowlog.Entry { return g.slowLog.Latest(slowlog.MaxLength) }
