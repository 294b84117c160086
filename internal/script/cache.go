package script

import (
	"math"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/level"
)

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

// A node compiles its clients' new scripts for about a quarter of one core's time, after a burst for each account.
const (
	compileBurst = 200 << 20
	compileShare = 4
	// A flood of long scripts drives others out of the cache. It leaves a second burst for short ones, such as locks'.
	shortSource = 4 << 10
)

// Account is who pays for compiling. Scripts that only read are counted apart, so that they keep out no lock.
type Account struct {
	User     string
	ReadOnly bool
}

// Budget bounds the compiling that a node does for its own clients. Other commands wait while it does,
// so a script that is over the budget is refused, and not queued. No account can use
// up another's share. It is safe for concurrent use, and its zero value is full.
type Budget struct {
	mu    sync.Mutex
	spent map[Account]int // in units of price, less what time has paid back
	at    time.Duration
}

// Judge is Load for a node, which does not know the level of the group that will run a script. It goes by the
// newest level at which the source compiles.
func Judge(source []byte) *Script {
	newest := Load(source, level.Newest)
	if newest.Err == nil {
		return newest
	}
	older := Load(source, level.Fourth)
	if older.Err == nil {
		return older
	}
	return &Script{Err: newest.Err, Price: max(newest.Price, older.Price)}
}

// IsCompiled reports whether Judge has a source at hand.
func IsCompiled(source []byte) bool {
	s, found := compiled[newestDialect].Get(source)
	if found && s.Err != nil {
		_, found = compiled[level.Fourth].Get(source)
	}
	return found
}

// Admit compiles a source if it is new and an account allows, and reports whether Judge now has it at hand.
func (b *Budget) Admit(account Account, source []byte, now time.Duration) bool {
	if IsCompiled(source) {
		return true
	}
	// The price is known only afterwards, and many may ask meanwhile.
	const worstPerByte, worst = 1500, 32 << 20
	deposit, limit := min(len(source)*worstPerByte, worst), compileBurst
	if len(source) <= shortSource {
		limit *= 2
	}
	if !b.spend(account, deposit, limit, now) {
		return false
	}
	price := Judge(source).Price
	if newest := Load(source, level.Newest); newest.Err != nil { // it was compiled twice
		price += newest.Price
	}
	return b.spend(account, price-deposit, math.MaxInt, now)
}

// spend does nothing if a limit has been reached already.
func (b *Budget) spend(account Account, price, limit int, now time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now > b.at {
		b.payBack(int(now-b.at) / compileShare)
		b.at = now
	}
	if b.spent[account] >= limit {
		return false
	}
	if b.spent == nil {
		b.spent = map[Account]int{}
	}
	b.spent[account] += price
	return true
}

// payBack shares an amount equally among the accounts that have spent any.
func (b *Budget) payBack(amount int) {
	share := amount / max(1, len(b.spent))
	for account := range b.spent {
		if b.spent[account] -= share; b.spent[account] <= 0 {
			delete(b.spent, account)
		}
	}
}
