package datadir

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
)

// Format numbers the layout of a data directory and of everything in it, at the first level.
const Format = 3

// FormatAt returns the format of a directory at a level. Until RaiseLevel, nothing is written
// to a directory that the programs of its level cannot read.
func FormatAt(l level.Level) int { return Format + int(l-level.First) }

func levelOf(f int) level.Level { return level.First + level.Level(f-Format) }

// identity is the first line of the identity file. The second is its checksum.
type identity struct {
	Format    int              `json:"format"`
	Cluster   string           `json:"cluster"`
	Node      string           `json:"node"`
	KeyDigest string           `json:"key_digest,omitempty"`
	Roster    []string         `json:"roster,omitempty"`
	Founding  cluster.Founding `json:"founding,omitempty"`
}

func (o *Options) identity() identity {
	id := identity{Format: FormatAt(level.OldestStored), Cluster: hex.EncodeToString(o.Cluster[:]), Node: o.Node, Roster: o.Roster}
	if o.KeyDigest != [16]byte{} {
		id.KeyDigest = hex.EncodeToString(o.KeyDigest[:])
	}
	return id
}

func (id identity) encode() []byte {
	line, err := json.Marshal(id)
	if err != nil {
		panic(err) // identity holds only strings and a number
	}
	return WithChecksumLine(line)
}

// onlyFormatIsDamaged reports whether a file's checksum is right for a format that this program writes.
func (id identity) onlyFormatIsDamaged(content []byte) bool {
	for id.Format = FormatAt(level.OldestStored); id.Format <= FormatAt(level.Newest); id.Format++ {
		if _, checksum, _ := bytes.Cut(id.encode(), []byte("\n")); bytes.HasSuffix(content, checksum) {
			return true
		}
	}
	return false
}

// mendIdentity corrects one flipped bit, which the checksum is strong enough to find.
// Otherwise nothing would say whose the log and the data are.
func mendIdentity(content []byte) (mended bool) {
	const lineBytes = len("\n00000000\n")
	split := max(0, len(content)-lineBytes)
	whole := func() bool {
		return string(content[split:]) == fmt.Sprintf("\n%08x\n", crc32.Checksum(content[:split], castagnoli))
	}
	if whole() {
		return false
	}
	for bit := range 8 * len(content) {
		if content[bit/8] ^= 1 << (bit % 8); whole() {
			return true
		}
		content[bit/8] ^= 1 << (bit % 8)
	}
	return false
}

// admits says why a directory of this identity cannot be used by want.
func (id identity) admits(want identity, otherKeys [][16]byte) error {
	isRecorded := func(digest [16]byte) bool { return hex.EncodeToString(digest[:]) == id.KeyDigest }
	switch {
	case id.Cluster != want.Cluster:
		return errors.New("it belongs to another cluster, or the cluster file's groups, replicas, timings or founding nodes were changed; use the original file, or an empty directory")
	case id.Node != want.Node:
		return fmt.Errorf("it belongs to node %s, not %s; check --name and --data", id.Node, want.Node)
	case id.KeyDigest != "" && want.KeyDigest != "" && id.KeyDigest != want.KeyDigest && !slices.ContainsFunc(otherKeys, isRecorded):
		return errors.New("it belongs to a cluster with another key; check --key-file and --data")
	}
	return nil
}

// Claim checks that the directory is this node's, or makes it so if it
// holds nothing.
func (d *Directory) Claim() error {
	want := d.options.identity()
	if d.Has(UnfinishedFile) {
		return errors.New("an init or restore of it was interrupted; run that command again")
	}
	content, _, err := d.disk.ReadWhatIsLeft(d.Path(IdentityFile)) // a part fails its checksum
	if errors.Is(err, os.ErrNotExist) {
		return d.recordIdentity(want)
	} else if err != nil {
		return err
	}
	if mendIdentity(content) {
		d.options.Logger.Error("mended a flipped bit in the identity file")
		if err := d.disk.ReplaceFile(d.Path(IdentityFile), content); err != nil {
			return err
		}
	}
	var found identity
	line, _, _ := bytes.Cut(content, []byte("\n"))
	switch err := json.Unmarshal(line, &found); {
	case found.Format > FormatAt(level.Newest) && !found.onlyFormatIsDamaged(content):
		return fmt.Errorf("it has format %d, and this version reads format %d; run a newer holdfast", found.Format, FormatAt(level.Newest))
	case err != nil || !bytes.Equal(content, found.encode()):
		if err := d.markDamaged("its identity file is damaged"); err != nil {
			return err
		}
	case found.Format < Format:
		return fmt.Errorf("it has format %d, and this version reads format %d; take a backup with the holdfast that wrote it, and restore that", found.Format, Format)
	default:
		d.identity, want.Roster, want.Founding, want.Format = found, found.Roster, found.Founding, found.Format
		d.level.Store(uint32(levelOf(found.Format)))
		d.founding.Store(uint32(found.Founding))
		if err := found.admits(want, d.options.OtherKeyDigests); err != nil || found.KeyDigest == want.KeyDigest || want.KeyDigest == "" {
			return err
		}
	}
	return d.recordIdentity(want)
}

// identityOf reads the identity file of any data directory, and changes nothing.
func (d *Directory) identityOf(dir string) (id identity, sound bool) {
	content, err := d.disk.ReadFile(d.disk.PathJoin(dir, IdentityFile))
	mendIdentity(content)
	line, _, _ := bytes.Cut(content, []byte("\n"))
	if err != nil || json.Unmarshal(line, &id) != nil {
		return identity{}, false
	}
	return id, id.Format > FormatAt(level.Newest) || bytes.Equal(content, id.encode())
}

// Level returns the directory's level. It never blocks.
func (d *Directory) Level() level.Level { return level.Level(d.level.Load()) }

// RaiseLevel durably bars from the directory the programs that do not know a level.
func (d *Directory) RaiseLevel(to level.Level) error {
	if to <= d.Level() {
		return nil
	}
	if err := to.Check(); err != nil {
		return err
	}
	d.identityMu.Lock()
	defer d.identityMu.Unlock()
	return d.use(func() error {
		if err := d.RecordFormat(max(to, d.Level())); err != nil || !d.Has(BarFile) {
			return err
		}
		return d.RemoveMarker(BarFile)
	})
}

func (d *Directory) RecordFormat(of level.Level) error {
	id := d.identity
	id.Format = FormatAt(of)
	return d.recordIdentity(id)
}

// RecordKeyDigest records that the cluster key has changed.
func (d *Directory) RecordKeyDigest(digest [16]byte) error {
	d.identityMu.Lock()
	defer d.identityMu.Unlock()
	id := d.identity
	id.KeyDigest = hex.EncodeToString(digest[:])
	return d.recordIdentity(id)
}

func (d *Directory) recordIdentity(id identity) error {
	if err := d.disk.ReplaceFile(d.Path(IdentityFile), id.encode()); err != nil {
		return err
	}
	d.identity = id
	d.founding.Store(uint32(id.Founding))
	d.level.Store(uint32(levelOf(id.Format)))
	return nil
}
