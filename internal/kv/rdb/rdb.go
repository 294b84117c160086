// Package rdb writes and reads the payloads of DUMP and RESTORE, in the format of Redis and Valkey.
//
// Every replica runs Read on a client's bytes, so what it accepts and what it charges can change only with a level.
// That is why it shares nothing with the reader of files in package importer, which follows each new release.
package rdb

import (
	"encoding/binary"
	"math"
)

// Kind is a payload's first byte.
type Kind byte

// Writer uses these plain forms, which every server since Redis 5 reads. Read also gives them for the packed ones.
const (
	String    Kind = 0
	List      Kind = 1
	Set       Kind = 2
	Hash      Kind = 4
	SortedSet Kind = 5
)

const (
	version    = 9
	footerSize = 2 + 8 // the version and the checksum
)

// A Writer makes one payload.
type Writer struct{ payload []byte }

// Begin takes the number of elements, or of pairs.
func (w *Writer) Begin(kind Kind, count int64) {
	if w.payload = []byte{byte(kind)}; kind != String {
		w.addLength(count)
	}
}

func (w *Writer) addLength(n int64) {
	switch {
	case n < 1<<6:
		w.payload = append(w.payload, byte(n))
	case n < 1<<14:
		w.payload = append(w.payload, 0x40|byte(n>>8), byte(n))
	default:
		w.payload = binary.BigEndian.AppendUint32(append(w.payload, 0x80), uint32(n))
	}
}

// Add adds an element.
func (w *Writer) Add(element []byte) {
	w.addLength(int64(len(element)))
	w.payload = append(w.payload, element...)
}

// AddScore follows the Add of a sorted set's member.
func (w *Writer) AddScore(score float64) {
	w.payload = binary.LittleEndian.AppendUint64(w.payload, math.Float64bits(score))
}

// Len is the size so far.
func (w *Writer) Len() int { return len(w.payload) }

// End returns the payload.
func (w *Writer) End() []byte { return Seal(w.payload) }

// Seal adds a version and a checksum.
func Seal(body []byte) []byte {
	body = binary.LittleEndian.AppendUint16(body, version)
	return binary.LittleEndian.AppendUint64(body, checksum(body))
}

var crcTable = func() (table [256]uint64) {
	const jones = 0x95ac9329ac4bc9b5
	for i := range table {
		crc := uint64(i)
		for range 8 {
			crc = crc>>1 ^ jones*(crc&1)
		}
		table[i] = crc
	}
	return table
}()

func checksum(data []byte) (crc uint64) {
	for _, b := range data {
		crc = crcTable[byte(crc)^b] ^ crc>>8
	}
	return crc
}
