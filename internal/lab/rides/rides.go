package rides

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/examples/dispatch"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/load"
)

const (
	// cityName has slot 0, and so is in group 0, whose leader a fault picks by default.
	cityName = "city-8179"

	offerTTL, tripTime = 500 * time.Millisecond, 100 * time.Millisecond
	// One offer in lateOneIn is answered after its time has run out.
	lateOneIn = 20
	// patience ends the wait for offers that never arrive. It is no measure of speed.
	patience = time.Minute
	// maxShown bounds the faults in a result.
	maxShown = 10
)

// go-redis would otherwise log each connection that a fault breaks.
func init() { logging.Disable() }

// Options describe a city and its traffic.
type Options struct {
	Drivers int
	// MovedBefore is how many times each driver moves before the first claim.
	MovedBefore int `yaml:"moved-before"`
	// Claims and Moves are rates, in requests a second.
	Claims, Moves float64
}

// Result is what came of a run.
type Result struct {
	Trips  int `json:"trips"`
	Offers int `json:"offers"`
	// Phases are in the order in which they began.
	Phases []*Phase `json:"phases"`
	Wrong  []string `json:"wrong"`
}

// Phase times the claims that were due under one condition, from when each was due.
type Phase struct {
	Name   string       `json:"name"`
	Claims int          `json:"claims"`
	P50    load.Latency `json:"p50_ms"`
	P99    load.Latency `json:"p99_ms"`
	times  []load.Latency
}

// Town is a city with its riders and drivers. It runs once.
type Town struct {
	Options
	// Drivers have their own client, so that a claim never waits for them to connect.
	office, phones dispatch.City
	claim          func(context.Context, dispatch.Trip) ([]dispatch.Offer, error)
	ledger         *ledger
	listening      sync.Map // the drivers who have had an offer
	background     sync.WaitGroup

	mu     sync.Mutex
	phases []*Phase
}

// Found puts the city's drivers on the map, in a cluster that has not had them before.
func Found(ctx context.Context, c *lab.Cluster, o Options) (*Town, error) {
	if o.Drivers < 1 || o.Claims <= 0 || o.Moves < 0 || o.MovedBefore < 0 {
		return nil, errors.New("rides need drivers and claims above zero, and no negative moves")
	}
	var nodes []string
	for _, n := range c.Nodes() {
		nodes = append(nodes, n.Client)
	}
	connect := func(connections int) dispatch.City {
		return dispatch.City{Redis: dispatch.Connect(nodes, c.Password, connections), Name: cityName, Patience: offerTTL}
	}
	t := &Town{Options: o, office: connect(256), phones: connect(o.Drivers), ledger: newLedger()}
	t.claim = t.office.Claim
	if err := t.scatter(ctx); err != nil {
		t.close()
		return nil, fmt.Errorf("place the drivers: %w", err)
	}
	return t, nil
}

func (t *Town) close() {
	t.office.Redis.Close()
	t.phones.Redis.Close()
}

// somewhere returns a place in a city about 20 km across, most often near its centre.
func somewhere() dispatch.Place {
	return dispatch.Place{Lon: -9.14 + 0.04*rand.NormFloat64(), Lat: 38.72 + 0.03*rand.NormFloat64()}
}

func driverName(i int) string { return fmt.Sprint("driver:", i) }

// scatter places every driver, and then moves each MovedBefore times, in batches.
func (t *Town) scatter(ctx context.Context) error {
	const batch = 200
	senders, sending := errgroup.WithContext(ctx)
	senders.SetLimit(8)
	for first, total := 0, t.Drivers*(1+t.MovedBefore); first < total && sending.Err() == nil; first += batch {
		write := []any{"GEOADD", t.office.Key("free")}
		for i := first; i < min(first+batch, total); i++ {
			at := somewhere()
			write = append(write, at.Lon, at.Lat, driverName(i%t.Drivers))
		}
		senders.Go(func() error { return dispatch.Once(sending, t.office.Redis, write...).Err() })
	}
	return errors.Join(senders.Wait(), ctx.Err())
}

