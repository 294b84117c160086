package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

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

// transfer makes one attempt to save a group's file, and reports whether its leader began to send.
func (t *taking) transfer(ctx context.Context, survey *api.Survey, p *part) (began bool, err error) {
	g := survey.Group(p.group)
	leader, err := survey.Cluster.Named(g.Leader)
	if !g.Led || err != nil {
		return false, errors.New("no leader answers (see `holdfast doctor`)")
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(stallLimit, func() { cancel(fmt.Errorf("%s sent nothing for %s", leader.Name, stallLimit)) })
	defer watchdog.Stop()
	stream, err := t.client.Backup(ctx, leader, p.group)
	if err != nil {
		return false, err
	}
	defer stream.Close()
	arriving := observed{stream, func(bytes int) error {
		watchdog.Reset(stallLimit)
		t.progress.received.Add(int64(bytes))
		return t.limiter.WaitN(ctx, bytes)
	}}
	// The manifest's checksum is made here, so only the leader's can show what happened on the way.
	p.contents, err = saveInspected(p.path(t.dir), arriving, func(stream io.Reader) error { return p.inspect(stream, t.Groups) })
	return true, err
}

// inspect holds a stream against the checksums that its leader made, and describes it.
func (p *part) inspect(stream io.Reader, foundedGroups int) error {
	record, err := storage.CheckSnapshot(stream, cluster.GroupID(p.group))
	if err == nil {
		p.describe(record, foundedGroups)
	}
	return err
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
