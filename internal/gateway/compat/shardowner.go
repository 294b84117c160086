package compat

import (
	"strconv"
	"strings"
)

// ioredis's cluster client subscribes to a shard channel at each new owner of its slot, and never unsubscribes at the
// former one. So the former owner closes the connection, after which the client fetches the map and subscribes anew.
// Redis pushes sunsubscribe instead, but ioredis does nothing about that unless it happens to see the map change.

// FollowsSlotMap reports whether a connection with this name is one of that client's connections for shard channels, from version 5.11 on.
// An older one may come back to the same node with the same channels, so closing it would only lose messages.
func (c *Client) FollowsSlotMap(name string) bool {
	if !strings.HasPrefix(name, "ioredis-cluster(ssubscriber)") {
		return false
	}
	first, rest, _ := strings.Cut(c.Library().Version, ".")
	second, _, _ := strings.Cut(rest, ".")
	major, _ := strconv.Atoi(first) // zero if it is no number
	minor, _ := strconv.Atoi(second)
	return major > 5 || major == 5 && minor >= 11
}
