package entry

// Outcome says what became of one attempt at a request. Any but Answered means
// that this attempt did nothing and never will.
type Outcome uint8

const (
	Answered     Outcome = iota
	Refused              // the reply is an error for the client
	Busy                 // the leader has too much to do
	NoLeader             // try again when something changes
	NoMajority           // try another member
	WrongGroup           // look up the slot's group again; only a group of the fourth level says so
	KeyChanged           // no attempt's outcome, but a hint that takes the way back of an earlier look; see apply/interest.go
	FoundNothing         // a pop's null, which holds for every attempt at the request; only a group of the fifth level says so
	Expired              // try again by any way; only an attempt that has an expiry is told so
)
