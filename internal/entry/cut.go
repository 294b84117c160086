package entry

import (
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

// Cut names one try of one backup to cut the whole cluster. A Try of zero says that the backup needs its cut no longer.
type Cut struct {
	Backup uint64 `json:"backup"`
	Try    uint64 `json:"try"`
}

// NewCut returns the data of an entry of the type MarkCut.
func NewCut(c Cut) []byte {
	return wire.Append(Header{Type: MarkCut, Version: level.Sixth}.Append(AppendWatchers(nil, nil)), c.Backup, c.Try)
}

// ReadCut reads what NewCut wrote after the header.
func ReadCut(r *wire.Reader) *Cut { return &Cut{Backup: r.Uint(), Try: r.Uint()} }
