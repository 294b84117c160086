package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/redis/go-redis/v9"
)

// A copy is replaced, deleted or brought back only on evidence that the source's clients changed its key. That is a
// history with no break since the key was last the same on both sides. After a break, any difference may be a
// loss, and only the user can tell. See journal/bugs/X11-import-mirrors-a-flush.md.

// A history is a time in which a server has lost no data.
type history struct {
	Name     string // it changes with each event that may lose some
	Commands int64  // how many the server had run; a lower count shows that its counters were reset
}

func (h history) continues(earlier history) bool {
	return h.Name == earlier.Name && h.Commands >= earlier.Commands
}

// droppedField is added to a server's INFO. It has the counts of the commands that may have dropped keys.
const droppedField = "commands that drop keys"

// keepsHistory says whether a server shows which commands it has run. Holdfast does not.
func (i info) keepsHistory() bool {
	_, counted := i["# Commandstats"]
	return counted
}

// losses describes the events by which a server has dropped keys that no client named, or has hidden that it did.
// It is empty if there were none.
func (i info) losses() (events string) {
	if count := i.number("evicted_keys"); count > 0 {
		events = fmt.Sprint(count)
	}
	return events + i[droppedField]
}

func (i info) wasEverReplica() bool { return i["total_net_repl_input_bytes"] != "0" }

// historyName has the replication ID of a server that may have been filled anew from another. That of any other
// changes harmlessly, when it gets its first replica.
func (i info) historyName() string {
	name := i["run_id"] + "/" + i.losses()
	if i.wasEverReplica() {
		name += "/" + i["master_replid"]
	}
	return name
}

// holdsOnlyItsClientsWrites says whether a server has neither lost a key nor loaded one from elsewhere.
func (i info) holdsOnlyItsClientsWrites() bool {
	return i.losses() == "" && !i.wasEverReplica() && i["rdb_last_load_keys_loaded"] == "0" && i["aof_enabled"] == "0"
}

// historyOf includes a replica's primary, whose evictions reach the replica as plain deletions. While that
// cannot be asked, whatever it sends is a break. It also gives the INFO at which the history ends.
func (s *source) historyOf(ctx context.Context, about info) (history, info) {
	if !about.keepsHistory() {
		return history{}, about // confirmHistory allows no replacement without the user's word
	}
	h := history{about.historyName(), about.number("total_commands_processed")}
	if !about.isReplica() {
		return h, about
	}
	origin, err := s.origin(ctx, "", about)
	if err != nil {
		return history{h.Name + " at " + about["master_repl_offset"], h.Commands}, about
	}
	return history{h.Name + " of " + origin.historyName(), origin.number("total_commands_processed")}, origin
}

// learnHistories returns once each server's data shows all of its history. A replica that lags would pass the
// check for loss, and only then drop the keys that its primary had evicted.
func (s *source) learnHistories(ctx context.Context, v survey) error {
	s.histories = nil
	for address, about := range v.primaries {
		h, origin := s.historyOf(ctx, about)
		if err := s.awaitOrigin(ctx, address, about, origin); err != nil {
			return err
		}
		s.histories = append(s.histories, h)
	}
	return nil
}

// confirmHistory comes between reading keys and replacing their copies. It gives a setback if their servers may
// have lost data since they were surveyed.
func (s *source) confirmHistory(ctx context.Context, writes []*rewrite) error {
	replacements := slices.DeleteFunc(slices.Clone(writes), func(w *rewrite) bool { return w.have.absent() && !w.dropped })
	return s.askServersOf(ctx, replacements, func(now info) error {
		if changed := slices.IndexFunc(replacements, func(w *rewrite) bool { return !w.settled }); changed >= 0 && !now.keepsHistory() && !s.overrules {
			return fmt.Errorf("key %.200q has changed in the source since it was copied. The source does not show whether it has lost data, "+
				"so Holdfast's copies were kept. If the source is right, add --new-source to make Holdfast the same", replacements[changed].key)
		}
		if h, _ := s.historyOf(ctx, now); !slices.ContainsFunc(s.histories, h.continues) {
			return setback{errors.New("a server was flushed or replaced, or has evicted keys")}
		}
		return nil
	})
}

