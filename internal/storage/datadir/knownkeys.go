package datadir

import (
	"encoding/hex"
	"slices"
	"strings"
)

// knownKeysFile lists the digest of every cluster key that a key file has named when the directory was opened, one
// to a line. Only the key tells a node's other directories from those of a namesake in another cluster, and a
// directory that the node has left still has the key of that time.
//
// Like retiredKeysFile it needs no level and no checksum. It admits no key: it only has a seal heeded.
const knownKeysFile = "KNOWN-KEYS"

// keysKnownTo lists the digests of the keys that any data directory has known. It changes nothing.
func (d *Directory) keysKnownTo(dir string, id identity) []string {
	known, _ := d.disk.ReadFile(d.disk.PathJoin(dir, knownKeysFile)) // earlier programs wrote none
	digests := append(strings.Fields(string(known)), id.KeyDigest)
	retired, _ := d.disk.ReadFile(d.disk.PathJoin(dir, retiredKeysFile))
	for digest := range slices.Chunk(retired, digestBytes) {
		digests = append(digests, hex.EncodeToString(digest))
	}
	return digests
}

// ownKeys is keysKnownTo for this directory, with the keys of the present key file, in order.
func (d *Directory) ownKeys() []string {
	digests := d.keysKnownTo(d.options.Dir, d.identity)
	for _, digest := range d.options.OtherKeyDigests {
		digests = append(digests, hex.EncodeToString(digest[:]))
	}
	slices.Sort(digests)
	return slices.Compact(digests)
}

// RecordKnownKeys does not fail, since a full disk must not stop a start.
func (d *Directory) RecordKnownKeys() {
	if d.identity.KeyDigest == "" {
		return
	}
	content := strings.Join(d.ownKeys(), "\n") + "\n"
	if recorded, _ := d.disk.ReadFile(d.Path(knownKeysFile)); string(recorded) == content {
		return
	}
	if err := d.disk.ReplaceFile(d.Path(knownKeysFile), []byte(content)); err != nil {
		d.options.Logger.Warn("cannot note the cluster's keys in the data directory; the next start will", "error", err)
	}
}
