package compat

import (
	"strings"

	"github.com/tarrow/holdfast/internal/kv"
)

// IsSocketIOs reports whether a topic has the adapter's shape: a prefix, "#", a namespace such as "/", perhaps a room, and "#".
func IsSocketIOs(topic kv.Topic) bool {
	name := strings.TrimSuffix(topic.Name(), "*")
	return strings.HasSuffix(name, "#") && strings.Contains(name, "#/")
}

// IsNamespaces reports whether a topic is the channel of a namespace, by whose subscribers the adapter counts its servers.
func IsNamespaces(topic kv.Topic) bool {
	return topic.Kind() != kv.AnyPattern && IsSocketIOs(topic) && strings.Count(topic.Name(), "#") == 2
}

// SubscribesAsPlain reports whether a subscriber with this name is ioredis's plain client.
func (c *Client) SubscribesAsPlain(name string) bool {
	return c.habit == scattersCommands && !strings.HasPrefix(name, "ioredis-cluster(")
}

// AsksOneNode reports whether the client is ioredis's plain one. In RESP2 only its host's subscribers show that.
func (c *Client) AsksOneNode(protocol int, hostSubscribesAsPlain bool) bool {
	return c.habit == scattersCommands && (c.Standalone || protocol == 2 && !c.UsesSlotMap && hostSubscribesAsPlain)
}

// IsNodeRedis reports whether the client is of that library, whose two kinds look alike.
func (c *Client) IsNodeRedis() bool { return strings.HasPrefix(c.Library().Name, "node-redis") }