// Run sends the traffic for a time, waits for the last trips, and judges them all.
// phaseAt names the condition of the cluster at some time into the run.
func (t *Town) Run(ctx context.Context, duration time.Duration, phaseAt func(time.Duration) string) *Result {
	ctx, stop := context.WithTimeout(ctx, duration+patience)
	defer stop()
	t.background.Go(func() {
		for lab.Sleep(ctx, offerTTL/10) {
			offers, err := t.office.Reoffer(ctx)
			t.noteOffers(ctx, offers, err)
		}
	})
	start := time.Now()
	var traffic sync.WaitGroup
	traffic.Go(func() {
		atRate(ctx, t.Moves, start, duration, func(int, time.Duration) {
			t.succeeded(ctx, t.office.Move(ctx, driverName(rand.N(t.Drivers)), somewhere()))
		})
	})
	atRate(ctx, t.Claims, start, duration, func(i int, due time.Duration) {
		offers, err := t.claim(ctx, dispatch.Trip{ID: fmt.Sprint("trip:", i), Place: somewhere()})
		t.noteTime(phaseAt(due), time.Since(start)-due)
		t.noteOffers(ctx, offers, err)
	})
	traffic.Wait()
	wrong := t.settle(ctx)
	stop()
	t.close()
	t.background.Wait()

	result := &Result{Trips: len(t.ledger.accepted), Phases: t.phases, Wrong: wrong[:min(len(wrong), maxShown)]}
	for _, made := range t.ledger.made {
		result.Offers += made
	}
	for _, p := range t.phases {
		slices.Sort(p.times)
		p.Claims, p.P50, p.P99 = len(p.times), p.times[len(p.times)/2], p.times[len(p.times)*99/100]
	}
	return result
}

// atRate starts each request when it is due, whether or not the earlier ones have ended, and waits for all.
func atRate(ctx context.Context, rate float64, start time.Time, duration time.Duration, request func(i int, due time.Duration)) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for i := range int(rate * duration.Seconds()) {
		due := time.Duration(float64(i) / rate * float64(time.Second))
		if !lab.Sleep(ctx, due-time.Since(start)) {
			return
		}
		requests.Go(func() { request(i, due) })
	}
}

func (t *Town) noteTime(phase string, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.phases, func(p *Phase) bool { return p.Name == phase })
	if i < 0 {
		i, t.phases = len(t.phases), append(t.phases, &Phase{Name: phase})
	}
	t.phases[i].times = append(t.phases[i].times, load.Latency(took))
}

// noteOffers also starts each driver at their first offer, so a large city needs no connection for the rest.
func (t *Town) noteOffers(ctx context.Context, offers []dispatch.Offer, err error) {
	if !t.succeeded(ctx, err) {
		return
	}
	for _, offer := range offers {
		t.ledger.noteMade(pairing{offer.Trip.ID, offer.Driver})
		if _, started := t.listening.LoadOrStore(offer.Driver, true); !started {
			t.background.Go(func() { t.succeeded(ctx, t.drive(ctx, offer.Driver)) })
		}
	}
}

// succeeded counts any error before the run's end as a fault, since the example retries all that a failover causes.
func (t *Town) succeeded(ctx context.Context, err error) bool {
	if err != nil && ctx.Err() == nil {
		t.ledger.noteFault("a request failed: %v", err)
	}
	return err == nil
}

// drive plays one driver until a request fails.
func (t *Town) drive(ctx context.Context, driver string) (err error) {
	for cursor := "0"; ; {
		offer, previous := dispatch.Offer{}, cursor
		if offer, cursor, err = t.phones.Await(ctx, driver, cursor); err != nil {
			return err
		}
		if rand.N(lateOneIn) == 0 {
			lab.Sleep(ctx, offerTTL+rand.N(offerTTL/2))
		}
		accepted, err := t.phones.Accept(ctx, offer)
		if err != nil {
			return err
		}
		lab.Sleep(ctx, tripTime)
		// The driver has not been free since this offer, so it must be the only one after the previous.
		sent, err := read(ctx, t.phones, "XRANGE", t.phones.Key("inbox:"+driver), "("+previous, "+").Slice()
		if len(sent) > 1 {
			t.ledger.noteFault("a driver had two trips: %s was busy with %s, and was sent %v", driver, offer.Trip.ID, sent[:2])
		}
		if err := errors.Join(err, t.phones.Free(ctx, driver, somewhere())); err != nil {
			return err
		}
		t.ledger.noteHeard(pairing{offer.Trip.ID, driver}, accepted)
	}
}

func read(ctx context.Context, city dispatch.City, args ...any) *redis.Cmd {
	return dispatch.Retry(ctx, func() *redis.Cmd { return city.Redis.Do(ctx, args...) })
}

// settle waits until the ledger balances and every driver is free, and otherwise says what is wrong.
func (t *Town) settle(ctx context.Context) []string {
	for {
		// A driver who was claimed without any dispatcher's knowledge may not be listening, and shows only here.
		free, err := read(ctx, t.office, "ZCARD", t.office.Key("free")).Int()
		wrong, missing := t.ledger.audit()
		if err != nil {
			missing = append(missing, fmt.Sprint("the free drivers could not be counted: ", err))
		} else if free != t.Drivers {
			missing = append(missing, fmt.Sprintf("%d of %d drivers are free at the end", free, t.Drivers))
		}
		if len(wrong) > 0 {
			return wrong
		}
		if len(missing) == 0 || !lab.Sleep(ctx, tripTime) {
			return missing
		}
	}
}
