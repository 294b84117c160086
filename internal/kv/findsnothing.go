package kv

// MayFindNothing reports whether the request is a blocking command. Under a client's ID, a try that finds nothing
// leaves no record. Its null is true only of its own place in the log, so no later copy may share it.
func (r *Request) MayFindNothing() bool {
	name, _ := cutItem(r.Body)
	spec := command{name: name}.spec()
	return spec != nil && spec.wait != nil
}
