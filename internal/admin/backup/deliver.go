package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

const (
	// lostEpochs is more moves than lost groups can have made among themselves, unknown to the living.
	lostEpochs = 1 << 20
	// epochsPerRevision leaves room for a thousand such leaps between two revisions of the register.
	epochsPerRevision = 1 << 30
	// stepPatience is how long a living group may fail to answer, and stepPause the time between tries.
	stepPatience, stepPause = 20 * time.Second, 100 * time.Millisecond
	maxAsked                = 64
	maxDeliveries           = 8
)

var errRival = errors.New("another command has changed the same groups meanwhile")

// records has each living group's own word on its slots, in order of ID.
type records []*kv.Ownership

func (l *LostGroups) isLiving(group cluster.GroupID) bool {
	return l.Cluster.Group(int(group)).State == cluster.GroupOpen && !slices.Contains(l.Groups, int(group))
}

// askLiving fails unless they all answer.
func (l *LostGroups) askLiving(ctx context.Context) (records, error) {
	survey := l.Client.Survey(ctx, l.Cluster)
	living := slices.DeleteFunc(l.Cluster.GroupIDs(), func(id int) bool { return !l.isLiving(cluster.GroupID(id)) })
	owners := make(records, len(living))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(maxAsked)
	for i, id := range living {
		asking.Go(func() error {
			report, err := persist(ctx, survey, id, func(via cluster.Node) (kv.MoveReport, error) { return l.Client.Ownership(ctx, via, id) })
			if owners[i] = report.Ownership; err != nil {
				return fmt.Errorf("%w; mend that group, or name it too if it is lost", err)
			}
			return nil
		})
	}
	if err := cmp.Or(asking.Wait(), survey.CheckGroups()); err != nil {
		return nil, err
	} else if unfinished := l.Cluster.GroupsThatAre(cluster.GroupFounding); len(unfinished) > 0 { // they may have been opened since
		return nil, fmt.Errorf("group %d is still being added; --accept-loss finishes that first", unfinished[0])
	}
	for _, o := range owners {
		if slices.ContainsFunc(o.Claims, func(c cluster.SlotRange) bool { return int(c.Group) >= l.Cluster.NextGroupID() }) {
			return nil, errRival
		}
	}
	return owners, nil
}

// persist makes a call about a group through its leader, or failing that through one node after another.
func persist[T any](ctx context.Context, s *api.Survey, group int, call func(via cluster.Node) (T, error)) (answer T, err error) {
	names := slices.Concat([]string{s.Group(group).Leader}, s.Group(group).Voters, slices.Sorted(maps.Keys(s.Statuses)))
	names, err = slices.DeleteFunc(names, func(name string) bool { return s.Statuses[name] == nil }), errors.New("no node answers")
	for try, began := 0, time.Now(); len(names) > 0 && time.Since(began) < stepPatience; try++ {
		via, _ := s.Cluster.Named(names[try%len(names)])
		if answer, err = call(via); err == nil || errors.Is(err, api.ErrDenied) || ctx.Err() != nil {
			return answer, err
		}
		time.Sleep(stepPause)
	}
	return answer, fmt.Errorf("group %d: %w", group, err)
}

// orphans returns the slots that no living group has, is about to be handed or keeps an unfinished copy of, by the lost group that stands for them.
func (l *LostGroups) orphans(owners records) map[int]*cluster.SlotSet {
	known, hinted, forgotten, orphans := l.tableOf(owners), l.Cluster.Slots(), l.forgotten(owners), map[int]*cluster.SlotSet{}
	var unfinished cluster.SlotSet
	for _, o := range owners {
		for _, in := range o.Imports {
			for i := 0; i < len(unfinished) && l.keeps(in); i++ {
				unfinished[i] |= in.Slots[i]
			}
		}
	}
	for slot := range cluster.Slots {
		hasOlderCopy := forgotten.Has(slot) || owners.keepReleased(slot)
		if l.isLiving(known.GroupOf(slot)) && !forgotten.Has(slot) || hasOlderCopy && !l.savedSinceRelease.Has(slot) || unfinished.Has(slot) {
			continue
		}
		group := l.Groups[max(0, slices.Index(l.Groups, int(hinted.GroupOf(slot))))]
		orphans[group] = cmp.Or(orphans[group], new(cluster.SlotSet))
		orphans[group].Add(slot, slot)
	}
	return orphans
}

