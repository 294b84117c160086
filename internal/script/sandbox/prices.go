package sandbox

// Prices are in the units of package work, which each take about a nanosecond. Every byte that is
// allocated costs at least one, so a meter bounds memory too. BenchmarkHostile in package script checks them.
const (
	priceRun     = 1000
	priceStep    = 12 // an instruction of the virtual machine
	priceBuiltin = 70 // a call from the machine to Go, or back
	priceRaise   = 2500
	// PriceValue is for one value that is copied, compared or passed over.
	PriceValue = 12

	priceTable   = 160
	priceElement = 60  // a new one in a table's array
	priceEntry   = 250 // a new one in its hash
	priceLookup  = 20
	priceClosure = 200
	priceUpvalue = 80

	priceString       = 60
	priceAppend       = 6
	priceByteBuffered = 4
	// bytesPerUnit are compared or hashed for one unit.
	bytesPerUnit = 4

	priceFormat    = 200
	priceParse     = 150
	priceHardParse = 30000
	priceHardDigit = 100
	// PriceMath is for a power, a logarithm or the like.
	PriceMath = 2500
)

// Limits.
const (
	// MaxString is the length of the longest string.
	MaxString = 8 << 20
	// MaxResults is how many values a builtin may return, as in Lua.
	MaxResults = 8000
	// maxCalls bounds the calls under way, and maxRegisters the values that they hold.
	maxCalls     = 1000
	maxRegisters = 32 << 10
)

// limitError ends a run, whatever pcall it is in.
type limitError string

func (e limitError) Error() string { return string(e) }

const (
	// ErrTooMuchWork says that the meter refused a charge.
	ErrTooMuchWork limitError = "script is too much work"

	errStringSize limitError = "script made a string longer than 8 MiB"
	errStack      limitError = "stack overflow: a script may have 1000 calls under way, with 32768 values among them"
	errMachine    limitError = "the Lua interpreter failed on this script; please report it as a bug"
)
