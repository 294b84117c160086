package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/groups"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// LostGroups restores the slots of groups that have no copy left, while the other groups serve.
//
// A lost group is removed for good, so no old disk can ever be mixed with the restored data. Its slots go to an
// empty group by an ordinary move, in which the backup stands in for the source. See journal/restoring-one-group.md.
type LostGroups struct {
	Client  *api.Client
	Cluster *cluster.Config
	Groups  []int
	// Dir holds the backup. OfOtherCluster allows one that is not known to be of this cluster.
	Dir            string
	OfOtherCluster bool
	// Gone names the silent nodes, of which the operator says that they will never run again on their present disks.
	Gone []string
	// DropUnfinished allows it to delete what a lost group had yet moved to a living one. Otherwise those slots are not restored.
	// It also allows it to do without the commands across slots whose outcomes are in a file that it cannot read.
	DropUnfinished bool
	Out            io.Writer // which must be safe for concurrent use

	savedSinceRelease cluster.SlotSet // the slots of which the backup has a later copy than the group that released them
}

// Check says what Restore would do, or why it must not. It changes nothing.
func (l *LostGroups) Check(ctx context.Context) error {
	_, _, err := l.check(ctx)
	return err
}

// Restore may be interrupted, and run again.
func (l *LostGroups) Restore(ctx context.Context) (err error) {
	if len(l.Cluster.GroupsThatAre(cluster.GroupFounding)) > 0 { // an interrupted run leaves such groups
		if _, l.Cluster, err = groups.Add(ctx, l.Client, l.Cluster, groups.Wanted{}, l.Out); err != nil {
			return err
		}
	}
	m, owners, err := l.check(ctx)
	if err != nil {
		return err
	}
	// Groups are added first, so that nothing is given up unless there is a place for it.
	if count := len(l.orphans(owners)) - len(l.emptyGroups(owners)); count > 0 {
		if _, l.Cluster, err = groups.Add(ctx, l.Client, l.Cluster, groups.Wanted{Count: count}, l.Out); err != nil {
			return err
		}
	}
	if _, err := l.checkLost(ctx); err != nil { // reading the backup may have taken long enough for a node to return
		return err
	}
	if l.Cluster, err = groups.GiveUp(ctx, l.Client, l.Cluster, l.Groups); err != nil {
		return err
	}
	fmt.Fprintf(l.Out, "the groups %v have been given up\n", l.Groups)
	if err := l.deliverAll(ctx, m); err != nil {
		return fmt.Errorf("%w; run the command again, since some slots may have no group until it has finished", err)
	}
	if err := errors.Join(l.checkReleased(owners), l.checkUnfinished(owners)); err != nil {
		return fmt.Errorf("the restore is done, but %w", err)
	}
	return nil
}

func (l *LostGroups) check(ctx context.Context) (*manifest, records, error) {
	l.Groups = slices.Compact(slices.Sorted(slices.Values(l.Groups)))
	m, err := readManifest(l.Dir)
	if err != nil {
		return nil, nil, err
	}
	survey, err := l.checkLost(ctx)
	if err != nil {
		return nil, nil, err
	}
	via, _ := l.Cluster.Named(survey.Answers()[0].Node)
	if _, err := l.Client.TakeRestoreStep(ctx, via, kv.Request{}); errors.Is(err, api.ErrDenied) { // an empty step only tries the rights
		return nil, nil, err
	}
	owners, err := l.askLiving(ctx)
	if err = cmp.Or(err, l.checkMoves(owners), m.admit(l.checkOrigin(m, survey), l.OfOtherCluster), l.findSavedSinceRelease(m, owners), l.findSavedSinceForgottenMove(m, owners)); err != nil {
		return nil, nil, err
	}
	orphans := l.orphans(owners)
	for _, group := range slices.Sorted(maps.Keys(orphans)) {
		bytes := 0
		if err := l.pack(ctx, survey, m, orphans[group], func(p *kv.MigrationBatch) error { bytes += p.Size(); return nil }); err != nil {
			return nil, nil, err
		}
		fmt.Fprintf(l.Out, "group %d: the backup has %s for its slots %s\n", group, api.FormatBytes(bytes), orphans[group])
	}
	if len(orphans) == 0 {
		fmt.Fprintln(l.Out, "every slot has a copy in another group, so nothing is taken from the backup")
	} else {
		fmt.Fprintf(l.Out, "writes to those slots since %s may be lost\n", m.begun.Format(time.RFC3339))
		fmt.Fprintln(l.Out, api.TornByLoss)
	}
	if left := errors.Join(l.checkReleased(owners), l.checkUnfinished(owners)); left != nil {
		fmt.Fprintln(l.Out, left)
	}
	return m, owners, nil
}

