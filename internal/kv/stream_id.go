package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"strconv"

	"github.com/tarrow/holdfast/internal/kv/tree"
)

// streamID names an entry of a stream.
type streamID struct{ unixMilli, sequence uint64 }

const (
	streamIDSize = 16

	errStreamID replyError = "ERR Invalid stream ID specified as stream command argument"
)

var lastPossibleID = streamID{math.MaxUint64, math.MaxUint64}

func (id streamID) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, id.unixMilli), id.sequence)
}

func cutStreamID(b []byte) (id streamID, rest []byte) {
	tree.Expect(len(b) >= streamIDSize)
	return streamID{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])}, b[streamIDSize:]
}

func (id streamID) appendText(b []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(b, id.unixMilli, 10), '-'), id.sequence, 10)
}

func (id streamID) isAfter(other streamID) bool {
	return cmp.Or(cmp.Compare(id.unixMilli, other.unixMilli), cmp.Compare(id.sequence, other.sequence)) > 0
}

// next takes any ID but the last possible.
func (id streamID) next() streamID {
	if id.sequence++; id.sequence == 0 {
		id.unixMilli++
	}
	return id
}

// parseStreamID takes "ms-sequence", or "ms" alone for that time and the given sequence.
func parseStreamID(text []byte, sequence uint64) (id streamID, err error) {
	const maxText = 127
	number := func(text []byte) uint64 { // as C's strtoull takes it
		n, errNumber := strconv.ParseUint(string(bytes.TrimPrefix(bytes.TrimLeft(text, " "), []byte("+"))), 10, 64)
		if errNumber != nil {
			err = errStreamID
		}
		return n
	}
	if len(text) > maxText {
		return id, errStreamID
	}
	before, after, whole := bytes.Cut(text, []byte("-"))
	if id = (streamID{number(before), sequence}); whole {
		id.sequence = number(after)
	}
	return id, err
}

// parseStreamBound returns the key in a stream's tree that an end of a range comes before.
func parseStreamBound(text []byte, upper bool) (key []byte, err error) {
	id, exclusive := streamID{}, len(text) > 1 && text[0] == '('
	if exclusive {
		text = text[1:]
	}
	switch {
	case string(text) == "-" && !exclusive:
	case string(text) == "+" && !exclusive:
		id = lastPossibleID
	case upper:
		id, err = parseStreamID(text, math.MaxUint64)
	default:
		id, err = parseStreamID(text, 0)
	}
	switch {
	case err != nil:
		return nil, err
	case exclusive && upper && id == streamID{}:
		return nil, replyError("ERR invalid end ID for the interval")
	case exclusive && !upper && id == lastPossibleID:
		return nil, replyError("ERR invalid start ID for the interval")
	case exclusive != upper:
		return id.keyAfter(), nil
	}
	return id.append(nil), nil
}

// keyAfter is above the entry that has the ID, and below any later one.
func (id streamID) keyAfter() []byte { return append(id.append(nil), entryOfFields+1) }
