package overview

import (
	"fmt"
	"io"

	"github.com/tarrow/holdfast/internal/admin/api"
)

func (o *Overview) printHealing(w io.Writer) {
	if len(o.Healing)+len(o.Holds) > 0 {
		fmt.Fprintln(w)
	}
	for _, repair := range o.Healing {
		fmt.Fprintf(w, "Healing %s.\n", repair)
	}
	for _, hold := range o.Holds {
		fmt.Fprintln(w, api.DescribeHold(hold))
	}
}
