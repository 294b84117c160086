package compare

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/digest"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// maxOwnerPages bounds the search for the key that a field belongs to.
const maxOwnerPages = 16

// searchOrder puts what clients wrote before the group's own records, and covers all keys.
var searchOrder = []digest.Range{
	{Start: []byte{keyspace.SpaceRecord}, End: []byte{keyspace.SpaceMember + 1}},
	{End: []byte{keyspace.SpaceRecord}},
	{Start: []byte{keyspace.SpaceMember + 1}},
}

var errEnough = errors.New("enough differences have been found")

// search finds the records in which some replicas differ.
type search struct {
	replicas []*replica
	limit    int
	found    []Difference
	owners   map[int64]string // by generation
}

func (report *Report) findDifferences(ctx context.Context, replicas []*replica, limit int) {
	s := &search{replicas: replicas, limit: limit, owners: map[int64]string{}}
	err := s.run(ctx)
	if report.Differences, report.More = s.found, err != nil; err != nil && !errors.Is(err, errEnough) {
		report.SearchFailure = err.Error()
	}
}

func (s *search) run(ctx context.Context) error {
	var digests []digest.Digest
	for _, r := range s.replicas {
		digests = append(digests, r.digest)
	}
	differing := digest.Differing(digests)
	for _, stage := range searchOrder {
		for _, keys := range differing {
			if keys, any := keys.Within(stage); any {
				if err := s.searchRange(ctx, keys); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// cursor reads one replica's records in a range, a page at a time.
type cursor struct {
	replica *replica
	rest    digest.Range
	page    []digest.Record
	ended   bool // the page is the last
}

// peek returns the next record, or nil at the end.
func (c *cursor) peek(ctx context.Context) (*digest.Record, error) {
	if len(c.page) == 0 && !c.ended {
		reply, err := c.replica.ask(ctx, api.ReadCopy, c.rest)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", c.replica.node.Name, err)
		}
		c.page, c.rest.Start, c.ended = reply.Records, reply.Next, len(reply.Next) == 0
	}
	if len(c.page) == 0 {
		return nil, nil
	}
	return &c.page[0], nil
}

// nextKey takes the lowest key that any cursor has left. It returns each one's record of that
// key, or nil for one that lacks it. At the end it returns no records.
func nextKey(ctx context.Context, cursors []cursor) (key []byte, records []*digest.Record, err error) {
	records = make([]*digest.Record, len(cursors))
	var lowest *digest.Record
	for i := range cursors {
		if records[i], err = cursors[i].peek(ctx); err != nil {
			return nil, nil, err
		}
		if records[i] != nil && (lowest == nil || bytes.Compare(records[i].Key, lowest.Key) < 0) {
			lowest = records[i]
		}
	}
	if lowest == nil {
		return nil, nil, nil
	}
	for i, record := range records {
		if record != nil && bytes.Equal(record.Key, lowest.Key) {
			cursors[i].page = cursors[i].page[1:]
		} else {
			records[i] = nil
		}
	}
	return lowest.Key, records, nil
}

func (s *search) searchRange(ctx context.Context, keys digest.Range) error {
	var cursors []cursor
	for _, r := range s.replicas {
		cursors = append(cursors, cursor{replica: r, rest: keys})
	}
	for {
		key, records, err := nextKey(ctx, cursors)
		if records == nil {
			return err
		}
		differs := func(r *digest.Record) bool {
			return r == nil || records[0] == nil || !bytes.Equal(r.Value, records[0].Value)
		}
		if !slices.ContainsFunc(records, differs) {
			continue
		}
		if len(s.found) >= s.limit {
			return errEnough
		}
		difference := describe(key, records)
		if stored := keyspace.Inspect(key, nil); stored.Space == keyspace.SpaceMember {
			holder := slices.IndexFunc(records, func(r *digest.Record) bool { return r != nil })
			difference.Key = s.ownerOf(ctx, s.replicas[holder], stored)
		}
		s.found = append(s.found, difference)
	}
}

// ownerOf names the key that a member belongs to, if that can be found soon. Members are stored
// under a number, and outlast their key until they are swept away.
func (s *search) ownerOf(ctx context.Context, r *replica, member keyspace.Stored) string {
	if owner, known := s.owners[member.Generation]; known {
		return owner
	}
	s.owners[member.Generation] = ""
	start, end := keyspace.RecordsOf(member.Slot)
	for page := 0; page < maxOwnerPages && len(start) > 0; page++ {
		reply, _ := r.ask(ctx, api.ReadCopy, digest.Range{Start: start, End: end}) // a failure leaves the key unnamed
		for _, record := range reply.Records {
			if stored := keyspace.Inspect(record.Key, record.Value); stored.Generation == member.Generation {
				s.owners[member.Generation] = excerpt(stored.Key, 0)
				return s.owners[member.Generation]
			}
		}
		start = reply.Next
	}
	return ""
}
