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
)

// Stock stores the workload's expiring keys and its stock, and returns when the former expire. Call it before Run.
func (g *Generator) Stock(ctx context.Context) (expiry time.Time, err error) {
	w := &g.workload
	client := redis.NewClient(&redis.Options{Addr: g.Cluster.Nodes[0].Client, Password: g.Password, PoolSize: stockConnections, ReadTimeout: patience})
	defer client.Close()
	expiry = time.Now().Add(w.ExpireIn)
	err = g.storeAll(ctx, client, w.Expiring, func(c *codec, city, number int) []any {
		k := check.Key{City: uint16(city), Index: uint32(w.indexes() + number)}
		return append(c.stocking(k), "PXAT", expiry.UnixMilli())
	})
	if err == nil {
		err = g.storeAll(ctx, client, w.Stock, func(c *codec, city, number int) []any { return c.stocking(w.stockKey(city, number)) })
	}
	if err != nil {
		return expiry, fmt.Errorf("store the stock: %w", err)
	}
	return expiry, nil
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
func (g *Generator) storeAll(ctx context.Context, client *redis.Client, each int, command func(c *codec, city, number int) []any) error {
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
	return storing.Wait()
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
