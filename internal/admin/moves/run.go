package moves

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/mover"
	"github.com/tarrow/holdfast/internal/node"
)

const (
	// DefaultRate is in bytes a second, for each source.
	DefaultRate = 64_000_000

	askEvery, showEvery = 100 * time.Millisecond, 2 * time.Second
	// patience is how long a group may fail to answer. By then a move to it has been aborted, and can say why.
	patience = mover.GiveUpAfter + 30*time.Second
)

// Order is some slots, and the group that should serve them.
type Order struct {
	Slots *cluster.SlotSet
	To    int
	// Rate is as in node.MoveOrder.
	Rate int64
}

// Run is Order.Run at the default rate.
func Run(ctx context.Context, client *api.Client, config *cluster.Config, slots []int, to int, out io.Writer) error {
	order := Order{Slots: new(cluster.SlotSet), To: to, Rate: DefaultRate}
	for _, slot := range slots {
		order.Slots.Add(slot, slot)
	}
	return order.Run(ctx, client, config, out)
}

// run is an order that is being carried out.
type run struct {
	Order
	*groups
	out       io.Writer
	table     *cluster.SlotTable
	followed  map[int]*followed // by source
	checkedAt time.Time
	// arrivedAt has, for each slot that is known to have reached the target, the epoch of that move.
	arrivedAt map[int]uint64
}

// followed is an open move that has some of the order's slots, or keeps them waiting.
type followed struct {
	kv.Move
	isOrdered      bool
	began, shownAt time.Time
	shownBytes     int64
}

// Run moves the slots from whichever groups have them, side by side, and returns when the target serves them all.
func (o Order) Run(ctx context.Context, client *api.Client, config *cluster.Config, out io.Writer) error {
	if err := config.CheckGroup(o.To); err != nil {
		return err
	}
	r := &run{Order: o, groups: reach(ctx, client, config), out: out, table: config.Slots(), followed: map[int]*followed{}, arrivedAt: map[int]uint64{}}
	if err := errors.Join(r.survey.CheckLevel(level.Newest), r.checkGroups()); err != nil {
		return err
	}
	const goOn = "moves that have begun go on by themselves, and holdfast slots shows them"
	for answeredAt, warnedAt := time.Now(), time.Now(); ; {
		if r.isAstray(ctx) {
			return errors.New("the groups disagree about their slots; holdfast doctor says what to do")
		}
		switch done, err := r.round(ctx); {
		case ctx.Err() != nil:
			return errors.New("interrupted; " + goOn)
		case done || isFinal(err):
			return err
		case err == nil:
			answeredAt = time.Now()
		case time.Since(answeredAt) > patience:
			return fmt.Errorf("%w; %s", err, goOn)
		case time.Since(warnedAt) > showEvery:
			fmt.Fprintln(out, "waiting for", err)
			r.groups, warnedAt = reach(ctx, client, config), time.Now() // nodes that were down may be back
			if err := r.checkGroups(); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(askEvery):
		}
	}
}

// isAstray looks now and then for what would keep the order waiting for ever.
func (r *run) isAstray(ctx context.Context) bool {
	const checkEvery = 10 * time.Second
	if time.Since(r.checkedAt) < checkEvery {
		return false
	}
	r.checkedAt = time.Now()
	found, _ := Contradictions(ctx, r.client, r.survey) // a silent group may be none of the order's
	return len(found) > 0
}

func (r *run) checkGroups() error {
	target := r.survey.Group(r.To)
	for _, id := range r.involved() {
		switch {
		case !r.survey.HasGroup(id):
		case r.survey.Group(id).InDispute():
			return fmt.Errorf("the copies of group %d differ; settle that first, as holdfast doctor says", id)
		case r.survey.Group(id).Level != 0 && r.survey.Group(id).Level < level.Fourth:
			return kv.ErrNoMoves
		case target.Led && target.Level >= level.Fourth && target.Level < r.survey.Group(id).Level:
			return fmt.Errorf("slots cannot move from group %d, at level %d, to group %d, at level %d; run holdfast finalize", id, r.survey.Group(id).Level, r.To, target.Level)
		}
	}
	return nil
}

// involved lists the groups that have any of the slots, or are to.
func (r *run) involved() []int {
	ids := map[int]bool{r.To: true}
	for id := range r.followed {
		ids[id] = true
	}
	for slot := range cluster.Slots {
		if r.Slots.Has(slot) {
			ids[int(r.table.GroupOf(slot))] = true
		}
	}
	return slices.Sorted(maps.Keys(ids))
}

