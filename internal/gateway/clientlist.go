package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/session"
)

// listing is a connection as CLIENT LIST on another sees it.
type listing struct {
	opened time.Duration
	mu     sync.Mutex
	// profile is as of the last visit. Only the visitor changes it, and so may read it without the lock.
	profile session.Profile

	commands atomic.Uint64 // likewise
	usage    rateMeter     // under the lock of the usageMeter
}

func (c *connection) publishProfile() {
	if count := c.session.Commands(); count != c.listing.commands.Load() {
		c.listing.commands.Store(count)
	}
	if profile := c.session.Profile(); profile != c.listing.profile {
		c.gateway.counts.noteBlocked(c.listing.profile.Blocked, profile.Blocked)
		c.listing.mu.Lock()
		c.listing.profile = profile
		c.listing.mu.Unlock()
	}
}

func (h host) Clients(all bool) []session.Client {
	h.c.publishProfile()
	connections := []*connection{h.c}
	if all {
		connections = h.c.gateway.openConnections()
	}
	clients := make([]session.Client, len(connections))
	for i, c := range connections {
		clients[i] = c.describe()
	}
	return clients
}

func (c *connection) describe() session.Client {
	now := c.gateway.now()
	client := session.Client{
		ID: c.id, Remote: c.remote.String(), Local: c.local.String(), Age: now - c.listing.opened, Idle: now - time.Duration(c.lastInput.Load()),
		Commands: c.listing.commands.Load(),
	}
	if credential := c.credential.Load(); credential != nil {
		client.User = credential.User()
	}
	c.listing.mu.Lock()
	defer c.listing.mu.Unlock()
	client.Profile = c.listing.profile
	return client
}

func (h host) Kill(wanted func(session.Client) bool) (count int) {
	for _, c := range h.c.gateway.openConnections() {
		if c != h.c && !c.cutOff.Load() && wanted(c.describe()) {
			c.abort()
			count++
		}
	}
	return count
}
