package importer

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/internal/cluster"
)

const (
	workers   = 8
	batchKeys = 500

	// windowBytes bounds the keys that are sorted by slot at a time. The target takes a slot's keys in one
	// request, so the more that meet in a window, the less each costs. See journal/import-reviewed.md.
	windowBytes = 24 << 20
)

// A task is a key to reconcile.
type task struct {
	key  string
	slot int
	want *value // its value in the source, or nil if that must be read from a live one
}

type submitter func(key string, want *value) error

func (submit submitter) each(keys []string) error {
	for _, key := range keys {
		if err := submit(key, nil); err != nil {
			return err
		}
	}
	return nil
}

// reconcileAll reconciles each key that list submits. One window is listed while the one before it is worked on.
func (im *importer) reconcileAll(ctx context.Context, list func(submitter) error) error {
	group, ctx := errgroup.WithContext(ctx)
	windows := make(chan []task)
	group.Go(func() error {
		for window := range windows {
			if err := im.reconcileWindow(ctx, window); err != nil {
				return err
			}
		}
		return nil
	})
	var filling []task
	var size int
	flush := func() error {
		select {
		case windows <- filling:
		case <-ctx.Done():
		}
		filling, size = nil, 0
		return ctx.Err()
	}
	group.Go(func() error {
		defer close(windows)
		err := list(func(key string, want *value) error {
			filling, size = append(filling, task{key, cluster.Slot([]byte(key)), want}), size+48+len(key)
			if want != nil {
				size += want.weight()
			}
			if size >= windowBytes {
				return flush()
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		return flush()
	})
	return group.Wait()
}

// reconcileWindow drops repeats, so a key is never in two writes at once.
func (im *importer) reconcileWindow(ctx context.Context, window []task) error {
	slices.SortFunc(window, func(a, b task) int {
		if a.slot != b.slot {
			return a.slot - b.slot
		}
		return strings.Compare(a.key, b.key)
	})
	listed := len(window)
	window = slices.CompactFunc(window, func(a, b task) bool { return a.key == b.key })
	im.report.compared.Add(int64(listed - len(window)))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for batch := range slices.Chunk(window, min(batchKeys, len(window)/workers+1)) {
		group.Go(func() error { return im.reconcile(ctx, batch) })
	}
	return group.Wait()
}
