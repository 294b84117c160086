package osfs

import "unsafe"

// BlockBytes is the alignment that direct reads and writes need.
const BlockBytes = 4096

// RoundUp returns the least multiple of a unit that is no less than n.
func RoundUp(n, unit int) int { return (n + unit - 1) / unit * unit }

// AlignedBuffer returns an empty buffer that begins at a multiple of BlockBytes.
func AlignedBuffer(capacity int) []byte {
	b := make([]byte, capacity+BlockBytes)
	skip := -uintptr(unsafe.Pointer(unsafe.SliceData(b))) % BlockBytes
	return b[skip : skip : skip+uintptr(capacity)]
}
