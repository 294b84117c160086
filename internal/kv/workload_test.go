package kv

import (
	"fmt"
	"strings"

	"github.com/tarrow/holdfast/internal/kv/kvtest"
)

var longField = strings.Repeat("n", maxShortName+1)

func newWorkload(seed uint64, g *group) *kvtest.Workload {
	w := kvtest.NewWorkload(seed, func() int64 { return g.now })
	w.LongField, w.LongValue = longField, strings.Repeat("v", maxSmallHashBytes)
	return w
}

// seedCollections makes a large collection and a small one of each kind.
func (g *group) seedCollections() {
	w := newWorkload(1, g)
	for _, template := range []string{"ZADD {t}z%d manyscored", "GEOADD {t}g%d manyplaces", "SADD {t}s%d many", "RPUSH {t}l%d many", "XADD {t}x%d * manyfields"} {
		for _, number := range []int{1, 1, 2} {
			w.LargeCollections = number == 1
			g.do(w.Expand(fmt.Sprintf(template, number))...)
		}
	}
}
