package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage"
)

const (
	// stallLimit ends a transfer from a leader that has frozen.
	stallLimit = 30 * time.Second
	// burstBytes is the most that is taken at once under a limit on the rate.
	burstBytes = 256 << 10
)

var errNoLeader = errors.New("no leader answers (see `holdfast doctor`)")

// transfer makes one attempt to save a group's file, and returns the node that began to send it, if any did.
func (t *taking) transfer(ctx context.Context, survey *api.Survey, c *groupCopy) (sender string, err error) {
	g := survey.Group(c.group)
	if t.cut == nil {
		leader, err := survey.Cluster.Named(g.Leader)
		if !g.Led || err != nil {
			return "", errNoLeader
		}
		return t.transferFrom(ctx, leader, &c.part)
	}
	// The leader is asked first, which spreads the work. After a broken transfer the next node is.
	holders := t.cut.Holders[c.group]
	first, failure := max(0, slices.Index(holders, g.Leader))+c.brokenTransfers, errCutLost
	for i := range holders {
		holder, err := survey.Cluster.Named(holders[(first+i)%len(holders)])
		if err != nil || survey.Statuses[holder.Name] == nil {
			continue
		}
		if sender, err = t.transferFrom(ctx, holder, &c.part); sender != "" || errors.Is(err, api.ErrDenied) {
			return sender, err
		} else if !api.RefusedWith(err, http.StatusGone) {
			failure = fmt.Errorf("%s: %w", holder.Name, err)
		}
	}
	return "", failure
}

func (t *taking) transferFrom(ctx context.Context, from cluster.Node, p *part) (sender string, err error) {
	return receiver{t.limiter, &t.progress.received}.receive(ctx, from, p.path(t.dir), p, t.Groups, func(ctx context.Context) (io.ReadCloser, error) {
		if t.cut == nil {
			return t.client.Backup(ctx, from, p.group)
		}
		return t.client.BackupAt(ctx, from, p.group, t.cut.Cut)
	})
}

// receiver saves groups' files at a limited rate, and counts their bytes.
type receiver struct {
	limiter  *rate.Limiter
	received *atomic.Int64
}

// receive saves the stream that ask opens, and describes it in p. The sender is empty unless the stream began.
func (r receiver) receive(ctx context.Context, from cluster.Node, path string, p *part, foundedGroups int, ask func(context.Context) (io.ReadCloser, error)) (sender string, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(stallLimit, func() { cancel(fmt.Errorf("%s sent nothing for %s", from.Name, stallLimit)) })
	defer watchdog.Stop()
	stream, err := ask(ctx)
	if err != nil {
		return "", err
	}
	defer stream.Close()
	arriving := observed{awaited{stream, watchdog}, func(bytes int) error {
		r.received.Add(int64(bytes))
		return r.limiter.WaitN(ctx, bytes)
	}}
	// The manifest's checksum is made here, so only the leader's can show what happened on the way.
	p.contents, err = saveInspected(path, arriving, func(stream io.Reader) error { return p.inspect(stream, foundedGroups) })
	return from.Name, err
}

// inspect holds a stream against the checksums that its leader made, and describes it.
func (p *part) inspect(stream io.Reader, foundedGroups int) error {
	record, err := storage.CheckSnapshot(stream, cluster.GroupID(p.group))
	if err == nil {
		p.describe(record, foundedGroups)
	}
	return err
}

// awaited runs a watchdog only while a stream is being read, so that its sender is not blamed for the time of storing it.
type awaited struct {
	stream   io.Reader
	watchdog *time.Timer
}

func (a awaited) Read(p []byte) (int, error) {
	a.watchdog.Reset(stallLimit)
	defer a.watchdog.Stop()
	return a.stream.Read(p)
}

// observed calls a function after each read of a stream, which may delay the stream or end it.
type observed struct {
	stream    io.Reader
	afterRead func(bytes int) error
}

func (o observed) Read(p []byte) (int, error) {
	n, err := o.stream.Read(p[:min(len(p), burstBytes)])
	if ended := o.afterRead(n); ended != nil && (err == nil || err == io.EOF) {
		return n, ended
	}
	return n, err
}
