package session

import (
	"strings"
	"testing"
)

func (d *driver) pipeline(commands ...string) {
	d.session.Receive([]byte(strings.Join(commands, "\r\n")+"\r\n"), d.now)
	d.grantUntilParsed()
}

func (d *driver) expectCalls(reply string, want int) {
	d.t.Helper()
	if got := d.complete(always(reply)); got != want {
		d.t.Fatalf("%d calls were under way; want %d", got, want)
	}
}

func TestACommandAcrossSlotsHoldsUpOnlyThoseSlots(t *testing.T) {
	d := drive(t)
	d.pipeline("SET b 0", "MSET a 1 b 1", "SET b 2", "SET c 2", "SET a 2")
	d.expectCalls("+b", 1)
	d.expectCalls("+both", 2)
	d.expectCalls("+after", 2)
	d.expect("+b +both +after +both +after")
	d.expectNothingHeld()
}

func TestNothingOvertakesARefusedCommandAcrossSlots(t *testing.T) {
	d := drive(t)
	d.pipeline("MSET a 1 b 1", "SET b 2", "MSET c 3 b 3", "SET c 4", "SET d 5")
	d.expectCalls("-TRYAGAIN lent", 1)
	d.expectCalls("+OK", 1)
	d.expect("-TRYAGAIN -TRYAGAIN -TRYAGAIN -TRYAGAIN +OK")
	d.expectNothingHeld()
}

// For a library whose resends are known, only the requests that wait behind the refused one are taken along.
func TestARefusalAcrossSlotsTakesAlongTheRequestsOfEachSlot(t *testing.T) {
	d := drive(t)
	d.run("CLIENT SETINFO LIB-NAME ioredis")
	d.pipeline("MSET a 1 b 1", "SET b 2")
	d.expectCalls("-TRYAGAIN lent", 1)
	d.expectCalls("+OK", 0)
}
