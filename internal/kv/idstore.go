package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
	"slices"
	"sync"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// A row for each request ID would double the rows that writes make. So from the sixth level on an ID that is dated near the log's
// clock is added to a page: the shallowest of its date's that is not full. Any other ID gets a row, as does one whose reply is long.
//
// The pages of those dates are open: all of them are in memory, and reach the store as they fill, as they close, or at Save.
// Their content follows from the log alone, so after Save every replica has the same. See journal/id-pages.md.
const (
	// idPageBytes makes a page full. It bounds the search for an ID.
	idPageBytes = 8 << 10
	// openMilli is how far from the log's clock the dates of open pages reach.
	openMilli = 4096
)

var errSpoiltIDs = errors.New("kv: a page of request IDs has changed in memory; start the node again, and test the machine's memory")

// idStore is a Store in which each request ID seems to have a row, except that a scan meets the pages.
// An ID that may be in a page must never be deleted by itself, or given another value.
type idStore struct {
	Store
	client, internal storedIDs
}

func newIDStore(store Store, clientEnd, internalEnd int64) idStore {
	return idStore{
		Store:    store,
		client:   storedIDs{space: keyspace.SpaceClientID, rows: newLatestDates(clientEnd)},
		internal: storedIDs{space: keyspace.SpaceInternalID, rows: newLatestDates(internalEnd)},
	}
}

func isIDKey(key []byte) bool { return len(key) == keyspace.IDKeySize && keyspace.IsIDSpace(key) }

// idsAt returns the IDs of a key's space, or nil if it has other things.
func (s *idStore) idsAt(key []byte) *storedIDs {
	switch {
	case !keyspace.IsIDSpace(key):
		return nil
	case key[0] == keyspace.SpaceClientID:
		return &s.client
	}
	return &s.internal
}

func (s *idStore) Get(key []byte) (value []byte, found bool, err error) {
	if isIDKey(key) {
		return s.idsAt(key).get(s.Store, key)
	}
	return s.Store.Get(key)
}

func (s *idStore) Set(key, value []byte) {
	if isIDKey(key) {
		s.idsAt(key).set(s.Store, key, value)
	} else {
		s.Store.Set(key, value)
	}
}

func (s *idStore) DeleteRange(start, end []byte) {
	if ids := s.idsAt(start); ids != nil {
		ids.forgetPages(start, end)
	}
	s.Store.DeleteRange(start, end)
}

// Scan takes a range that is within one space of IDs, or else has none.
func (s *idStore) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if ids := s.idsAt(start); ids != nil {
		ids.save(s.Store)
	}
	return s.Store.Scan(start, end, visit)
}

// storedIDs knows where the IDs of one space are.
type storedIDs struct {
	space byte
	// rows knows of the IDs that are in no page.
	rows latestDates

	paged bool
	// Pages are open for the dates from one up to another. Those of earlier dates are only in the store, and there are none of later ones.
	from, until int64
	open        []*openPage // of depth 0, in order of date
	spoilt      bool        // one has failed its checksum
	key         []byte      // of a page, for the next call to the store
}

// openPage may be empty, and is then not stored.
type openPage struct {
	last    int64 // of its dates
	depth   int
	records keyspace.IDPage
	sum     uint32 // of records
	saved   bool
	deeper  *[keyspace.IDPageFanout]*openPage
	// filter has four bits set for each ID, so that a new one seldom needs a search.
	filter [64]uint64
}

var (
	sparePages = sync.Pool{New: func() any { return new(openPage) }}
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func newOpenPage(date int64, depth int) *openPage {
	p := sparePages.Get().(*openPage)
	_, last := keyspace.IDPageDates(date, depth)
	*p = openPage{last: last, depth: depth, records: p.records[:0], saved: true}
	return p
}

// filterBits returns the place of an ID in a page's filter.
func filterBits(key []byte) (word, mask uint64) {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(key[1:])^0x9e3779b97f4a7c15, binary.LittleEndian.Uint64(key[9:])^0xbf58476d1ce4e5b9)
	hash := (high ^ low) * 0x94d049bb133111eb
	return hash >> 58, 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63) | 1<<(hash>>34&63)
}

// placeBelow returns where a page keeps the next deeper one of a date.
func (p *openPage) placeBelow(date int64) **openPage {
	first, last := keyspace.IDPageDates(date, p.depth+1)
	return &p.deeper[uint64(date)>>bits.Len64(uint64(last-first))%keyspace.IDPageFanout]
}

// below returns the next deeper page of a date, and makes it if need be.
func (p *openPage) below(date int64) *openPage {
	if p.deeper == nil {
		p.deeper = new([keyspace.IDPageFanout]*openPage)
	}
	place := p.placeBelow(date)
	if *place == nil {
		*place = newOpenPage(date, p.depth+1)
	}
	return *place
}

// each visits the pages below one, and then that.
func (p *openPage) each(visit func(*openPage)) {
	for i := 0; p.deeper != nil && i < len(p.deeper); i++ {
		if p.deeper[i] != nil {
			p.deeper[i].each(visit)
		}
	}
	visit(p)
}

func (p *openPage) add(key, value []byte) {
	before := len(p.records)
	word, mask := filterBits(key)
	p.records, p.saved = p.records.Append(key, value), false
	p.sum, p.filter[word] = crc32.Update(p.sum, castagnoli, p.records[before:]), p.filter[word]|mask
}

// locate returns where the shallowest page of a date is among the open ones, or belongs.
func (s *storedIDs) locate(date int64) (at int, found bool) {
	_, last := keyspace.IDPageDates(date, 0)
	for at = len(s.open); at > 0 && s.open[at-1].last >= last; {
		at--
	}
	return at, at < len(s.open) && s.open[at].last == last
}

