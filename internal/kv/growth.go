package kv

// Growth says how much disk space a request may need. A full disk takes the lesser
// kinds, since they are the way to empty it.
type Growth uint8

const (
	// Removes reads and deletes, and writes no value.
	Removes Growth = iota
	// Rewrites leaves no more data than it found, but writes a value again to do so.
	Rewrites
	// Adds may leave more data than it found.
	Adds
)

// Growth is that of the request's most demanding command.
func (r *Request) Growth() Growth { return growthOf(r.Body) }

// IsFlush reports whether the request is FLUSHALL, which frees the most for the least.
func (r *Request) IsFlush() bool { return nameOf(r.Body) == "flushall" }

func isRead(body []byte) bool {
	spec := specsByName[nameOf(body)]
	return spec != nil && !spec.Write
}

func nameOf(body []byte) string {
	if args, ok := splitItems(nil, body); ok && len(args) > 0 {
		return string(args[0])
	}
	return ""
}

func growthOf(body []byte) (most Growth) {
	args, ok := splitItems(nil, body)
	if !ok || len(args) == 0 {
		return Adds
	}
	switch name := string(args[0]); name {
	case batchName:
		for _, encoded := range args[1:] {
			part, _ := DecodeRequest(encoded) // a malformed part has no body, and so Adds
			most = max(most, part.Growth())
		}
	case execName:
		for _, command := range args[min(2, len(args)):] {
			if most = max(most, growthOf(command)); isRead(command) {
				most = max(most, Rewrites) // its reply is stored for a while
			}
		}
	case "mcas":
		for i := 3; i < len(args); i += 3 {
			if len(args[i]) > 0 {
				return Adds
			}
		}
	default:
		if spec := specsByName[name]; spec != nil {
			return spec.growth
		}
	}
	return most
}