// checkLost makes sure that no running node has a copy of the groups, and that the operator has accounted for every other node.
func (l *LostGroups) checkLost(ctx context.Context) (*api.Survey, error) {
	s := l.Client.Survey(ctx, l.Cluster)
	switch {
	case len(s.Statuses) == 0:
		return nil, errors.New("no node answers; see `holdfast doctor`")
	case s.FirstAtLevel(level.Fourth) == "" || s.Catalog == nil || !s.Catalog.Led:
		return nil, errors.New("this needs level 4, and a leader of the catalog; see `holdfast doctor`, or restore the whole backup into a new cluster")
	}
	for _, id := range l.Groups {
		if state := l.Cluster.Group(id).State; state == cluster.GroupRemoved {
			continue
		} else if state != cluster.GroupOpen {
			return nil, cmp.Or(l.Cluster.CheckGroup(id), fmt.Errorf("group %d has never had a slot; use `holdfast remove-group`", id))
		}
		for _, status := range s.Answers() {
			if own := s.Group(id).Replicas[status.Node]; own.Applied > cluster.FoundingIndex && !own.DataLost {
				return nil, fmt.Errorf("%s has a copy of group %d, which may be newer than the backup, so the group is not lost; see `holdfast doctor`. "+
					"To give that copy up, stop the node for good, and name it in --gone", status.Node, id)
			} else if slices.Contains(status.Kept, id) {
				return nil, fmt.Errorf("%s was removed from group %d, but has kept a copy, which may be newer than the backup. Stop the node, and name it in --gone; "+
					"when it starts again after the restore, it sets that copy aside for `holdfast salvage`", status.Node, id)
			}
		}
	}
	for _, name := range l.Gone {
		if _, err := l.Cluster.Named(name); err != nil || s.Statuses[name] != nil {
			return nil, cmp.Or(err, fmt.Errorf("%s is not gone, since it answers", name))
		}
	}
	silent := slices.Sorted(maps.Keys(s.Unreachable))
	if slices.ContainsFunc(silent, func(name string) bool { return !slices.Contains(l.Gone, name) }) {
		return nil, fmt.Errorf("a node that does not answer may have a copy, or even serve it; start each, or give --gone %s if none will ever run again on its present disk", strings.Join(silent, ","))
	}
	for _, status := range s.Answers() {
		for _, peer := range status.Peers {
			if peer.TwoWay && slices.Contains(silent, peer.Node) {
				return nil, fmt.Errorf("%s is not gone, since %s hears it", peer.Node, status.Node)
			}
		}
	}
	return s, cmp.Or(s.CheckLevel(level.Newest), s.CheckGroups())
}

// checkMoves refuses while a living group could yet release slots to a lost one.
func (l *LostGroups) checkMoves(owners records) error {
	for _, o := range owners {
		if o.Move != nil && o.Move.Stage == kv.Copying && slices.Contains(l.Groups, int(o.Move.To)) {
			return fmt.Errorf("group %d is moving slots to group %d; end that with `holdfast move-slots %s --abort`", o.Group, o.Move.To, o.Move.Slots)
		}
	}
	return nil
}

