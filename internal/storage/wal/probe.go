package wal

// These let a test of the store stage a fault at an exact point of the log's work.

// NextSegment reports whether the next segment has been asked for, and whether it is open.
func (l *Log) NextSegment() (asked, open bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.nextAsked, l.next != nil
}

// Filled is how much of the present segment's size has been used.
func (l *Log) Filled() int64 { return l.filledBytes.Load() }

// Busy reports whether a call holds the log, as a write does while it waits for space.
func (l *Log) Busy() bool {
	if !l.mu.TryLock() {
		return true
	}
	l.mu.Unlock()
	return false
}

// LastFrameAt returns where the last sound frame of a segment begins.
func LastFrameAt(content []byte, segment uint64) (offset int) {
	frames, _ := parseSegment(content, segment, 0)
	for _, f := range frames[:max(0, len(frames)-1)] {
		offset += frameHeaderBytes + len(f.payload)
	}
	return offset
}
