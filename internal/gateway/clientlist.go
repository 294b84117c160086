package gateway

import (
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/session"
)

// listing is a connection as CLIENT LIST on another sees it.
type listing struct {
	opened time.Duration
	mu     sync.Mutex
	// profile is as of the last visit. Only the visitor changes it, and so may read it without the lock.
	profile session.Profile
}

func (c *connection) publishProfile() {
	if profile := c.session.Profile(); profile != c.listing.profile {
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
	clients, now := make([]session.Client, len(connections)), h.c.gateway.now()
	for i, c := range connections {
		clients[i] = session.Client{
			ID: c.id, Remote: c.remote.String(), Local: c.local.String(), Age: now - c.listing.opened, Idle: now - time.Duration(c.lastInput.Load()),
		}
		if credential := c.credential.Load(); credential != nil {
			clients[i].User = credential.User()
		}
		c.listing.mu.Lock()
		clients[i].Profile = c.listing.profile
		c.listing.mu.Unlock()
	}
	return clients
}
