package script

import "sync"

// cacheBytes is the size of each of a Cache's two generations.
const cacheBytes = 16 << 20

// Cache keeps the values that were used most lately. It is safe for concurrent use, and its zero value is empty.
type Cache[V any] struct {
	mu sync.Mutex
	// When young is full it becomes old. A value that is used moves to young again.
	young, old map[string]cached[V]
	youngBytes int
}

type cached[V any] struct {
	value V
	bytes int
}

// Get finds the value of a key.
func (c *Cache[V]) Get(key []byte) (_ V, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	item, found := c.young[string(key)]
	if !found {
		if item, found = c.old[string(key)]; found {
			c.add(string(key), item)
		}
	}
	return item.value, found
}

// Add keeps a value that takes so much memory.
func (c *Cache[V]) Add(key string, value V, bytes int) {
	const overhead = 128
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(key, cached[V]{value, overhead + len(key) + bytes})
}

func (c *Cache[V]) add(key string, item cached[V]) {
	if c.young == nil || c.youngBytes+item.bytes > cacheBytes {
		c.old, c.young, c.youngBytes = c.young, map[string]cached[V]{}, 0
	}
	c.young[key], c.youngBytes = item, c.youngBytes+item.bytes
}

// Clear forgets everything.
func (c *Cache[V]) Clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.young, c.old = nil, nil
}
