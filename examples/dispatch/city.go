package dispatch

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

//go:embed claim.lua
var claimScript string

// A driver holds an offer from her claim until she is free again, and may accept only that one.
const (
	freeScript   = `redis.call('HDEL', KEYS[1], ARGV[1]); return redis.call('GEOADD', KEYS[2], ARGV[2], ARGV[3], ARGV[1])`
	acceptScript = `return redis.call('HGET', KEYS[1], ARGV[1]) == ARGV[2] and redis.call('ZREM', KEYS[2], ARGV[2]) or 0`
	// A trip that is offered in several cities goes to the first who accepts. KEYS[3] is in the trip's own city, and so in another slot.
	acceptAcrossScript = `return redis.call('HGET', KEYS[1], ARGV[1]) == ARGV[2] and redis.call('ZREM', KEYS[2], ARGV[2]) == 1 and
		redis.call('SET', KEYS[3], ARGV[1], 'NX', 'EX', 86400) and 1 or 0`
)

const reofferedAtOnce = 20 // as in claim.lua

// Place is a point on the map, in degrees.
type Place struct{ Lon, Lat float64 }

// Trip is a rider who waits at a place.
type Trip struct {
	ID string
	Place
	// City is set for a trip near a border, which its neighbours may offer too.
	City string `json:",omitempty"`
}

// Offer asks a driver to take a trip.
type Offer struct {
	Trip   Trip
	Driver string
	text   string // as the script wrote it, which also names its timer
}

// City dispatches the trips of one city.
type City struct {
	Redis *redis.Client
	Name  string
	// Patience is how long a driver has to accept an offer.
	Patience time.Duration
	// Alarms gives each offer a key that expires with it, for KeepReoffering.
	Alarms bool
}

// Key names one of the city's keys. The {hash tag} puts them in one slot, so one script may change them all.
func (c City) Key(name string) string { return "{" + c.Name + "}" + name }

// Free says that a driver wants a trip. Call it as a shift begins, and after each offer is dealt with.
// It declines an offer that is still open, which goes to the next driver when its time is up.
func (c City) Free(ctx context.Context, driver string, at Place) error {
	return Once(ctx, c.Redis, "EVAL", freeScript, 2, c.Key("held"), c.Key("free"), driver, at.Lon, at.Lat).Err()
}

// Move reports where a driver is. XX keeps it from freeing one who has been claimed.
func (c City) Move(ctx context.Context, driver string, to Place) error {
	return Once(ctx, c.Redis, "GEOADD", c.Key("free"), "XX", to.Lon, to.Lat, driver).Err()
}

// Claim offers a trip to the nearest free driver. It returns that offer, or none if nobody is near.
func (c City) Claim(ctx context.Context, trip Trip) ([]Offer, error) {
	text, err := json.Marshal(trip)
	if err != nil {
		return nil, err
	}
	return c.runScript(ctx, text)
}

// Reoffer passes overdue offers on to other drivers, and returns the new offers. Call it often.
func (c City) Reoffer(ctx context.Context) ([]Offer, error) { return c.runScript(ctx) }

// KeepReoffering calls Reoffer whenever an alarm expires, until ctx ends. It needs notify_keyspace_events = "Ex".
// What expires while it is not connected is not told again, so it also looks after each subscription.
func (c City) KeepReoffering(ctx context.Context) error {
	expiries := c.Redis.Subscribe(ctx, "__keyevent@0__:expired")
	defer expiries.Close()
	for heard := expiries.ChannelWithSubscriptions(); ; {
		var timers int64
		var err error
		select {
		case <-ctx.Done():
			return ctx.Err()
		case event := <-heard:
			if message, is := event.(*redis.Message); !is {
				timers, err = Retry(ctx, func() *redis.IntCmd { return c.Redis.ZCard(ctx, c.Key("timers")) }).Result()
			} else if strings.HasPrefix(message.Payload, c.Key("alarm:")) {
				timers = 1
			}
		}
		for ; timers > 0 && err == nil; timers -= reofferedAtOnce {
			_, err = c.Reoffer(ctx)
		}
		if err != nil {
			return err
		}
	}
}

func (c City) runScript(ctx context.Context, trip ...any) ([]Offer, error) {
	keys := []any{c.Key("free"), c.Key("timers"), c.Key("held"), c.Key("inbox:")}
	if c.Alarms {
		keys = append(keys, c.Key("alarm:"))
	}
	call := slices.Concat([]any{"EVAL", claimScript, len(keys)}, keys, []any{c.Patience.Milliseconds()}, trip)
	texts, err := Once(ctx, c.Redis, call...).StringSlice()
	offers := make([]Offer, len(texts))
	for i, text := range texts {
		err = errors.Join(err, offers[i].parse(text))
	}
	return offers, err
}

// Await waits for the driver's next offer after a cursor, which is "0" at first, and returns the new cursor.
func (c City) Await(ctx context.Context, driver, cursor string) (offer Offer, next string, err error) {
	read := &redis.XReadArgs{Streams: []string{c.Key("inbox:" + driver), cursor}, Count: 1, Block: 10 * time.Second}
	for {
		streams, err := Retry(ctx, func() *redis.XStreamSliceCmd { return c.Redis.XRead(ctx, read) }).Result()
		if errors.Is(err, redis.Nil) {
			continue
		} else if err != nil {
			return offer, cursor, err
		}
		entry := streams[0].Messages[0]
		text, _ := entry.Values["offer"].(string)
		held, err := Retry(ctx, func() *redis.StringCmd { return c.Redis.HGet(ctx, c.Key("held"), driver) }).Result()
		if held == text {
			err = offer.parse(text)
			return offer, entry.ID, err
		} else if err != nil && !errors.Is(err, redis.Nil) {
			return offer, cursor, err
		}
		read.Streams[1] = entry.ID // she has been free since that offer
	}
}

// Accept stops the offer's timer. It reports false if the trip has gone to another driver, or this one has been free since.
func (c City) Accept(ctx context.Context, offer Offer) (bool, error) {
	if trip := offer.Trip; trip.City != "" {
		taken := City{Name: trip.City}.Key("taken:" + trip.ID)
		return Once(ctx, c.Redis, "EVAL", acceptAcrossScript, 3, c.Key("held"), c.Key("timers"), taken, offer.Driver, offer.text).Bool()
	}
	return Once(ctx, c.Redis, "EVAL", acceptScript, 2, c.Key("held"), c.Key("timers"), offer.Driver, offer.text).Bool()
}

func (o *Offer) parse(text string) error {
	o.text = text
	return json.Unmarshal([]byte(text), o)
}