// round asks the groups how things stand, and begins what moves it can.
func (r *run) round(ctx context.Context) (done bool, err error) {
	reports, err := r.each(ctx, r.involved(), r.ask)
	if api.RefusedWith(err, http.StatusConflict) {
		if r.hasLostTarget(ctx, reports) {
			return true, fmt.Errorf("group %d has been removed; name another", r.To)
		}
		r.lookEverywhere(ctx, reports)
	}
	target, targetAnswers := reports[r.To]
	var idle []int
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		if failure := r.follow(id, reports[id]); failure != nil {
			return true, failure
		}
		if o := reports[id].Ownership; id != r.To && targetAnswers && r.mayBegin(o) && r.nextSlots(o).Len() > 0 {
			idle = append(idle, id)
		}
	}
	if targetAnswers && target.Ownership.Retired {
		return true, fmt.Errorf("group %d has been retired, and takes no slots", r.To)
	}
	if failure := r.checkRivals(reports); failure != nil {
		return true, failure
	}
	begun, errBegin := r.each(ctx, idle, func(ctx context.Context, id int) (kv.MoveReport, error) {
		o := reports[id].Ownership
		return r.order(ctx, node.MoveOrder{From: id, Epoch: o.Epoch, To: r.To, Slots: r.nextSlots(o).String(), Rate: r.Rate})
	})
	for _, id := range slices.Sorted(maps.Keys(begun)) {
		_ = r.follow(id, begun[id]) // it follows no move of that group yet, so none has failed
	}
	if err = errors.Join(err, errBegin); err != nil {
		return false, err
	}
	return len(r.followed) == 0 && servedBy(target.Ownership).Shared(r.Slots) == r.Slots.Len(), nil
}

func (r *run) mayBegin(source *kv.Ownership) bool {
	var at level.Level
	if id := int(source.Group); r.survey.HasGroup(id) {
		at = r.survey.Group(id).Level
	}
	return source.MayBegin(cluster.GroupID(r.To), at)
}

// hasLostTarget asks the cluster, since a node also refuses a group that it has yet to hear of.
func (r *run) hasLostTarget(ctx context.Context, answered map[int]kv.MoveReport) bool {
	if answered[r.To].Ownership != nil {
		return false
	}
	config, err := r.client.Discover(ctx, r.survey.Cluster, nil)
	return err == nil && config.Group(r.To).State == cluster.GroupRemoved
}

// checkRivals fails if a slot has left the target again. Two commands that each took it back would never end.
func (r *run) checkRivals(reports map[int]kv.MoveReport) error {
	var left cluster.SlotSet
	for slot := range cluster.Slots {
		if !r.Slots.Has(slot) {
			continue
		}
		if target := reports[r.To].Ownership; target != nil && target.Serves(slot) && !isLeaving(target, slot) {
			r.arrivedAt[slot] = target.EpochOf(slot)
		}
		if epoch, arrived := r.arrivedAt[slot]; arrived && int(r.table.GroupOf(slot)) != r.To && r.table.EpochOf(slot) > epoch {
			left.Add(slot, slot)
		}
	}
	if left.Len() > 0 {
		return fmt.Errorf("another command has moved %s away from group %d again; let it end first, and see holdfast slots", countSlots(&left), r.To)
	}
	return nil
}

func isLeaving(o *kv.Ownership, slot int) bool {
	return o.Move != nil && o.Move.Stage != kv.Aborted && o.Move.Slots.Has(slot)
}

// lookEverywhere is for when a group that had some of the slots has been removed, and so cannot point to their owner.
func (r *run) lookEverywhere(ctx context.Context, answered map[int]kv.MoveReport) {
	maps.DeleteFunc(r.followed, func(id int, _ *followed) bool { return answered[id].Ownership == nil })
	reports, _ := r.each(ctx, r.survey.Cluster.GroupIDs(), r.ask) // the next round reports any group that is needed and silent
	for _, report := range reports {
		r.table = r.table.With(report.Ownership.Claims)
	}
}

// nextSlots returns as many of the order's slots as a group can give away in one move.
func (r *run) nextSlots(o *kv.Ownership) *cluster.SlotSet {
	next, runs := new(cluster.SlotSet), 0
	for slot := range cluster.Slots {
		if !r.Slots.Has(slot) || !o.Serves(slot) {
			continue
		}
		if !next.Has(slot - 1) {
			runs++
		}
		if runs <= kv.MaxMoveRuns {
			next.Add(slot, slot)
		}
	}
	return next
}

