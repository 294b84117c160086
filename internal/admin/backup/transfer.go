package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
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
	p.contents, err = save(p.path(t.dir), observed{stream, func(bytes int) error {
		watchdog.Reset(stallLimit)
		t.progress.received.Add(int64(bytes))
		return t.limiter.WaitN(ctx, bytes)
	}})
	if err != nil {
		return true, err
	}
	return true, p.checkSaved(t.dir, t.Groups)
}

// checkSaved holds a file against the checksums that its leader made, and describes it. The manifest's checksum
// is made here, so it cannot show what happened on the way.
func (p *part) checkSaved(dir string, foundedGroups int) error {
	file, err := os.Open(p.path(dir))
	if err != nil {
		return err
	}
	defer file.Close()
	record, err := storage.CheckSnapshot(file, cluster.GroupID(p.group))
	p.describe(record, foundedGroups)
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
