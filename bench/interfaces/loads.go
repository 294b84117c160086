package main

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// A load is clients that each use keys of their own, and so know every answer.
type load struct {
	name       string
	clients    int
	operations int // in a step
	overTLS    bool
	begin      func(*user) (step func())
}

var loads = []load{
	{name: "plain", clients: 512, operations: 1, begin: getsAndSets(1, 256)},
	{name: "tls", clients: 512, operations: 1, begin: getsAndSets(1, 256), overTLS: true},
	{name: "pipelines", clients: 64, operations: 16, begin: getsAndSets(16, 256)},
	{name: "4KB", clients: 256, operations: 1, begin: getsAndSets(1, 4<<10)},
	{name: "100KB", clients: 32, operations: 1, begin: getsAndSets(1, 100<<10)},
	{name: "writes", clients: 512, operations: 1, begin: sets()},
	{name: "ttls", clients: 512, operations: 1, begin: sets("PX", "600000")},
	{name: "hashes", clients: 512, operations: 1, begin: hashes},
	{name: "claims", clients: 64, operations: 1, begin: claims},
	{name: "multi", clients: 512, operations: 1, begin: transactions},
	{name: "streams", clients: 512, operations: 1, begin: streams},
	{name: "messages", clients: 512, operations: 1, begin: messages},
}

const (
	keysEach     = 16
	writePercent = 21
)

// values returns a maker of texts that all differ, and that do not compress.
func values(size int) func() string {
	filler, made := make([]byte, size), 0
	for i := range filler {
		filler[i] = byte(rand.Uint32())
	}
	return func() string {
		made++
		return string(strconv.AppendInt(filler[:0], int64(made), 10)[:size])
	}
}

// getsAndSets sends so many commands at once. Their keys are in slots of their own, and each is set before it is read.
func getsAndSets(depth, valueBytes int) func(*user) func() {
	return func(u *user) func() {
		c, nextValue := u.dial(), values(valueBytes)
		var keys, stored [keysEach]string
		for i := range keys {
			keys[i] = fmt.Sprint("key:", u.number, ":", i)
		}
		wants := make([]string, depth)
		return func() {
			wrote := false
			for i := range wants {
				if k := rand.N(keysEach); stored[k] == "" || rand.N(100) < writePercent {
					stored[k], wants[i], wrote = nextValue(), "OK", true
					c.queue("SET", keys[k], stored[k])
				} else {
					wants[i] = stored[k]
					c.queue("GET", keys[k])
				}
			}
			c.exchange(wrote, wants...)
		}
	}
}

// sets only write, with some options.
func sets(options ...string) func(*user) func() {
	return func(u *user) func() {
		c, nextValue := u.dial(), values(256)
		return func() {
			c.queue(append([]string{"SET", fmt.Sprint("key:", u.number, ":", rand.N(keysEach)), nextValue()}, options...)...)
			c.exchange(true, "OK")
		}
	}
}

// hashes each have one field set at a time.
func hashes(u *user) func() {
	c, nextValue, key := u.dial(), values(32), fmt.Sprint("hash:", u.number)
	var stored [keysEach]bool
	return func() {
		field, added := rand.N(keysEach), "1"
		if stored[field] {
			added = "0"
		}
		stored[field] = true
		c.queue("HSET", key, fmt.Sprint("field:", field), nextValue())
		c.exchange(true, added)
	}
}

// claimScript takes the driver who is nearest to a place, records that, and frees her again there.
const claimScript = `local driver = redis.call('GEOSEARCH', KEYS[1], 'FROMLONLAT', ARGV[1], 38, 'BYRADIUS', 10, 'km', 'ASC', 'COUNT', 1)[1]
redis.call('ZREM', KEYS[1], driver)
redis.call('HSET', KEYS[2], driver, cjson.encode({Driver = driver, Lon = ARGV[1]}))
redis.call('GEOADD', KEYS[1], ARGV[1], 38, driver)
return driver`

// claims each ask for a driver at the place of one, in a city of their own.
func claims(u *user) func() {
	const drivers = 100
	c, free, held := u.dial(), fmt.Sprintf("{%d}free", u.number), fmt.Sprintf("{%d}held", u.number)
	longitude := func(driver int) string { return fmt.Sprint(float64(driver) / 100) }
	add := []string{"GEOADD", free}
	for driver := range drivers {
		add = append(add, longitude(driver), "38", strconv.Itoa(driver))
	}
	c.queue(add...)
	c.exchange(true, strconv.Itoa(drivers))
	return func() {
		driver := rand.N(drivers)
		c.queue("EVAL", claimScript, "2", free, held, longitude(driver))
		c.exchange(true, strconv.Itoa(driver))
	}
}

// transactions each count, replace a value, and read it.
func transactions(u *user) func() {
	c, nextValue, count := u.dial(), values(256), 0
	counter, key := fmt.Sprintf("{%d}count", u.number), fmt.Sprintf("{%d}value", u.number)
	return func() {
		value := nextValue()
		count++
		c.queue("MULTI")
		c.queue("INCR", counter)
		c.queue("SET", key, value)
		c.queue("GET", key)
		c.queue("EXEC")
		c.exchange(true, "OK", "QUEUED", "QUEUED", "QUEUED", list(strconv.Itoa(count), "OK", value))
	}
}

// streams each get an entry, for which a reader on another connection waits.
func streams(u *user) func() {
	writer, reader, nextValue := u.dial(), u.dial(), values(256)
	key, last, count := fmt.Sprint("stream:", u.number), "0-0", 0
	return func() {
		count++
		id, value := fmt.Sprint(count, "-1"), nextValue()
		reader.queue("XREAD", "BLOCK", "0", "STREAMS", key, last)
		reader.flush()
		writer.queue("XADD", key, "MAXLEN", "1000", id, "field", value)
		writer.exchange(true, id)
		reader.expect(list(list(key, list(list(id, list("field", value))))))
		last = id
	}
}

// messages each go to one subscriber. Valkey stores none, so it has nothing to wait for.
func messages(u *user) func() {
	publisher, subscriber, nextValue := u.dial(), u.dial(), values(256)
	channel := fmt.Sprint("channel:", u.number)
	subscriber.queue("SUBSCRIBE", channel)
	subscriber.exchange(false, list("subscribe", channel, "1"))
	return func() {
		text := nextValue()
		publisher.queue("PUBLISH", channel, text)
		publisher.exchange(false, "1")
		subscriber.expect(list("message", channel, text))
	}
}

func list(elements ...string) string { return "[" + strings.Join(elements, " ") + "]" }
