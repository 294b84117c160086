package core

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
)

// LargeBytesUnderWay is how much of the window is in use.
func (o *Origin) LargeBytesUnderWay() int { return o.limits.LargeBytesUnderWay() }

// ForwardUndated sends a write of group 0 without its origin's time. Nobody awaits the reply.
func (c *Core) ForwardUndated(to cluster.NodeID, write kv.Request) {
	write.ID = kv.InternalID(c.node.Wall().UnixMilli(), uint16(c.config.Self), 1)
	c.router.forward(to, 0, entry.Route{Origin: c.config.Self, Ticket: 1}, write.Append(nil), 0)
}
