package importer

import (
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A file that was saved with no checksum may be damaged anywhere. Reading it must end, with its keys or an error.
func TestDamageNeverCrashesTheReader(t *testing.T) {
	paths, _ := filepath.Glob("../../test/importing/testdata/*.rdb")
	im := &importer{target: &server{spillDir: t.TempDir()}, report: &report{out: io.Discard, problems: map[string]string{}}}
	refused := 0
	for _, path := range paths {
		whole, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		file, err := os.Create(filepath.Join(t.TempDir(), "damaged.rdb"))
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		f := &rdbFile{file: file, end: int64(len(whole) - 8), valkey: whole[0] == 'V'}
		for place, was := range whole {
			for _, b := range []byte{0, 0x81, 0xc3, 0xff, was + 1, was} {
				whole[place] = b
				if _, err := file.WriteAt(whole, 0); err != nil {
					t.Fatal(err)
				}
				err := f.read(im, false, func(key string, v *value) error {
					if v.obstacle(key) == "" {
						changes(key, new(value), v, func(command) {})
					}
					return nil
				})
				if err != nil && b == was {
					t.Fatal(err)
				} else if err != nil {
					refused++
				}
			}
		}
	}
	if refused == 0 {
		t.Error("no damage was refused")
	}
}

// readRecords gives what a file of one key holds.
func readRecords(t *testing.T, records string) (*value, error) {
	path := filepath.Join(t.TempDir(), "dump.rdb")
	if err := os.WriteFile(path, []byte("REDIS0012"+records+"\xff\x00\x00\x00\x00\x00\x00\x00\x00"), 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := openRDB(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.file.Close()
	var got *value
	err = f.read(&importer{target: &server{}}, false, func(_ string, v *value) error {
		got = v
		return nil
	})
	return got, err
}

// listpackOf wraps cells, as a string of a file.
func listpackOf(count byte, cells string) string {
	size := uint32(len(cells) + 7)
	return string(append(binary.LittleEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{0x80}, size), size), count, 0)) + cells + "\xff"
}

// U40. The cell of an element of 16,378 bytes is 16,383 long, which servers spell in two ways.
func TestBothSpellingsOfACellsSize(t *testing.T) {
	long := strings.Repeat("a", 16378)
	for _, c := range []struct {
		by, size string
		sound    bool
	}{{"Redis 7.4", "\x00\xff\xff", true}, {"Redis 8.8 and Valkey 9.1", "\x7f\xff", true}, {"no server", "\x7f\xfe", false}} {
		v, err := readRecords(t, "\x10\x01k"+listpackOf(4, "\x81f\x02"+"\xf0\xfa\x3f\x00\x00"+long+c.size+"\x81g\x02"+"\x81h\x02"))
		if (err == nil) != c.sound {
			t.Errorf("%s: %v", c.by, err)
		} else if c.sound && !slices.Equal(v.items.held, []item{{name: "f", text: long}, {name: "g", text: "h"}}) {
			t.Errorf("%s: got %.20v", c.by, v.items.held)
		}
	}
}

// Written and expired in turn, they would make each pass rebuild their hash.
func TestFieldsThatExpiredLongAgoAreLeftOut(t *testing.T) {
	const hash, expired, lasting = "\x19\x01k\x05\x00\x00\x00\x00\x00\x00\x00", "\x81f\x02\x81v\x02\x05\x01", "\x81g\x02\x81v\x02\x00\x01"
	if v, err := readRecords(t, hash+listpackOf(6, expired+lasting)); err != nil || !slices.Equal(v.items.held, []item{{name: "g", text: "v"}}) {
		t.Errorf("got %v, %v", v, err)
	}
	if v, err := readRecords(t, hash+listpackOf(3, expired)); err != nil || !v.absent() {
		t.Errorf("with no other field, got %v, %v", v, err)
	}
}

func TestEveryTruncationAndFlipIsRefused(t *testing.T) {
	whole, err := os.ReadFile("../../test/importing/testdata/valkey-9.1.rdb")
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "damaged.rdb")
	for place := range whole {
		flipped := slices.Clone(whole)
		flipped[place] ^= 1 << (place % 8)
		for _, damaged := range [][]byte{flipped, whole[:place], slices.Concat(whole[:place], make([]byte, 8))} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			f, err := openRDB(path)
			if err == nil {
				err = f.read(&importer{target: &server{}}, true, func(string, *value) error { return nil })
				f.file.Close()
			}
			if lacksOnlyItsChecksum := place == len(whole)-8 && len(damaged) == len(whole) && damaged[place] == 0; err == nil && !lacksOnlyItsChecksum {
				t.Errorf("damage at byte %d, in a file of %d, was not seen", place, len(damaged))
			}
		}
	}
}
