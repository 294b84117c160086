package importer

import (
	"cmp"
	"encoding/binary"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// The target's limits, from docs/commands.md.
const (
	maxKey       = 4 << 10
	maxElement   = 1 << 20
	maxEntry     = 4 << 20
	maxArguments = 1 << 16
)

const tooLong = "it holds a string or element of over 1 MiB"

// A value is all that a key holds. The zero value is an absent key.
type value struct {
	kind     string // as TYPE gives it
	deadline int64  // in Unix milliseconds, or 0
	items    items  // a string has one
	stream   *stream
	flaw     string // why it was not read whole, if it was not
	unread   error  // a server's refusal to give a part of it
	paged    bool   // it took more than one scan to read
	estimate int    // a server's, of its bytes
	sum      uint64 // the digest of its contents, if that is known and none of them expires
}

func (v *value) absent() bool { return v.kind == "" }

func (v *value) unordered() bool { return v.kind == "hash" || v.kind == "set" || v.kind == "zset" }

// add takes one more item. A value that grows large is kept in dir.
func (v *value) add(i item, dir string) {
	if max(len(i.name), len(i.text)) > maxElement && v.kind != "stream" {
		v.flaw = tooLong
	}
	if v.flaw != "" {
		return
	}
	if v.items.add(i); v.kind != "string" {
		v.items.spillIfFull(dir, v.unordered())
	}
}

func (v *value) spills() (contents, deliveries *spill) {
	if v.stream != nil {
		deliveries = v.stream.pending.spill
	}
	return v.items.spill, deliveries
}

func (v *value) large() bool { return cmp.Or(v.spills()) != nil }

// failure must be checked before acting on anything that was worked out from the value.
func (v *value) failure() error {
	contents, deliveries := v.spills()
	return cmp.Or(contents.failure(), deliveries.failure())
}

// discard frees the value's memory and files, and leaves it absent.
func (v *value) discard() {
	contents, deliveries := v.spills()
	contents.close()
	deliveries.close()
	*v = value{}
}

// weight is roughly the memory that the value takes, or will take when it is read.
func (v *value) weight() int {
	if v.large() {
		return heldBytes
	}
	bytes := 128 + v.items.bytes + v.estimate
	if v.stream != nil {
		bytes += v.stream.pending.bytes
	}
	return min(bytes, heldBytes)
}

// scoreText gives one spelling to each score. Redis keeps the sign of zero only in large sets, so it is dropped.
func scoreText(score float64) string {
	if score == 0 {
		return "0"
	}
	return strconv.FormatFloat(score, 'g', -1, 64)
}

func respell(score string) string {
	if parsed, err := strconv.ParseFloat(score, 64); err == nil {
		return scoreText(parsed)
	}
	return score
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
func (v *value) digest() uint64 { return v.digestOfItemsAfter(0) }

// digestAt covers what will be left of the value at a time.
func (v *value) digestAt(when int64) uint64 {
	if v.deadline != 0 && v.deadline <= when {
		return 0
	}
	return v.digestOfItemsAfter(when)
}

func (v *value) digestOfItemsAfter(when int64) uint64 {
	sum := v.sum
	if sum == 0 {
		if sum = v.sumItemsAfter(when); v.items.lastToLive == nil {
			v.sum = sum
		}
	}
	return v.digestOfSum(sum)
}

func (v *value) digestOfSum(sum uint64) uint64 {
	if sum == 0 {
		return 0 // an empty collection is an absent key
	}
	return hashOf(sum+uint64(v.deadline), v.kind)
}

func (v *value) sumItemsAfter(when int64) (sum uint64) {
	for i := range v.items.all {
		switch {
		case i.expires() && i.deadline <= when:
		case v.kind == "list":
			sum = hashOf(sum, i.text)
		default:
			sum += i.digest()
		}
	}
	if v.stream != nil {
		sum += v.stream.digest()
	}
	return sum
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
	}
	return v.flaw
}