// checkReleased says what is left to do if one has. It still has those slots' data, so the backup's is used only if that is later.
func (l *LostGroups) checkReleased(owners records) error {
	for _, o := range owners {
		if o.Move != nil && o.Move.Stage == kv.Released && !l.isLiving(o.Move.To) {
			return fmt.Errorf("group %d had released the slots %s to group %d, and still has their keys; "+
				"once that is given up, settle that with `holdfast mend-slots --accept-loss`", o.Group, o.Move.Slots, o.Move.To)
		}
	}
	return nil
}

// keeps reports whether a living group's import must stay, since a lost group was moving slots to it, with writes that the backup lacks.
// The imports of a restore do not count. They begin once their source has been removed, and their epochs show that: see lastEpoch.
func (l *LostGroups) keeps(in kv.Import) bool {
	source := l.Cluster.Group(int(in.From))
	isOfRestore := source.State == cluster.GroupRemoved && in.Epoch >= source.Revision*epochsPerRevision
	return in.Slots != nil && !l.isLiving(in.From) && !isOfRestore && !l.DropUnfinished
}

// checkUnfinished says what is left to decide if there is such an import. Only the operator can tell which copy is the better.
func (l *LostGroups) checkUnfinished(owners records) error {
	for _, o := range owners {
		if i := slices.IndexFunc(o.Imports, l.keeps); i >= 0 {
			return fmt.Errorf("the slots %s are left without a group, since group %d has an unfinished copy of them, which may be newer than the backup. "+
				"To delete that copy and take the backup's, give --drop-unfinished. To keep it instead, follow the restore with "+
				"`holdfast mend-slots --accept-loss --no-restore`", o.Imports[i].Slots, o.Group)
		}
	}
	return nil
}

// findSavedSinceRelease passes over a file that is missing, since a living source's need not be there.
func (l *LostGroups) findSavedSinceRelease(m *manifest, owners records) error {
	for _, o := range owners {
		if o.Move == nil || o.Move.Stage != kv.Released {
			continue
		}
		later, err := m.claimsSince(o.Move, l.Dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, claim := range later {
			l.savedSinceRelease.Add(claim.First, claim.Last)
		}
	}
	return nil
}

// findSavedSinceForgottenMove is the same for slots whose release a living group has forgotten. If the backup is from before
// that too, nothing shows which copy is the later, and the living one stays.
func (l *LostGroups) findSavedSinceForgottenMove(m *manifest, owners records) error {
	known, forgotten := l.tableOf(owners), l.forgotten(owners)
	saved, err := m.claimsSince(&kv.Move{Slots: &forgotten}, l.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, claim := range saved {
		if claim.Epoch > known.EpochOf(claim.First) {
			l.savedSinceRelease.Add(claim.First, claim.Last)
		}
	}
	if forgotten.Len() > 0 {
		fmt.Fprintf(l.Out, "a living group has forgotten that it gave away the slots %s; it keeps those that the backup does not have from "+
			"after that, and `holdfast mend-slots` must follow\n", &forgotten)
	}
	return nil
}

// checkOrigin needs evidence that the backup is of this cluster: its ID, or else the birth of a living group.
// It passes over files that are missing, since a living group's need not be there.
func (l *LostGroups) checkOrigin(m *manifest, s *api.Survey) error {
	const advice = "give --other-cluster if this one was restored from it"
	own := cluster.ID(s.Catalog.Birth)
	if !own.Admits(m.cluster) {
		return errors.New("the backup is of another cluster, since it has another ID; " + advice)
	}
	confirmed := own != 0 && own == m.cluster
	for _, p := range m.parts {
		birth, err := p.piece(l.Dir, &p.slots).Birth()
		if err == nil && !birth.Admits(s.Group(p.group).Birth) {
			return fmt.Errorf("the backup is of another cluster, since group %d has another birth; %s", p.group, advice)
		}
		confirmed = confirmed || err == nil && birth != 0 && birth == s.Group(p.group).Birth
	}
	if !confirmed {
		return fmt.Errorf("nothing shows that the backup is of this cluster, since it names none and %s has no file of a living group; "+
			"fetch such a file too, or make sure of the directory and give --other-cluster", l.Dir)
	}
	return nil
}
