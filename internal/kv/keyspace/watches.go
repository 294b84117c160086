package keyspace

import (
	"bytes"
	"encoding/binary"
)

func (v *View) watchesKey(slot uint16) []byte {
	v.key = binary.BigEndian.AppendUint16(append(v.key[:0], SpaceWatches), slot)
	return v.key
}

// Watches returns a copy of what SetWatches last stored for a slot.
func (v *View) Watches(slot uint16) []byte {
	stored, _ := v.get(v.watchesKey(slot))
	return bytes.Clone(stored)
}

// SetWatches stores the notes of a slot's open watches. They outlast a Flush, as the watches do.
func (v *View) SetWatches(slot uint16, notes []byte) {
	if len(notes) == 0 {
		v.delete(v.watchesKey(slot))
	} else {
		v.set(v.watchesKey(slot), notes)
	}
}
