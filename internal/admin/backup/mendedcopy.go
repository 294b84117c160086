package backup

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
)

// mendedCopy is a copy that is being salvaged. It is rid of its damage, and then brought up to the end of its log.
type mendedCopy struct {
	*storage.GivenUp
	progress io.Writer

	// damagedSlots have lost a value. A request stays within one slot, so only in those can it have another effect than it first had.
	damagedSlots map[int]bool
	// doubted are the keys of those slots that the log has changed. It is nil until the log is applied.
	doubted map[string]bool
}

func mend(source *storage.GivenUp, progress io.Writer) error {
	c := &mendedCopy{GivenUp: source, progress: progress, damagedSlots: map[int]bool{}}
	if !c.HasLog {
		fmt.Fprintf(progress, "skipped any writes after entry %d, though they may have been acknowledged: the copy was set aside without that part of its log\n", c.Applied.Index)
	}
	if len(c.Later) > 0 {
		// Other slots may hold halves of collections, whose move the log is about to finish.
		if err := c.recount(func(s keyspace.Stored) bool { return s.Generation != 0 && c.damagedSlots[s.Slot] }); err != nil {
			return err
		}
		if err := c.applyLog(); err != nil {
			return err
		}
	}
	return c.recount(func(keyspace.Stored) bool { return true })
}

// recount drops what fails its checksum, and corrects the chosen pairs. It reads the
// copy twice, since the counts that must be corrected come before what they count.
func (c *mendedCopy) recount(chosen func(keyspace.Stored) bool) error {
	var recount kv.Recount
	err := c.Each(recount.Saw, func(key []byte) error {
		if s := keyspace.Inspect(key, nil); s.Space == keyspace.SpaceRecord || s.Space == keyspace.SpaceMember {
			c.damagedSlots[s.Slot] = true
		}
		c.Delete(key)
		return reportSkipped(key, &recount, c.progress)
	})
	if err != nil {
		return err
	}
	return c.Each(func(key, value []byte) {
		switch corrected, kept := recount.Correct(key, value); {
		case !chosen(keyspace.Inspect(key, value)):
		case !kept:
			c.Delete(key)
		case !bytes.Equal(corrected, value):
			c.Set(key, corrected)
		}
	}, func([]byte) error { return storage.ErrDamaged })
}

// applyLog applies every entry that followed the copy's tables. The log on a disk does not say
// whether its last entries were committed, and any of them may have been acknowledged.
func (c *mendedCopy) applyLog() error {
	c.doubted = map[string]bool{}
	if err := core.ApplyAll(c, c.Later, c.IDRetention); err != nil {
		return fmt.Errorf("%w; salvage another replica's copy, or move the file SEQUEL out of this one to do without the writes after entry %d", err, c.Applied.Index)
	}
	for _, key := range slices.Sorted(maps.Keys(c.doubted)) {
		fmt.Fprintf(c.progress, "check the key %q, whose last writes were applied without a skipped value of its slot\n", key)
	}
	c.Applied = replica.PositionOf(c.Later[len(c.Later)-1])
	_, err := fmt.Fprintf(c.progress, "applied entries %d to %d, which were only in the replica's log\n", c.Later[0].GetIndex(), c.Applied.Index)
	return err
}

func (c *mendedCopy) Set(key, value []byte) {
	c.noteChange(key)
	c.GivenUp.Set(key, value)
}

func (c *mendedCopy) Delete(key []byte) {
	c.noteChange(key)
	c.GivenUp.Delete(key)
}

func (c *mendedCopy) noteChange(key []byte) {
	if s := keyspace.Inspect(key, nil); c.doubted != nil && s.Space == keyspace.SpaceRecord && c.damagedSlots[s.Slot] {
		c.doubted[string(s.Key)] = true
	}
}

// reportSkipped names a pair that fails its checksum, or returns an error if no group could run without it.
func reportSkipped(key []byte, recount *kv.Recount, progress io.Writer) error {
	var what string
	switch s := keyspace.Inspect(key, nil); {
	case len(key) <= 1 || s.Space == keyspace.SpaceCleanup:
		return fmt.Errorf("the group's own record %q fails its checksum; salvage another replica's copy", key)
	case s.Space == keyspace.SpaceRecord:
		what = fmt.Sprintf("the key %q", s.Key)
	case s.Space == keyspace.SpaceMember && recount.KindOf(s) == keyspace.None:
		what = fmt.Sprintf("a part of a key that is gone, in slot %d", s.Slot)
	case s.Space == keyspace.SpaceMember && recount.KindOf(s) != keyspace.KindHash:
		what = fmt.Sprintf("a page of a %s in slot %d", recount.KindOf(s), s.Slot)
	case s.Space == keyspace.SpaceMember:
		what = fmt.Sprintf("the field %q of a hash in slot %d", kv.ReadableField(s), s.Slot)
		if part, ok := kv.ReadablePart(s); ok {
			what = fmt.Sprintf("the %s of a collection in slot %d", part, s.Slot)
		}
	case s.Space == keyspace.SpaceExpiry:
		what = fmt.Sprintf("the reminder to sweep the key %q", s.Key)
	case s.IDPageKey != nil:
		first, last := keyspace.IDPageDates(keyspace.IDDate(key), keyspace.IDPageDepth(key)%keyspace.IDPageDepths)
		what = fmt.Sprintf("a page of request IDs with dates from %d to %d", first, last)
	default:
		what = fmt.Sprintf("the internal record %q", key)
	}
	_, err := fmt.Fprintf(progress, "skipped %s, which fails its checksum\n", what)
	return err
}
