package rides

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/examples/dispatch"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// claimInSteps sends the script's commands one by one, so two claims can find the same driver.
func claimInSteps(ctx context.Context, city dispatch.City, trip dispatch.Trip) ([]dispatch.Offer, error) {
	found, err := read(ctx, city, "GEOSEARCH", city.Key("free"), "FROMLONLAT", trip.Lon, trip.Lat, "BYRADIUS", 10, "km", "ASC", "COUNT", 1).StringSlice()
	if len(found) == 0 {
		return nil, err
	}
	time.Sleep(20 * time.Millisecond) // so that claims overlap on a quick machine too
	offer := dispatch.Offer{Trip: trip, Driver: found[0]}
	text, err := json.Marshal(offer)
	for _, write := range [][]any{
		{"ZREM", city.Key("free"), offer.Driver},
		{"HSET", city.Key("held"), offer.Driver, text},
		{"ZADD", city.Key("timers"), "+inf", text},
		{"XADD", city.Key("inbox:" + offer.Driver), "*", "offer", text},
	} {
		if err == nil {
			err = dispatch.Once(ctx, city.Redis, write...).Err()
		}
	}
	return []dispatch.Offer{offer}, err
}

func TestAClaimThatIsNotAtomicIsCaught(t *testing.T) {
	c := labtest.Start(t, lab.Options{Nodes: 3, Direct: true})
	town, err := Found(t.Context(), c, Options{Drivers: 3, Claims: 200})
	if err != nil {
		t.Fatal(err)
	}
	town.claim = func(ctx context.Context, trip dispatch.Trip) ([]dispatch.Offer, error) {
		return claimInSteps(ctx, town.office, trip)
	}
	result := town.Run(t.Context(), time.Second/2, func(time.Duration) string { return "healthy" })
	if len(result.Wrong) == 0 || !strings.HasPrefix(result.Wrong[0], "a driver had two trips") {
		t.Errorf("after %d offers the checker found %q", result.Offers, result.Wrong)
	}
}

func TestTheLedgerNoticesEachFault(t *testing.T) {
	ana, rui := pairing{"trip", "ana"}, pairing{"trip", "rui"}
	for want, c := range map[string]struct{ made, tooLate, accepted []pairing }{
		"":                      {made: []pairing{ana, rui}, tooLate: []pairing{ana}, accepted: []pairing{rui}},
		"an offer was lost":     {made: []pairing{ana, rui}, accepted: []pairing{rui}},
		"an offer was repeated": {made: []pairing{ana}, tooLate: []pairing{ana}, accepted: []pairing{ana}},
		"a trip was dropped":    {made: []pairing{ana}, tooLate: []pairing{ana}},
		"a trip was shared":     {made: []pairing{ana, rui}, accepted: []pairing{ana, rui}},
	} {
		l := newLedger()
		for _, p := range c.made {
			l.noteMade(p)
		}
		for i, p := range slices.Concat(c.tooLate, c.accepted) {
			l.noteHeard(p, i >= len(c.tooLate))
		}
		found := slices.Concat(l.audit())
		if got, _, _ := strings.Cut(strings.Join(found, ""), ":"); got != want || len(found) > 1 {
			t.Errorf("found %q; want %q", found, want)
		}
	}
}
