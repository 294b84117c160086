package heat

import "strconv"

// Name is a key as it is shown: in double quotes, with Go's escapes for every byte that is not
// printable text. So it is safe in a terminal and in JSON. One that may have been cut short ends in "...".
type Name string

// NameOf takes a key, or its first MaxKeyBytes.
func NameOf(key string) Name {
	if len(key) >= MaxKeyBytes {
		return Name(strconv.Quote(key[:MaxKeyBytes]) + "...")
	}
	return Name(strconv.Quote(key))
}
