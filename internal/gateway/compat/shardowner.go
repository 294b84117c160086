package compat

import (
	"strconv"
	"strings"
)

// ioredis's cluster client subscribes to a shard channel at each new owner of its slot, and never unsubscribes at the
// former one. So the former owner closes the connection, after which the client fetches the map and subscribes anew.
// Redis pushes sunsubscribe instead, but ioredis does nothing about that unless it happens to see the map change.
//
// node-redis's cluster client leaves a subscription where it is when it fetches the map, and sends later commands for that channel
// to the new owner. Its plain client looks alike, and would drop the channel for good after sunsubscribe or MOVED. But
// it ignores the push SMIGRATED, which both ask for in RESP3, and after which the cluster client moves the subscription.

// Following says what makes a client move a shard subscription to its slot's node.
type Following uint8

// The kinds of Following.
const (
	StaysAnywhere Following = iota
	MovesWhenClosed
	MovesWhenTold
)

// FollowsSlotMap judges a connection with this name and protocol. ioredis before 5.11 may come
// back to the same node with the same channels, so closing it would only lose messages.
func (c *Client) FollowsSlotMap(name string, protocol int) Following {
	if c.Standalone && protocol == 3 && c.IsNodeRedis() {
		return MovesWhenTold
	}
	if !strings.HasPrefix(name, "ioredis-cluster(ssubscriber)") {
		return StaysAnywhere
	}
	first, rest, _ := strings.Cut(c.Library().Version, ".")
	second, _, _ := strings.Cut(rest, ".")
	major, _ := strconv.Atoi(first) // zero if it is no number
	minor, _ := strconv.Atoi(second)
	if major > 5 || major == 5 && minor >= 11 {
		return MovesWhenClosed
	}
	return StaysAnywhere
}
