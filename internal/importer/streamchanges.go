package importer

// canPatchStream says whether the target's stream can become the wanted one. Entries can be added only at
// the end, and only those that exist can be made pending.
func (e editor) canPatchStream() bool {
	have, want := e.have.stream, e.want.stream
	if want.lastID < have.lastID || want.maxDeleted < have.maxDeleted {
		return false
	}
	kept := false
	for p := range join(e.have.items.cursor(), e.want.items.cursor()) {
		// An entry that is deleted, and not trimmed, leaves a greatest deleted ID that XSETID cannot clear.
		if p.wanted && p.have != p.want && p.name <= have.lastID || !p.wanted && kept && want.maxDeleted == zeroID {
			return false
		}
		kept = kept || p.wanted
	}
	exists := e.have.items.finder()
	for p := range e.deliveryChanges {
		if id := p.name[:idSize]; p.wanted && id <= have.lastID && !exists(id) {
			return false
		}
	}
	return true
}

// deliveryChanges gives the deliveries that differ, in order of ID.
func (e editor) deliveryChanges(yield func(pair) bool) {
	have, want := &e.have.stream.pending, &e.want.stream.pending
	have.sortByName()
	want.sortByName()
	for p := range join(have.cursor(), want.cursor()) {
		if p.isHeld && p.wanted {
			was, is := deliveryOf(p.have), deliveryOf(p.want)
			if was.consumer == is.consumer && was.count == is.count && max(was.time-is.time, is.time-was.time) < clockSlack.Milliseconds() {
				continue
			}
		}
		if !yield(p) {
			return
		}
	}
}

func (e editor) editStream() {
	if e.have.absent() {
		// Only a group can make a stream that never had an entry.
		e.emit(command{"XGROUP", "CREATE", e.key, "import", "0", "MKSTREAM"})
		e.emit(command{"XGROUP", "DESTROY", e.key, "import"})
		e.have = &value{kind: "stream", stream: newStream()}
	}
	want, length := e.want.stream, e.want.items.count
	e.appendEntries()
	e.addGroups()
	for p := range e.deliveryChanges {
		if p.wanted {
			d := deliveryOf(p.want)
			e.emit(command{"XCLAIM", e.key, d.group, d.consumer, 0, idText(d.id), "TIME", d.time, "RETRYCOUNT", d.count, "FORCE", "JUSTID"})
		} else if d := deliveryOf(p.have); want.groups[d.group] != nil {
			e.emit(command{"XACK", e.key, d.group, idText(d.id)})
		}
	}
	e.removeGroups()
	e.removeEntries()
	e.emit(command{"XTRIM", e.key, "MAXLEN", length})
	e.emit(command{"XSETID", e.key, idText(want.lastID), "ENTRIESADDED", want.added, "MAXDELETEDID", idText(want.maxDeleted)})
}

// newEntries gives what lies beyond the end of the target's stream. An entry may be gone and still pending.
// XCLAIM needs it to exist, so it comes too, as a pair that is not wanted.
func (e editor) newEntries(yield func(pair) bool) {
	e.want.stream.pending.sortByName()
	deliveries, last := e.want.stream.pending.cursor(), ""
	pendingIDs := func() (item, bool) {
		for i := range deliveries.rest {
			if i.name[:idSize] != last {
				last = i.name[:idSize]
				return item{name: last}, true
			}
		}
		return item{}, false
	}
	join(pendingIDs, e.want.items.cursor())(func(p pair) bool { return p.name <= e.have.stream.lastID || yield(p) })
}

func (e editor) appendEntries() {
	for p := range e.newEntries {
		if p.wanted {
			e.emit(appendFields(command{"XADD", e.key, idText(p.name)}, p.want.text))
		} else {
			e.emit(command{"XADD", e.key, idText(p.name), "", ""})
		}
	}
}

// removeEntries leaves those at the front to be trimmed.
func (e editor) removeEntries() {
	first, some := e.want.items.cursor()()
	remove := func(p pair) bool {
		if !p.wanted && p.name > first.name {
			e.emit(command{"XDEL", e.key, idText(p.name)})
		}
		return true
	}
	if some {
		join(e.have.items.cursor(), e.want.items.cursor())(remove)
		e.newEntries(remove)
	}
}

func (e editor) addGroups() {
	for name, g := range e.want.stream.groups {
		verb, was := "SETID", e.have.stream.groups[name]
		if was == nil {
			verb, was = "CREATE", new(consumerGroup)
		}
		e.emit(command{"XGROUP", verb, e.key, name, idText(g.lastID), "ENTRIESREAD", g.read})
		for consumer := range g.consumers {
			if !was.consumers[consumer] {
				e.emit(command{"XGROUP", "CREATECONSUMER", e.key, name, consumer})
			}
		}
	}
}

// removeGroups also removes consumers, who by now have nothing pending.
func (e editor) removeGroups() {
	for name, was := range e.have.stream.groups {
		g := e.want.stream.groups[name]
		if g == nil {
			e.emit(command{"XGROUP", "DESTROY", e.key, name})
			continue
		}
		for consumer := range was.consumers {
			if !g.consumers[consumer] {
				e.emit(command{"XGROUP", "DELCONSUMER", e.key, name, consumer})
			}
		}
	}
}