// tableOf returns what the living groups' records say of each slot.
func (l *LostGroups) tableOf(owners records) *cluster.SlotTable {
	var claims []cluster.SlotRange
	for _, o := range owners {
		claims = append(claims, o.Claims...)
	}
	return l.Cluster.FirstSlots().With(claims)
}

// forgotten returns the slots that a living group takes for its own, though the nodes know that a lost one had them later.
// That group has gone back to an old log.
func (l *LostGroups) forgotten(owners records) (slots cluster.SlotSet) {
	known, hinted := l.tableOf(owners), l.Cluster.Slots()
	for slot := range cluster.Slots {
		if l.isLiving(known.GroupOf(slot)) && !l.isLiving(hinted.GroupOf(slot)) && hinted.EpochOf(slot) > known.EpochOf(slot) {
			slots.Add(slot, slot)
		}
	}
	return slots
}

// keepReleased reports whether some group still has its copy of a slot that it has released.
func (owners records) keepReleased(slot int) bool {
	return slices.ContainsFunc(owners, func(o *kv.Ownership) bool {
		return o.Move != nil && o.Move.Stage == kv.Released && o.Move.Slots.Has(slot)
	})
}

// emptyGroups lists those that have no slots, and have no copy of any that must stay.
func (l *LostGroups) emptyGroups(owners records) (empty []cluster.GroupID) {
	for _, o := range owners {
		awaits := slices.ContainsFunc(o.Imports, func(in kv.Import) bool { return in.Slots != nil && l.isLiving(in.From) || l.keeps(in) })
		if len(o.Served()) == 0 && o.Move == nil && !o.Retired && !awaits {
			empty = append(empty, o.Group)
		}
	}
	return empty
}

// deliverAll first ends the moves from lost groups that need not be kept, among which are those of an interrupted run.
func (l *LostGroups) deliverAll(ctx context.Context, m *manifest) error {
	survey := l.Client.Survey(ctx, l.Cluster)
	owners, err := l.askLiving(ctx)
	for _, o := range owners {
		for _, in := range o.Imports {
			if in.Slots != nil && !l.isLiving(in.From) && !l.keeps(in) && err == nil {
				_, err = l.step(ctx, survey, l.handover(in.From, kv.Move{To: o.Group, Epoch: in.Epoch}).Drop())
			}
		}
	}
	if err == nil {
		owners, err = l.askLiving(ctx)
	}
	if err != nil {
		return err
	}
	orphans, empty, epoch := l.orphans(owners), l.emptyGroups(owners), l.lastEpoch(owners)+lostEpochs
	if len(empty) < len(orphans) {
		return errRival
	}
	deliveries, ctx := errgroup.WithContext(ctx)
	deliveries.SetLimit(maxDeliveries)
	for i, lost := range slices.Sorted(maps.Keys(orphans)) {
		h := l.handover(cluster.GroupID(lost), kv.Move{To: empty[i], Epoch: epoch, Slots: orphans[lost]})
		deliveries.Go(func() error { return l.deliver(ctx, survey, m, h) })
	}
	return deliveries.Wait()
}

func (l *LostGroups) handover(from cluster.GroupID, move kv.Move) kv.Handover {
	return kv.Handover{From: from, Groups: l.Cluster.Groups, Move: move}
}