// follow shows what is new in a group's report. It returns an error if one of the order's moves was aborted.
func (r *run) follow(source int, report kv.MoveReport) error {
	o, f := report.Ownership, r.followed[source]
	r.table = r.table.With(o.Claims)
	switch {
	case f == nil:
	case f.isOrdered && f.failure(o) != "":
		return fmt.Errorf("the move of %s from group %d was aborted, and they stay there: %s", countSlots(f.Slots), source, f.failure(o))
	case o.Move == nil || f.Epoch != o.Epoch:
		if f.isOrdered && f.Epoch == o.Epoch {
			fmt.Fprintf(r.out, "group %d: moved %s to group %d: %s in %.1f s\n", source, countSlots(f.Slots), f.To, megabytes(report.Bytes), time.Since(f.began).Seconds())
		}
		for slot := range cluster.Slots { // it may be gone again before the target is next asked
			if f.isOrdered && f.Slots.Has(slot) {
				r.arrivedAt[slot] = f.Epoch
			}
		}
		delete(r.followed, source)
	case time.Since(f.shownAt) >= showEvery:
		perSecond := int64(float64(report.Bytes-f.shownBytes) / time.Since(f.shownAt).Seconds())
		fmt.Fprintf(r.out, "group %d: %s, %s/s\n", source, describe(report), megabytes(perSecond))
		f.shownAt, f.shownBytes = time.Now(), report.Bytes
	}
	if o.Move != nil && (o.Move.Stage != kv.Aborted || !r.mayBegin(o)) && r.followed[source] == nil && (r.Slots.Shared(o.Move.Slots) > 0 || source != r.To && r.nextSlots(o).Len() > 0) {
		r.beginFollowing(source, report)
	}
	return nil
}

// failure says why a move was aborted, by its source's record, or is empty. The next move clears the reason,
// but a release would have left the slots with a claim of this move's epoch at least.
func (f *followed) failure(o *kv.Ownership) string {
	if o.Epoch == f.Epoch {
		return o.Failure
	}
	for first := range f.Slots.Runs() {
		if o.EpochOf(first) < f.Epoch {
			return "the group has begun another move since, and no longer knows why"
		}
	}
	return ""
}

func (r *run) beginFollowing(source int, report kv.MoveReport) {
	move := *report.Ownership.Move
	f := &followed{Move: move, began: time.Now(), shownAt: time.Now(), shownBytes: report.Bytes}
	f.isOrdered = int(move.To) == r.To && move.Stage != kv.Aborted && r.Slots.Shared(move.Slots) > 0
	if r.followed[source] = f; f.isOrdered {
		fmt.Fprintf(r.out, "group %d: moving %s to group %d\n", source, countSlots(move.Slots), move.To)
	} else {
		fmt.Fprintf(r.out, "group %d: waiting for its move of %s to group %d to end\n", source, countSlots(move.Slots), move.To)
	}
}

// Abort ends each open move that has any of some slots, if that can still be done.
func Abort(ctx context.Context, client *api.Client, config *cluster.Config, slots *cluster.SlotSet, out io.Writer) error {
	gs := reach(ctx, client, config)
	reports, err := gs.each(ctx, config.GroupIDs(), gs.ask)
	if recordsOf(reports).holdAll(slots) {
		err = nil // a target that does not answer is the usual reason to abort
	} else if err != nil {
		err = fmt.Errorf("%w; a move from that group may go on", err)
	}
	maps.DeleteFunc(reports, func(_ int, r kv.MoveReport) bool {
		return r.Ownership.Move == nil || r.Ownership.Move.Slots.Shared(slots) == 0
	})
	if len(reports) == 0 && err == nil {
		fmt.Fprintln(out, "none of those slots is being moved")
	}
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		move := reports[id].Ownership.Move
		switch after, errAbort := gs.order(ctx, node.MoveOrder{From: id, Epoch: move.Epoch, Abort: true}); {
		case errAbort != nil:
			err = errors.Join(err, errAbort)
		case servedBy(after.Ownership).Shared(move.Slots) == 0:
			err = errors.Join(err, fmt.Errorf("group %d has already given %s to group %d; move them back if need be", id, countSlots(move.Slots), move.To))
		default:
			fmt.Fprintf(out, "group %d: aborted the move of %s to group %d\n", id, countSlots(move.Slots), move.To)
		}
	}
	return err
}
