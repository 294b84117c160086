package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"strconv"

	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/resp"
)

// A score is a float64. Go may fuse a product with a sum on some processors, which rounds once
// and not twice. So every product of scores is wrapped in float64(), which forbids that.

const scoreSize = 8

// scoreOrder maps scores to integers of the same order. The two zeros are one score.
func scoreOrder(score float64) uint64 {
	if score < 0 {
		return ^math.Float64bits(score)
	}
	return math.Float64bits(score) | 1<<63
}

func appendScore(b []byte, score float64) []byte {
	return binary.BigEndian.AppendUint64(b, scoreOrder(score))
}

func decodeScore(b []byte) float64 {
	order := binary.BigEndian.Uint64(b)
	if order>>63 == 0 {
		return math.Float64frombits(^order)
	}
	return math.Float64frombits(order &^ (1 << 63))
}

// readDouble is C's strtod, for text that must be all number. A number that is too large or too
// small to hold comes back as infinity or zero, and not inRange.
func (x *execution) readDouble(text []byte) (f float64, ok, inRange bool) {
	x.charge(work.PriceScore + len(text)*work.PriceDigit)
	f, ok, inRange, price := strtod(text)
	if price > 0 {
		x.charge(price)
	}
	return f, ok, inRange
}

// strtod also returns the price of the work, beyond that of any number of its length.
func strtod(text []byte) (f float64, ok, inRange bool, price int) {
	digits, exponentMarks := bytes.TrimLeft(text, "+-"), "eE"
	if len(digits) > 2 && is(digits[:2], "0x") {
		if exponentMarks = "pP"; !bytes.ContainsAny(digits, exponentMarks) {
			text = append(text[:len(text):len(text)], "p0"...)
		}
	}
	f, err := strconv.ParseFloat(string(text), 64)
	if err != nil && !errors.Is(err, strconv.ErrRange) || math.IsNaN(f) || bytes.IndexByte(text, '_') >= 0 {
		return 0, false, false, 0
	}
	if end := bytes.IndexAny(digits, exponentMarks); end >= 0 {
		digits = digits[:end]
	}
	inRange = err == nil && (f != 0 || len(bytes.Trim(digits, "0.xX")) == 0)
	const easyDigits, leastNormal = 19, 0x1p-1022
	if !inRange || f != 0 && math.Abs(f) < leastNormal {
		price = work.PriceHardScore
	} else if len(digits) > easyDigits+len(".") {
		price = work.PriceFloat
	}
	return f, true, inRange, price
}

// parseScore takes what Redis takes for a double, and otherwise returns the given error.
func (x *execution) parseScore(text []byte, otherwise error) (float64, error) {
	if f, ok, inRange := x.readDouble(text); ok && inRange {
		return f, nil
	}
	return 0, otherwise
}

// formatScore is C's %.17g, as in Redis 7.0. The text is valid until the next call.
func (x *execution) formatScore(score float64) []byte {
	x.charge(work.PriceScore)
	switch {
	case math.IsInf(score, +1):
		return []byte("inf")
	case math.IsInf(score, -1):
		return []byte("-inf")
	case score == math.Trunc(score) && math.Abs(score) < 1e17:
		return x.formatInteger(int64(score))
	}
	x.edit = strconv.AppendFloat(x.edit[:0], score, 'g', 17, 64)
	return x.edit
}

func (x *execution) score(score float64) error {
	x.reply = resp.AppendDouble(x.reply, x.formatScore(score))
	return nil
}

func (x *execution) scoreOrNull(score float64, found bool) error {
	if found {
		return x.score(score)
	}
	return x.null()
}