// eraOf returns the register's revision at its last change of a group. A restore that begins later gives epochs of a later era.
func eraOf(config *cluster.Config) (era uint64) {
	for _, record := range config.GroupRecords {
		era = max(era, record.Revision)
	}
	return era
}

// lastEpoch cannot go by claims alone, since those of an earlier restore may have been lost with its group.
// Each restore gives a group up at a later revision of the register, and that is never lost.
func (l *LostGroups) lastEpoch(owners records) (last uint64) {
	last = eraOf(l.Cluster) * epochsPerRevision
	claims := slices.Clone(l.Cluster.MovedSlots)
	for _, o := range owners {
		claims = append(claims, o.Claims...)
		for _, in := range o.Imports {
			last = max(last, in.Epoch)
		}
	}
	for _, claim := range claims {
		last = max(last, claim.Epoch)
	}
	return last
}

// step may repeat its request, since no step of a move does anything twice.
func (l *LostGroups) step(ctx context.Context, survey *api.Survey, step kv.Request) (kv.Receipt, error) {
	_, to, _ := step.ImportEnds()
	return persist(ctx, survey, int(to), func(via cluster.Node) (kv.Receipt, error) { return l.Client.TakeRestoreStep(ctx, via, step) })
}

func (l *LostGroups) deliver(ctx context.Context, survey *api.Survey, m *manifest, h kv.Handover) error {
	if _, err := l.step(ctx, survey, h.Open()); err != nil {
		return err
	}
	if owners, err := l.askLiving(ctx); err != nil || !l.isAlone(owners, h) {
		return cmp.Or(err, errRival)
	}
	fmt.Fprintf(l.Out, "group %d: sending its slots to group %d\n", h.From, h.To)
	sent, shown := 0, time.Now()
	return l.pack(ctx, survey, m, h.Slots, func(batch *kv.MigrationBatch) error {
		receipt, err := l.step(ctx, survey, h.Deliver(batch))
		switch sent += batch.Size(); {
		case err != nil:
			return err
		case !receipt.EndsWith(batch):
			return fmt.Errorf("group %d was flushed, or %w", h.To, errRival)
		case receipt.Adopted:
			fmt.Fprintf(l.Out, "group %d: group %d now serves its slots, with %d keys\n", h.From, h.To, receipt.Keys)
		case time.Since(shown) > progressEvery:
			fmt.Fprintf(l.Out, "group %d: %s so far\n", h.From, api.FormatBytes(sent))
			shown = time.Now()
		}
		return nil
	})
}

// isAlone keeps two commands from giving a slot two owners. Each opens its import first and
// then looks for any other, so at least one of them sees its rival.
func (l *LostGroups) isAlone(owners records, h kv.Handover) bool {
	orphaned, opened := 0, false
	for _, slots := range l.orphans(owners) {
		orphaned += slots.Shared(h.Slots)
	}
	for _, o := range owners {
		for _, in := range o.Imports {
			switch {
			case in.Slots == nil || in.Slots.Shared(h.Slots) == 0:
			case o.Group == h.To && in.From == h.From && in.Epoch == h.Epoch && *in.Slots == *h.Slots:
				opened = true
			default:
				return false
			}
		}
	}
	return opened && orphaned == h.Slots.Len()
}

// pack turns some slots of a backup into migration batches.
func (l *LostGroups) pack(ctx context.Context, survey *api.Survey, m *manifest, slots *cluster.SlotSet, send func(*kv.MigrationBatch) error) error {
	target := level.Fourth
	if survey.Catalog != nil { // added groups follow the catalog's level
		target = survey.Catalog.Level
	}
	restoring := kv.NewRestoring(target, l.Cluster.IDRetention, func(p *kv.MigrationBatch) error { return cmp.Or(send(p), ctx.Err()) })
	if err := giveSettled(restoring, l.Dir, m.parts, slots, l.DropUnfinished); err != nil {
		return err
	}
	return restoring.Finish(rand.Uint64())
}
