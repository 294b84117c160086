// Package requestid makes IDs for ONCE.
package requestid

import (
	"encoding/binary"
	"time"

	"github.com/google/uuid"
)

// New returns a UUIDv7 that is dated by the clock as it is now. The dates of uuid.NewV7 never go
// back, so after a clock that was ahead has been mended, the cluster would go on refusing its IDs.
func New() string {
	id := uuid.New()
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16|7<<12|binary.BigEndian.Uint64(id[:])&0xfff)
	return id.String()
}
