package guard

// A voter without data supports a leader, but helps it to commit nothing. So it can keep
// one in office that is cut off from the voters that have data, while another could commit with them.

// shortOfData reports whether a leader that has data is in contact with a majority only by counting voters that have none.
func (l *Leadership) shortOfData() bool {
	return !l.self.DataLost && l.majority((*member).TwoWay) && !l.majority(func(m *member) bool { return m.TwoWay() && !m.DataLost })
}

// reachesData is for a follower whose leader is followed by a majority only with voters that have no data.
// It reports whether this replica has timely paths to a majority that has.
func (e *Election) reachesData() bool {
	follows := func(m *member) bool { return m.ID == e.following.Leader || m.Follows.Leader == e.following.Leader }
	short := e.following.Leader != 0 && e.majority(follows) && !e.majority(func(m *member) bool { return follows(m) && !m.DataLost })
	return short && e.preferred() && e.majority(func(m *member) bool { return m.Timely() && !m.DataLost })
}

// checkData hands over to a voter that need not wait for a snapshot, if this leader must.
func (l *Leadership) checkData() {
	var next *member
	for _, m := range l.others {
		if m.ReachesData && l.mayTakeOver(m) && l.shortOfData() {
			next = m
		}
	}
	if l.dataPaths.record(next != nil, l.node.awake, l.node.Timing.Patience) {
		l.HandOver(next.ID, "poor-paths", "too few of the voters in contact have data, and "+l.node.Name(next.ID)+" reaches more")
	}
}
