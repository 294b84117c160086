package importer

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// The target's limits, from docs/commands.md.
const (
	maxKey     = 4 << 10
	maxElement = 1 << 20
)

// A value is all that a key holds. The zero value is an absent key.
type value struct {
	kind     string // as TYPE gives it
	deadline int64  // in Unix milliseconds, or 0
	items    []item // a string has one
	stream   stream
}

// An item is a field and its text, a member and its score if any, or a list's element, which has no name.
type item struct {
	name, text string
	deadline   int64
}

func (i item) expires() bool { return i.deadline != 0 }

func (v *value) absent() bool { return v.kind == "" }

func (v *value) unordered() bool { return v.kind == "hash" || v.kind == "set" || v.kind == "zset" }

// scoreText gives one spelling to each score. Redis keeps the sign of zero only in large sets, so it is dropped.
func scoreText(score float64) string {
	if score == 0 {
		return "0"
	}
	return strconv.FormatFloat(score, 'g', -1, 64)
}

// hashOf continues the hash seed over texts.
func hashOf(seed uint64, texts ...string) uint64 {
	var d xxhash.Digest
	d.ResetWithSeed(seed)
	for _, text := range texts {
		var size [8]byte
		binary.LittleEndian.PutUint64(size[:], uint64(len(text)))
		_, _ = d.Write(size[:]) // a hash takes every write
		_, _ = d.WriteString(text)
	}
	return d.Sum64()
}

// digest is the same for equal values.
func (v *value) digest() uint64 { return v.digestWithout(func(item) bool { return false }) }

// lastingDigest leaves out the fields that expire, so time alone does not change it while the key exists.
func (v *value) lastingDigest() uint64 { return v.digestWithout(item.expires) }

// digestAt covers what will be left of the value at a time.
func (v *value) digestAt(when int64) uint64 {
	if v.deadline != 0 && v.deadline <= when {
		return 0
	}
	return v.digestWithout(func(i item) bool { return i.expires() && i.deadline <= when })
}

func (v *value) digestWithout(omit func(item) bool) uint64 {
	var sum uint64
	for _, i := range v.items {
		switch {
		case omit(i):
		case v.unordered():
			sum += hashOf(uint64(i.deadline), i.name, i.text)
		default:
			sum = hashOf(sum, i.text)
		}
	}
	if v.kind == "stream" {
		sum = v.stream.digest()
	}
	if sum == 0 {
		return 0 // an empty collection is an absent key
	}
	return hashOf(sum+uint64(v.deadline), v.kind)
}

// obstacle says why the target cannot hold the value, if it cannot.
func (v *value) obstacle(key string) string {
	switch {
	case v.absent():
		return ""
	case len(key) > maxKey:
		return "its name is over 4 KiB"
	case !v.unordered() && v.kind != "string" && v.kind != "list" && v.kind != "stream":
		return "Holdfast does not have its type, " + strconv.Quote(v.kind)
	case slices.ContainsFunc(v.items, func(i item) bool { return max(len(i.name), len(i.text)) > maxElement }):
		return "it holds a string or element of over 1 MiB"
	}
	return ""
}
