package importer

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/hdt3213/rdb/crc64jones"
	"github.com/hdt3213/rdb/lzf"
)

// The first bytes of an RDB file's records. Any other is the type of a key.
const (
	opKeyMetadata = 243 // in Redis
	opSlotImport  = 243 // in Valkey
	opSlotInfo    = 244
	opFunction    = 245
	opModuleAux   = 247
	opIdle        = 248
	opFrequency   = 249
	opAux         = 250
	opResize      = 251
	opExpireMs    = 252
	opExpire      = 253
	opSelect      = 254
	opEnd         = 255
)

const headerSize = 9

// The headers of the newest formats that were tried, which are those of Redis 8.8 and Valkey 9.1.
const newestRedisHeader, newestValkeyHeader = "REDIS0014", "VALKEY080"

// indexTypes are the modules' types that keep search indexes, which can be rebuilt from the keys.
var indexTypes = []string{"ft_index0", "scdtype00", "Vk-Search"}

var errUnknownRecord = errors.New("the import does not know this type of record")

// An rdbFile is an open file whose header and checksum are right.
type rdbFile struct {
	file     *os.File
	end      int64 // where the checksum begins
	header   string
	valkey   bool
	arriving []migration // as far as the file has been read
}

func openRDB(path string) (*rdbFile, error) {
	if about, err := os.Stat(path); err == nil && !about.Mode().IsRegular() {
		return nil, fmt.Errorf("%s: it is a directory or a pipe; give an ordinary file, which can be read more than once", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &rdbFile{file: file}
	if err := f.checkEnds(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return f, nil
}

func (f *rdbFile) checkEnds() (err error) {
	f.header, _ = readString(bufio.NewReader(f.file), headerSize) // it is empty if the file is shorter
	if f.valkey = strings.HasPrefix(f.header, "VALKEY"); !f.valkey && (!strings.HasPrefix(f.header, "REDIS") || f.header < "REDIS0005") {
		return errors.New("it is not an RDB file of Valkey, or of Redis 2.6 or later")
	}
	if f.end, err = f.file.Seek(-8, io.SeekEnd); err != nil {
		return err
	}
	var tail [9]byte
	if _, err := f.file.ReadAt(tail[:], f.end-1); err != nil {
		return err
	}
	if tail[0] != opEnd || f.end <= headerSize {
		return errors.New("the file is truncated or damaged: it lacks its end mark")
	}
	sum := crc64jones.New()
	if _, err := io.Copy(sum, io.NewSectionReader(f.file, 0, f.end)); err != nil {
		return err
	}
	if stated := binary.LittleEndian.Uint64(tail[1:]); stated != 0 && stated != sum.Sum64() { // "rdbchecksum no" writes 0
		return errors.New("the file is damaged: its checksum is wrong")
	}
	return nil
}

func (f *rdbFile) isTooNew() bool {
	return f.valkey && f.header > newestValkeyHeader || !f.valkey && f.header > newestRedisHeader
}

// An rdbReader steps through a file's records and their elements, so that no large value is held in memory.
type rdbReader struct {
	*rdbFile
	buffer       *bufio.Reader
	offset       int64
	spillDir     string
	longAgo      int64  // what had expired by then is left out
	value        *value // the one that is being read
	database     int
	stated, keys uint64 // the database's keys, by its own record, and so far
	err          error  // the first one; after it, reads give zeros
}

// read gives take each key of the database that im copies. With checkOnly, their values are left empty.
func (file *rdbFile) read(im *importer, checkOnly bool, take submitter) error {
	f := &rdbReader{rdbFile: file, offset: headerSize, spillDir: im.target.spillDir, value: new(value)}
	// The target refuses request IDs from a clock that is over a minute ahead, so this has passed there too.
	f.longAgo = time.Now().Add(-time.Minute).UnixMilli()
	f.buffer = bufio.NewReaderSize(io.NewSectionReader(f.file, headerSize, f.end-headerSize), 64<<10)
	f.arriving = nil
	for f.err == nil {
		switch op := f.fixed(1); op {
		case opEnd:
			if f.endDatabase(); f.offset == f.end && f.err == nil {
				return nil
			}
			f.fail(errors.New("an end mark comes early"))
		case opSelect:
			f.endDatabase()
			f.database = int(f.length())
		case opExpire:
			f.value.deadline = 1000 * int64(f.fixed(4))
		case opExpireMs:
			f.value.deadline = int64(f.fixed(8))
		case opSlotInfo:
			_, _, _ = f.length(), f.length(), f.length()
		case opResize:
			f.stated, _ = f.length(), f.length()
		case opIdle:
			f.length()
		case opFrequency:
			f.fixed(1)
		case opAux, opModuleAux, opFunction:
			f.readExtra(op, im.report)
		default:
			if op == opSlotImport && f.valkey {
				f.readMigration()
			} else if op == opKeyMetadata {
				f.skipKeyMetadata()
			} else if err := f.offerKey(byte(op), im.takes(f.database), checkOnly, take); err != nil {
				return err
			}
		}
	}
	if errors.Is(f.err, errUnknownRecord) {
		return fmt.Errorf("%s: near byte %d: %w; if a newer server saved the file, import from that server", f.file.Name(), f.offset, f.err)
	}
	return fmt.Errorf("%s: the file is damaged, or its format is too new and it must be imported from a running server: near byte %d: %w", f.file.Name(), f.offset, f.err)
}

// offerKey reads a key's record, and gives it to take if it is wanted. It returns only the errors of take.
func (f *rdbReader) offerKey(kind byte, wanted, checkOnly bool, take submitter) error {
	key, v := f.readKey(kind, checkOnly || !wanted)
	f.keys++
	switch {
	case errors.Is(f.err, errUnknownRecord): // it may be no key at all
		f.err = fmt.Errorf("%w, %d", f.err, kind)
	case f.err != nil:
		f.err = fmt.Errorf("key %.100q of type %d: %w", key, kind, f.err)
	case wanted && !f.isArriving(key):
		return take(key, v)
	}
	v.discard()
	return nil
}

// endDatabase checks a database's keys against its own count of them. Before Redis 5, that took in expired keys that were not saved.
func (f *rdbReader) endDatabase() {
	if f.stated != 0 && f.stated != f.keys && f.header >= "REDIS0009" {
		f.fail(fmt.Errorf("database %d has %d keys, and should have %d", f.database, f.keys, f.stated))
	}
	f.stated, f.keys = 0, 0
}

// readExtra passes over a record that holds no key, and reports what is lost with it.
func (f *rdbReader) readExtra(op uint64, report *report) {
	switch op {
	case opAux:
		name, _ := f.textUpTo(maxKey)
		if text, _ := f.textUpTo(maxKey); name == "aof-base" && text == "1" {
			report.problem("the writes after "+f.file.Name(), "it is only the base of an append-only log; start a server on the log, and import from that")
		}
	case opModuleAux:
		if module := f.skipModule(); !slices.Contains(indexTypes, module) {
			report.problem("the data of the module "+module, "it is kept outside any key")
		}
	case opFunction:
		f.textUpTo(0)
		report.functions()
	}
}

func (f *rdbReader) fail(err error) { f.err = cmp.Or(f.err, err) }

// has says whether size more bytes can be read, and counts them as read.
func (f *rdbReader) has(size uint64) bool {
	if f.err == nil && size > uint64(f.end-f.offset) {
		f.err = errors.New("it runs past the end of the file")
	} else if f.err == nil {
		f.offset += int64(size)
	}
	return f.err == nil
}

func (f *rdbReader) raw(size uint64) (text string) {
	if f.has(size) {
		text, f.err = readString(f.buffer, int(size))
	}
	return text
}

func (f *rdbReader) skip(size uint64) {
	if f.has(size) {
		_, f.err = f.buffer.Discard(int(size))
	}
}

// fixed reads a little-endian number of size bytes.
func (f *rdbReader) fixed(size int) (n uint64) {
	for i := 0; i < size && f.has(1); i++ {
		var b byte
		b, f.err = f.buffer.ReadByte()
		n |= uint64(b) << (8 * i)
	}
	return n
}

func (f *rdbReader) length() uint64 { return f.lengthAfter(f.fixed(1)) }

func (f *rdbReader) lengthAfter(first uint64) uint64 {
	switch {
	case first < 0x40:
		return first
	case first < 0x80:
		return first&0x3f<<8 | f.fixed(1)
	case first == 0x80:
		return bits.ReverseBytes64(f.fixed(4)) >> 32
	case first == 0x81:
		return bits.ReverseBytes64(f.fixed(8))
	}
	f.fail(errors.New("a length has an unknown form"))
	return 0
}

// counted reads a count, and runs a loop's body that often, or until there is an error.
func (f *rdbReader) counted(body func() bool) {
	for count := f.length(); count > 0 && f.err == nil && body(); count-- {
	}
}

// textUpTo reads a string, or skips one that is over limit bytes long.
func (f *rdbReader) textUpTo(limit uint64) (_ string, fits bool) {
	const asInteger, compressed = 0xc0, 0xc3
	first := f.fixed(1)
	if first >= asInteger && first < compressed {
		size := 1 << (first - asInteger)
		return signedText(f.fixed(size), 8*uint64(size)), true
	}
	var stored, size uint64
	if first == compressed {
		stored, size = f.length(), f.length()
	} else {
		stored = f.lengthAfter(first)
	}
	if max(stored, size) > limit {
		f.skip(stored)
		return "", false
	}
	if first != compressed {
		return f.raw(stored), true
	}
	data := []byte(f.raw(stored))
	data, err := lzf.Decompress(data, len(data), int(size))
	if err != nil || len(data) != int(size) {
		f.fail(errors.New("a string cannot be decompressed"))
	}
	return string(data), true
}
