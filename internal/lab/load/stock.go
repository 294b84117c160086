package load

import (
	"context"
	"fmt"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/internal/lab/check"
)

const (
	stockConnections = 8
	stockPipeline    = 256
	stockPatience    = time.Minute
	keysPerDeletion  = 100
)

// stockClient does the work that is not part of the load, and that the history leaves out.
func (g *Generator) stockClient() *redis.Client {
	return redis.NewClient(&redis.Options{Addr: g.Cluster.Nodes[0].Client, Password: g.Password, PoolSize: stockConnections, ReadTimeout: patience})
}

// StoreExpiring stores the workload's expiring keys, and returns when they expire. Call it before Run.
func (g *Generator) StoreExpiring(ctx context.Context) (expiry time.Time, err error) {
	w := &g.workload
	expiry = time.Now().Add(w.ExpireIn)
	return expiry, g.storeAll(ctx, w.Expiring, func(c *codec, city, number int) []any {
		k := check.Key{City: uint16(city), Index: uint32(w.indexes() + number)}
		return append(c.stocking(k), "PXAT", expiry.UnixMilli())
	})
}

// Stock stores the workload's stock. Call it before Run.
func (g *Generator) Stock(ctx context.Context) error {
	w := &g.workload
	return g.storeAll(ctx, w.Stock, func(c *codec, city, number int) []any { return c.stocking(w.stockKey(city, number)) })
}

// DeleteStock deletes the part of the stock that the workload says, as a script would: it sends each
// DEL as soon as the last has been answered. It may be called during Run.
func (g *Generator) DeleteStock(ctx context.Context) error {
	w, c, client := &g.workload, g.newCodec(), g.stockClient()
	defer client.Close()
	for first := 0; first < w.Deleting; first += keysPerDeletion {
		for city := range w.Cities {
			var names []string
			for number := first; number < min(w.Deleting, first+keysPerDeletion); number++ {
				names = append(names, string(c.nameOf(w.stockKey(city, number), false)))
			}
			if err := sendUntilDone(ctx, client, func(p redis.Pipeliner) error { return p.Del(ctx, names...).Err() }); err != nil {
				return fmt.Errorf("delete the stock: %w", err)
			}
		}
	}
	return nil
}

// CountKeys includes those that have expired and are still stored. It may be called during Run.
func (g *Generator) CountKeys(ctx context.Context) (int64, error) {
	client := g.stockClient()
	defer client.Close()
	return client.Do(ctx, "DBSIZE", "ALL").Int64()
}

// stocking returns the command that gives a key its first value.
func (c *codec) stocking(k check.Key) []any {
	name := string(c.nameOf(k, false))
	value := string(c.valueOf(k.Space, stockID(k)))
	if k.Space == check.Hash {
		return []any{"HSETNX", name, "state", value}
	}
	return []any{"SET", name, value, "NX"} // so that a late copy cannot undo a write of the load's
}

// storeAll sends so many commands for each city. The cities take turns, as they would in life.
func (g *Generator) storeAll(ctx context.Context, each int, command func(c *codec, city, number int) []any) error {
	client := g.stockClient()
	defer client.Close()
	storing, ctx := errgroup.WithContext(ctx)
	storing.SetLimit(stockConnections)
	for first := 0; first < each && ctx.Err() == nil; first += stockPipeline {
		for city := range g.workload.Cities {
			storing.Go(func() error {
				c := g.newCodec()
				return sendUntilDone(ctx, client, func(pipeline redis.Pipeliner) error {
					for number := first; number < min(each, first+stockPipeline); number++ {
						pipeline.Do(ctx, command(&c, city, number)...)
					}
					return nil
				})
			})
		}
	}
	if err := storing.Wait(); err != nil {
		return fmt.Errorf("store the stock: %w", err)
	}
	return nil
}

func sendUntilDone(ctx context.Context, client *redis.Client, fill func(redis.Pipeliner) error) (err error) {
	for deadline := time.Now().Add(stockPatience); ; time.Sleep(10 * firstBackoff) {
		var commands []redis.Cmder
		if commands, err = client.Pipelined(ctx, fill); err == redis.Nil {
			err = nil
		}
		for _, c := range commands {
			if c.Err() != nil && c.Err() != redis.Nil {
				err = c.Err()
			}
		}
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}
