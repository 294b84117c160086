package keyspace

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// At the fifth level, the outbox holds numbered notices. Each has a key for its contents, and is listed with its age in one of a fixed
// set of buckets. So all can be found without a range read, which would pass every notice that has been deleted.

// NoticeBuckets is part of the stored format.
const NoticeBuckets = 256

const (
	noticesHead    = 'h' // how many notices have been numbered, and how many there are
	noticeBucket   = 'b' // its number: the number and the age of each of its notices
	noticeContents = 'c' // a notice's number: its contents

	listedSize = 8 + 1
)

var noticesHeadKey = []byte{SpaceOutbox, noticesHead}

func bucketKey(number uint64) []byte {
	return []byte{SpaceOutbox, noticeBucket, byte(number % NoticeBuckets)}
}

func contentsKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{SpaceOutbox, noticeContents}, number)
}

// Notices is the counts of a group's notices, while a request changes them. Close stores them.
type Notices struct {
	view            *View
	numbered, count int64
}

// CountNotices reads how many a store's outbox has.
func CountNotices(store Store) (count int64, err error) {
	stored, found, err := store.Get(noticesHeadKey)
	if _, ok := readNumbers(stored, new(int64), &count); err == nil && found && !ok {
		err = ErrCorrupt
	}
	return count, err
}

// Notices opens the group's. It outlasts a Flush, and stays with the group when slots move.
func (v *View) Notices() Notices {
	o := Notices{view: v}
	stored, found := v.get(noticesHeadKey)
	if _, ok := readNumbers(stored, &o.numbered, &o.count); found && !ok {
		v.Fail(ErrCorrupt)
	}
	return o
}

// Close must follow Put, Remove and NextNumber.
func (o *Notices) Close() { o.view.set(noticesHeadKey, appendNumbers(nil, o.numbered, o.count)) }

// IsEmpty reports whether it has no notice.
func (o *Notices) IsEmpty() bool { return o.count == 0 }

// NextNumber returns one that it has never returned. They count up from 1.
func (o *Notices) NextNumber() uint64 {
	o.numbered++
	return uint64(o.numbered)
}

// list returns a copy of a notice's bucket.
func (o *Notices) list(number uint64) []byte {
	stored, _ := o.view.get(bucketKey(number))
	if len(stored)%listedSize != 0 {
		o.view.Fail(ErrCorrupt)
		return nil
	}
	return bytes.Clone(stored)
}

// find returns a notice's bucket, and its offset there. That is the bucket's length if it is absent.
func (o *Notices) find(number uint64) (list []byte, at int) {
	list = o.list(number)
	for at < len(list) && binary.BigEndian.Uint64(list[at:]) != number {
		at += listedSize
	}
	return list, at
}

// Put adds or replaces a notice. Its age is then zero.
func (o *Notices) Put(number uint64, contents []byte) {
	list, at := o.find(number)
	if at == len(list) {
		list, o.count = append(binary.BigEndian.AppendUint64(list, number), 0), o.count+1
	}
	list[at+listedSize-1] = 0
	o.view.set(bucketKey(number), list)
	o.view.set(contentsKey(number), contents)
}

// Renew sets a notice's age to zero, if it is there.
func (o *Notices) Renew(number uint64) {
	if list, at := o.find(number); at < len(list) && list[at+listedSize-1] != 0 {
		list[at+listedSize-1] = 0
		o.view.set(bucketKey(number), list)
	}
}

// Remove takes a notice out, if it is there.
func (o *Notices) Remove(number uint64) {
	list, at := o.find(number)
	if at == len(list) {
		return
	}
	if list = slices.Delete(list, at, at+listedSize); len(list) > 0 {
		o.view.set(bucketKey(number), list)
	} else {
		o.view.delete(bucketKey(number))
	}
	o.view.delete(contentsKey(number))
	o.count--
}

// Contents returns a notice's, which are valid until the next call.
func (o *Notices) Contents(number uint64) []byte {
	contents, _ := o.view.get(contentsKey(number))
	return contents
}

// Age gives each notice the age that next returns for it.
func (o *Notices) Age(next func(number uint64, age uint8) uint8) {
	for bucket := range uint64(NoticeBuckets) {
		list := o.list(bucket)
		for listed := range slices.Chunk(list, listedSize) {
			listed[listedSize-1] = next(binary.BigEndian.Uint64(listed), listed[listedSize-1])
		}
		if len(list) > 0 {
			o.view.set(bucketKey(bucket), list)
		}
	}
}