// top returns the shallowest page of a date, and makes it if need be.
func (s *storedIDs) top(date int64) *openPage {
	at, found := s.locate(date)
	if !found {
		s.open = slices.Insert(s.open, at, newOpenPage(date, 0))
	}
	return s.open[at]
}

func (s *storedIDs) set(store Store, key, value []byte) {
	id := ID(key[1:])
	if date := id.date(); s.paged && s.from <= date && date < s.until && len(value) <= keyspace.MaxPagedValue && !id.isOfRounds() {
		p := s.top(date)
		for len(p.records) >= idPageBytes && p.depth+1 < keyspace.IDPageDepths {
			p = p.below(date)
		}
		if len(p.records) < idPageBytes {
			if p.add(key, value); len(p.records) >= idPageBytes {
				s.savePage(store, p)
			}
			return
		}
	}
	s.rows.add(id)
	store.Set(key, value)
}

// keyReader is the part of a Store that finding an ID needs.
type keyReader interface {
	Get(key []byte) (value []byte, found bool, err error)
}

func (s *storedIDs) get(store keyReader, key []byte) (value []byte, found bool, err error) {
	id := ID(key[1:])
	switch {
	case !s.paged:
	case id.date() >= s.from:
		value, found, err = s.findInOpenPages(id.date(), key)
	default:
		value, found, err = s.findInClosedPages(store, id.date(), key)
	}
	if found || err != nil || !s.rows.mayHold(id) {
		return value, found, err
	}
	if value, found, err = store.Get(key); !found && err == nil {
		s.rows.noteMiss()
	}
	return value, found, err
}

func (s *storedIDs) findInOpenPages(date int64, key []byte) (value []byte, found bool, err error) {
	at, isOpen := s.locate(date)
	if !isOpen {
		return nil, false, nil
	}
	word, mask := filterBits(key)
	for p := s.open[at]; p != nil; p = *p.placeBelow(date) {
		if p.filter[word]&mask == mask {
			if !s.isSound(p) {
				return nil, false, errSpoiltIDs
			}
			value, found, err = p.records.Find(key)
		}
		if found || err != nil || p.deeper == nil {
			break
		}
	}
	return value, found, err
}

// findInClosedPages does not stop at a page that has room, since a salvage may have lost one that was full.
func (s *storedIDs) findInClosedPages(store keyReader, date int64, key []byte) (value []byte, found bool, err error) {
	for depth := 0; depth < keyspace.IDPageDepths && !found && err == nil; depth++ {
		var page keyspace.IDPage
		if page, _, err = store.Get(s.pageKey(date, depth)); err == nil {
			value, found, err = page.Find(key)
		}
	}
	return value, found, err
}

func (s *storedIDs) pageKey(date int64, depth int) []byte {
	s.key = keyspace.AppendIDPageKey(s.key[:0], s.space, date, depth)
	return s.key
}

func (s *storedIDs) isSound(p *openPage) bool {
	s.spoilt = s.spoilt || crc32.Checksum(p.records, castagnoli) != p.sum
	return !s.spoilt
}

func (s *storedIDs) savePage(store Store, p *openPage) {
	if !p.saved && s.isSound(p) {
		store.Set(s.pageKey(p.last, p.depth), p.records)
		p.saved = true
	}
}

func (s *storedIDs) save(store Store) {
	for _, top := range s.open {
		top.each(func(p *openPage) { s.savePage(store, p) })
	}
}

// follow opens the pages of the dates that are near the log's clock, and closes those that it has left behind.
func (s *storedIDs) follow(store Store, clock int64) {
	before := s.from
	s.from, _ = keyspace.IDPageDates(max(0, clock-openMilli), 0)
	s.until, s.paged = clock+openMilli, true
	for s.from > before && len(s.open) > 0 && s.open[0].last < s.from {
		s.open[0].each(func(closing *openPage) {
			s.savePage(store, closing)
			closing.deeper = nil
			sparePages.Put(closing)
		})
		s.open = slices.Delete(s.open, 0, 1)
	}
}

// load reads the open pages, given a date after those of all that is stored.
func (s *storedIDs) load(store Store, clock, end int64) error {
	s.follow(store, clock)
	_, last := keyspace.IDPageDates(s.until, 0)
	if end <= s.from {
		return nil
	}
	sound := true
	err := store.Scan(keyspace.IDsFrom(s.space, s.from), keyspace.IDsFrom(s.space, last+1), func(key, value []byte) bool {
		if keyspace.IsIDPage(key) {
			sound = s.loadPage(key, value)
		}
		return sound
	})
	if !sound {
		return keyspace.ErrCorrupt
	}
	return err
}

func (s *storedIDs) loadPage(pageKey []byte, records keyspace.IDPage) (sound bool) {
	date, depth := keyspace.IDDate(pageKey), keyspace.IDPageDepth(pageKey)
	if depth >= keyspace.IDPageDepths || !records.IsSound() {
		return false
	}
	p := s.top(date)
	for range depth {
		p = p.below(date)
	}
	for key, value := range records.Pairs(pageKey) {
		p.add(key, value)
	}
	p.saved = true
	return true
}

// forgetPages empties the open pages that a range delete takes from the store.
func (s *storedIDs) forgetPages(start, end []byte) {
	for _, top := range s.open {
		top.each(func(p *openPage) {
			if key := s.pageKey(p.last, p.depth); bytes.Compare(start, key) <= 0 && bytes.Compare(key, end) < 0 {
				*p = openPage{last: p.last, depth: p.depth, deeper: p.deeper, saved: true}
			}
		})
	}
}
