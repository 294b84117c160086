package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/tarrow/holdfast/internal/admin/history"
	"github.com/tarrow/holdfast/internal/storage"
)

// Rewind makes a backup in out, which must be empty or missing, of one moment of a history. It sets r.Save and r.Say.
func Rewind(ctx context.Context, r history.Rewinding, out string, progressOut io.Writer) error {
	if err := checkEmpty(out); err != nil {
		return err
	}
	if err := claim(out); err != nil {
		return err
	}
	defer unclaim(out)
	var mu sync.Mutex
	parts, p := map[int]*part{}, &progress{out: progressOut}
	r.Say, r.Save = p.say, func(data *storage.Scratch) error {
		made := &part{group: int(data.Group), edition: editionIn(out, 0)}
		record, err := made.saveSnapshot(out, data.WriteSnapshot)
		made.moved = record != nil
		mu.Lock()
		defer mu.Unlock()
		parts[made.group] = made
		return err
	}
	made, err := r.Run(ctx)
	if err != nil {
		return errors.Join(err, removeUnlisted(out, nil)) // so that it can be run again
	}
	m := &manifest{begun: made.To, foundedGroups: made.FoundedGroups, cluster: made.Cluster, rewound: &made.Uncertainty}
	for _, group := range slices.Sorted(maps.Keys(made.Slots)) {
		parts[group].slots = *made.Slots[group]
		m.parts = append(m.parts, parts[group])
	}
	if err := m.write(out); err != nil {
		return err
	}
	p.say("done: the backup in %s holds every write that was acknowledged before %s, and none that was sent more than %s after that",
		out, history.FormatTime(made.To.UnixMilli()), made.Uncertainty)
	return nil
}

func verifyHistory(ctx context.Context, dir history.Dir, out io.Writer) error {
	fmt.Fprintf(out, "reading the history in %s\n", dir)
	found, err := dir.Verify(ctx)
	switch {
	case err != nil:
		return err
	case len(found.Damage) > 0:
		const shown = 20
		return fmt.Errorf("%d of the history's files cannot be used, and %s:\n%w", len(found.Damage), found.Times(), errors.Join(found.Damage[:min(shown, len(found.Damage))]...))
	case len(found.Spans) == 0:
		return fmt.Errorf("no time can be had yet, since the history in %s does not have a copy of every group, and some seconds of log after that", dir)
	}
	_, err = fmt.Fprintf(out, "done: the history's %d segments are whole, and so are their copies; %s\n", found.Segments, found.Times())
	return err
}
