package kv

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/script"
)

// A leader must be able to tell, from a request alone, how much work it can do without a permit. A script's
// size does not tell that. So the origin writes down the price of compiling it, and running it has an allowance.

const (
	// Each call to the store earns allowance, so a tiny script could loop until it had done all that an entry has
	// room for. So a script needs a permit beyond sharedAllowance, less what the earlier ones of its batch or
	// transaction have each done beyond ownAllowance.
	sharedAllowance, ownAllowance = 2 << 20, 128 << 10

	// maxScriptsKept is how many of a request's scripts are paid for only once, however often they run.
	maxScriptsKept = 8
	priceSize      = 4
)

// ScriptAllowance is about the most that a request's scripts can do without a permit.
const ScriptAllowance = sharedAllowance

// scriptWork is what the scripts of one request have done so far.
type scriptWork struct {
	loaded    []*script.Script
	overdrawn int
}

// withPrice puts the price of compiling before a command's source. It changes nothing that the log does.
func withPrice(args [][]byte) ([][]byte, error) {
	if len(args[1]) > script.MaxSource {
		return nil, errScriptSize
	}
	args, source := slices.Clone(args), args[1]
	args[1] = append(binary.BigEndian.AppendUint32(make([]byte, 0, priceSize+len(source)), uint32(script.Judge(source).Price)), source...)
	return args, nil
}

func cutPrice(priced []byte) (price int, source []byte) {
	if len(priced) < priceSize {
		return 0, nil
	}
	return int(binary.BigEndian.Uint32(priced) &^ hasRules), priced[priceSize:]
}

// workOfScripts is the most that a body's scripts can do without a permit, besides sharedAllowance.
func workOfScripts(body []byte) (most int) {
	for c := range commandsIn(body) {
		if name := string(c.name); name == evalName || name == evalReadName {
			priced, _ := cutItem(c.rest)
			price, _ := cutPrice(priced)
			most += price + ownAllowance
		}
	}
	return most
}

// ScriptsHash is the same for requests that run the same scripts, whatever their arguments.
func (r *Request) ScriptsHash() (sum uint64) {
	for c := range commandsIn(r.Body) {
		if isScript(c.name) {
			priced, _ := cutItem(c.rest)
			sum += xxhash.Sum64(priced)
		}
	}
	return sum
}

// loadScript pays for compiling a script even if it is cached, since replicas differ in that. The
// leader has allowed for that price, so it earns its own allowance.
func (x *execution) loadScript(source []byte) *script.Script {
	x.Meter.Charge(len(source) * work.PriceByteHashed)
	kept := x.scripts.loaded
	if i := slices.IndexFunc(kept, func(s *script.Script) bool { return s.Is(source) }); i >= 0 {
		return kept[i]
	}
	s := script.Load(source, x.machine.level)
	if x.Meter.ChargeCall(s.Price, 0); len(kept) < maxScriptsKept {
		x.scripts.loaded = append(kept, s)
	}
	return s
}
