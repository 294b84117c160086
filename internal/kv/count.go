package kv

// KeyCount returns how many keys the machine holds, including those that have expired and are not yet swept.
func (m *Machine) KeyCount() int64 { return m.state.keys.Keys }
