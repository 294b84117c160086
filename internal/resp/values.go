package resp

import "bytes"

// Fields is a map for AppendValue: a key, its value, the next key, and so on.
type Fields []any

// Status is a simple string for AppendValue.
type Status string

// AppendValue encodes the nested replies that describe the server.
func AppendValue(b []byte, value any) []byte {
	var elements []any
	switch value := value.(type) {
	case nil:
		return AppendNull(b)
	case int:
		return AppendInt(b, int64(value))
	case string:
		return AppendBulkString(b, value)
	case Status:
		return AppendSimple(b, string(value))
	case Fields:
		b, elements = AppendMap(b, len(value)/2), value
	default:
		elements = value.([]any)
		b = AppendArray(b, len(elements))
	}
	for _, element := range elements {
		b = AppendValue(b, element)
	}
	return b
}

// ErrorWord returns the first word of an error reply, and nil for other replies.
func ErrorWord(reply []byte) []byte {
	if reply[0] != '-' {
		return nil
	}
	return reply[1:bytes.IndexAny(reply, " \t\r")]
}

// IsTryAgain reports whether a reply refuses a request only for now.
func IsTryAgain(reply []byte) bool { return string(ErrorWord(reply)) == "TRYAGAIN" }
