package importer

import "cmp"

func (f *rdbReader) id() string    { return streamID(f.length(), f.length()) }
func (f *rdbReader) rawID() string { return cmp.Or(f.raw(idSize), zeroID) }

func (f *rdbReader) readStream(kind byte) {
	s := newStream()
	f.value.stream = s
	for range f.counted {
		f.readStreamNode()
	}
	s.added, s.lastID = int64(f.length()), f.id()
	if kind >= typeStream2 {
		_, s.maxDeleted, s.added = f.id(), f.id(), int64(f.length())
	}
	for range f.counted {
		f.readGroup(kind)
	}
	if kind < typeStream4 {
		return
	}
	// What Redis remembers of producers, to drop their repeats, is left behind.
	_, _ = f.length(), f.length()
	for range f.counted {
		f.textUpTo(0)
		for range f.counted {
			f.textUpTo(0)
			f.id()
		}
	}
	_, _ = f.length(), f.length()
}

// readStreamNode reads one listpack of entries.
func (f *rdbReader) readStreamNode() {
	const deleted, sameFields = 1, 2

	f.length() // of the ID
	baseTime, baseSequence := halves(f.rawID())
	cells := f.listpack()
	if !cells.more() {
		return
	}
	next := cells.next
	several := func(count int64) (taken []string) {
		for ; count > 0 && f.err == nil; count-- {
			taken = append(taken, next())
		}
		return taken
	}
	several(2) // the counts of live and of deleted entries
	sharedNames := several(f.integer(next()))
	next() // an end mark
	for cells.more() {
		flags := f.integer(next())
		id := streamID(baseTime+uint64(f.integer(next())), baseSequence+uint64(f.integer(next())))
		var fields []string
		if flags&sameFields == 0 {
			fields = several(2 * f.integer(next()))
		} else {
			for _, name := range sharedNames {
				fields = append(fields, name, next())
			}
		}
		next() // the entry's number of cells
		if flags&deleted == 0 {
			f.value.addEntry(id, fields, f.spillDir)
		}
	}
}

// readGroup joins a group's deliveries with their owners, which the file lists apart.
func (f *rdbReader) readGroup(kind byte) {
	name, lastID, read := f.element(), f.id(), int64(-1)
	if kind >= typeStream2 {
		read = int64(f.length())
	}
	s := f.value.stream
	g := s.addGroup(name, lastID, read)
	deliveries, owners := &value{kind: "hash", flaw: f.value.flaw}, &value{kind: "hash", flaw: f.value.flaw}
	defer deliveries.discard()
	defer owners.discard()
	for range f.counted {
		deliveries.add(item{name: f.rawID(), text: streamID(f.fixed(8), f.length())}, f.spillDir)
	}
	for range f.counted {
		consumer := f.element()
		g.consumers[consumer] = true
		if f.skip(8); kind >= typeStream3 { // when it was last seen, and last active
			f.skip(8)
		}
		for range f.counted {
			owners.add(item{name: f.rawID(), text: consumer}, f.spillDir)
		}
	}
	if kind >= typeStream5 {
		f.skip(idSize * f.length()) // those that have no owner
	}
	deliveries.items.sortByName()
	owners.items.sortByName()
	for p := range join(owners.items.cursor(), deliveries.items.cursor()) {
		if p.wanted {
			time, count := halves(p.want.text)
			s.addDelivery(delivery{p.name, name, p.have.text, int64(time), int64(count)}, f.spillDir)
		}
	}
	f.fail(cmp.Or(deliveries.failure(), owners.failure()))
}
