package backup

import (
	"errors"
	"fmt"
	"sync"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
)

// origin keeps the groups of two clusters out of one backup. Names, addresses and foundings
// can all be the same in a cluster that was made anew, but its groups have other births.
type origin struct {
	mu     sync.Mutex
	births map[int]cluster.Birth
	// passed is the last survey that was found in order. Many groups share one.
	passed *api.Survey
}

// recall takes the births from the receipts of earlier runs. If there are any, a leader must confirm one.
func (o *origin) recall(earlier map[int]receipt, survey *api.Survey) error {
	o.births = map[int]cluster.Birth{}
	confirmed := len(earlier) == 0
	for group, r := range earlier {
		o.births[group] = r.Birth
		confirmed = confirmed || survey.Group(group).Led && survey.Group(group).Birth == r.Birth
	}
	if err := o.check(survey); err != nil || confirmed {
		return err
	}
	return errors.New("no leader answers for any group that is saved already, so nothing shows that this is the same cluster; see `holdfast doctor`, and resume later")
}

// check fails if a leader's birth is not the one that was first seen in its group.
func (o *origin) check(survey *api.Survey) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if survey == o.passed {
		return nil
	}
	for _, g := range survey.All() {
		group := g.ID
		if !g.Led || g.Birth == 0 {
			continue
		}
		if !o.births[group].Admits(g.Birth) {
			return fmt.Errorf("the backup was begun on another cluster, since %s has another birth; check the cluster file, or use an empty directory", api.GroupName(group))
		}
		o.births[group] = g.Birth
	}
	o.passed = survey
	return nil
}