// askServersOf checks the INFO of each server that has one of some keys.
func (s *source) askServersOf(ctx context.Context, keys []*rewrite, check func(info) error) error {
	servers := map[*redis.Client]bool{}
	for _, w := range keys {
		server, _ := s.UniversalClient.(*redis.Client)
		if router, clustered := s.UniversalClient.(*redis.ClusterClient); clustered {
			var err error
			if server, err = router.MasterForKey(ctx, w.key); err != nil {
				return s.setback(err)
			}
		}
		servers[server] = true
	}
	for server := range servers {
		now, err := s.askInfo(ctx, server)
		if err != nil {
			return s.setback(err)
		}
		if err := check(now); err != nil {
			return err
		}
	}
	return nil
}

// adoptHistories records the histories of the servers that have been met, unless that would put a copy at risk.
func (im *importer) adoptHistories(ctx context.Context, view survey) error {
	if err := im.source.learnHistories(ctx, view); err != nil {
		return err
	}
	known, err := im.ledger.histories()
	if err != nil {
		return err
	}
	isNew := func(h history) bool { return !slices.ContainsFunc(known, h.continues) }
	broken := len(known) != len(im.source.histories) || slices.ContainsFunc(im.source.histories, isNew)
	if broken && !im.NewSource {
		if err := im.noteResets(known); err != nil {
			return err
		}
		// The last release recorded no history, so the evidence for its copies is what the servers remember.
		valuesAreNewer := known == nil
		for _, primary := range view.primaries {
			valuesAreNewer = valuesAreNewer && primary.holdsOnlyItsClientsWrites()
		}
		if err := im.checkForLoss(ctx, valuesAreNewer); err != nil {
			return err
		}
	}
	im.NewSource = false // the user has accepted this break, and no later one
	return im.ledger.setHistories(im.source.histories)
}

// noteResets ends for good each history whose count of commands has fallen, since that count will rise again.
func (im *importer) noteResets(known []history) error {
	for i, earlier := range known {
		if slices.ContainsFunc(im.source.histories, func(h history) bool { return h.Name == earlier.Name && !h.continues(earlier) }) {
			known[i] = history{}
		}
	}
	return im.ledger.setHistories(known)
}

// An audit counts the copies that the import owns, and those that it would delete, replace or bring back.
type audit struct {
	copies, missing, different, revived atomic.Int64
	example                             atomic.Value // the name of one of the latter
}

func (a *audit) count(w *rewrite) {
	if !w.dropped {
		a.copies.Add(1)
	}
	switch {
	case w.settled:
		return
	case w.dropped:
		a.revived.Add(1)
	case w.want.absent():
		a.missing.Add(1)
	default:
		a.different.Add(1)
	}
	a.example.Store(w.key)
}

// checkForLoss compares every copy and every deletion with the source, and writes nothing.
func (im *importer) checkForLoss(ctx context.Context, valuesAreNewer bool) error {
	found := new(audit)
	im.audit = found
	defer func() { im.audit = nil }()
	err := im.reconcileAll(ctx, func(submit submitter) error {
		take := func(keys []string) error {
			im.report.expected.Add(int64(len(keys)))
			return submit.each(keys)
		}
		if err := im.ledger.scan(keyPrefix, take); err != nil {
			return err
		}
		return im.ledger.scanDeleted(take)
	})
	missing, different, revived := found.missing.Load(), found.different.Load(), found.revived.Load()
	if err != nil || missing == 0 && (different+revived == 0 || valuesAreNewer) {
		return err
	}
	return fmt.Errorf("the source lacks %d of the %d keys that were copied, has other values for %d, and has %d that it had deleted; one is %.200q. "+
		"It may have lost data by a restart, a change of servers, a flush or an eviction, so Holdfast's copies were kept. "+
		"Restore the source and resume, or if the source is right, add --new-source to make Holdfast the same",
		missing, found.copies.Load(), different, revived, found.example.Load())
}
