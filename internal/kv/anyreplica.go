package kv

// SuitsFollower reports whether the request is a read that any replica can answer from its data.
// Messages and the notes of who looks at a key are only in the leader's memory. A WATCH of an absent key
// takes the version of the whole group, and an old one could abort its transaction for a write to another key.
func (r *Request) SuitsFollower() bool {
	name, _ := cutItem(r.Body)
	return !r.Write && r.Scope != WholeGroup && string(name) != watchSpec.Name && !r.IsLook() && !r.IsForBoard()
}
