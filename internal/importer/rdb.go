package importer

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/hdt3213/rdb/core"
	"github.com/hdt3213/rdb/crc64jones"
	"github.com/hdt3213/rdb/model"
)

// The first bytes of an RDB file's records. Any other is the type of a key.
const (
	opSlotInfo  = 244
	opFunction  = 245
	opModuleAux = 247
	opIdle      = 248
	opFrequency = 249
	opAux       = 250
	opResize    = 251
	opExpireMs  = 252
	opExpire    = 253
	opSelect    = 254
	opEnd       = 255
)

// Each of these is a type and an empty name. Put before a part of a file, it makes the parser take that for a key.
const (
	asString   = "\x00\x00"
	asModule   = "\x07\x00"
	asListpack = "\x14\x00"
)

// An rdbFile steps through a file's records, and has the parser decode each value. Left to read a whole file,
// the parser would accept some damaged ones, and refuse those of recent clusters. See journal/import.md.
type rdbFile struct {
	file        *os.File
	offset, end int64
	dialect     string // the header that the parser is shown
	buffer      *bufio.Reader
	err         error // the first one; after it, reads give zeros
}

// checkFiles reads all of the files before anything is written, and counts their keys.
func checkFiles(ctx context.Context, paths []string, r *report) (keys int64, err error) {
	seen := map[[2]uint64]bool{}
	err = readFiles(paths, r, func(key string, _ *value) error {
		if keys++; len(paths) > 1 {
			name := [2]uint64{hashOf(0, key), hashOf(1, key)}
			if seen[name] {
				return fmt.Errorf("key %q is in an earlier file too; give one file for each primary", key)
			}
			seen[name] = true
		}
		return ctx.Err()
	})
	return keys, err
}

func readFiles(paths []string, r *report, take func(string, *value) error) error {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		f := &rdbFile{file: file, buffer: bufio.NewReader(nil)}
		if err = f.checkEnds(); err == nil {
			err = f.readRecords(r, take)
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

// checkEnds checks the header and the checksum.
func (f *rdbFile) checkEnds() (err error) {
	if f.end, err = f.file.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	switch header := string(f.bytes(9)); {
	case strings.HasPrefix(header, "VALKEY"):
		f.dialect = "VALKEY080"
	case strings.HasPrefix(header, "REDIS") && header >= "REDIS0005":
		f.dialect = "REDIS0012"
	default:
		return errors.New("it is not an RDB file of Valkey, or of Redis 2.6 or later")
	}
	f.end -= 8
	var tail [9]byte
	if _, err := f.file.ReadAt(tail[:], f.end-1); err != nil {
		return err
	}
	if tail[0] != opEnd {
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

func (f *rdbFile) readRecords(r *report, take func(string, *value) error) error {
	var database uint64
	var deadline int64
	for f.err == nil {
		switch op := f.bytes(1)[0]; op {
		case opEnd:
			if f.offset == f.end {
				return nil
			}
			f.err = errors.New("an end mark comes early")
		case opSelect:
			database = f.length()
		case opExpire:
			deadline = 1000 * int64(binary.LittleEndian.Uint32(f.bytes(4)))
		case opExpireMs:
			deadline = int64(binary.LittleEndian.Uint64(f.bytes(8)))
		case opSlotInfo:
			_, _, _ = f.length(), f.length(), f.length()
		case opResize:
			_, _ = f.length(), f.length()
		case opIdle:
			f.length()
		case opFrequency:
			f.bytes(1)
		case opAux:
			_, _ = f.decode(asString), f.decode(asString)
		case opModuleAux:
			f.decode(asModule)
		case opFunction:
			f.decode(asString)
			r.functions()
		default:
			key, v := f.readKey(op)
			v.deadline, deadline = deadline, 0
			if f.err != nil {
				f.err = fmt.Errorf("a record of type %d: %w", op, f.err)
			} else if database != 0 {
				r.otherDatabase(strconv.FormatUint(database, 10))
			} else if err := take(key, v); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("the file is damaged, or its format is too new and it must be imported from a running server: near byte %d: %w", f.offset, f.err)
}

func (f *rdbFile) bytes(n int) []byte {
	data := make([]byte, n)
	if f.err == nil {
		_, f.err = f.file.ReadAt(data, f.offset)
		f.offset += int64(n)
	}
	return data
}

func (f *rdbFile) length() uint64 {
	switch first := uint64(f.bytes(1)[0]); {
	case first < 0x40:
		return first
	case first < 0x80:
		return first&0x3f<<8 | uint64(f.bytes(1)[0])
	case first == 0x80:
		return uint64(binary.BigEndian.Uint32(f.bytes(4)))
	default:
		return binary.BigEndian.Uint64(f.bytes(8))
	}
}

// decode has the parser read one key, which begins with prefix and goes on in the file.
func (f *rdbFile) decode(prefix string) (object model.RedisObject) {
	if f.err != nil {
		return nil
	}
	prefix = f.dialect + prefix
	f.buffer.Reset(io.MultiReader(strings.NewReader(prefix), io.NewSectionReader(f.file, f.offset, f.end-f.offset)))
	parser := core.NewDecoder(f.buffer)
	f.err = parser.Parse(func(o model.RedisObject) bool {
		object = o
		f.offset += int64(parser.GetReadCount() - len(prefix))
		return false
	})
	if f.err == nil && object == nil {
		f.err = io.ErrUnexpectedEOF
	}
	return object
}
