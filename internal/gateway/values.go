package gateway

import "github.com/tarrow/holdfast/internal/resp"

// fields is a map for appendValue: a key, its value, the next key, and so on.
type fields []any

// status is a simple string for appendValue.
type status string

// appendValue encodes the nested replies that describe the server.
func appendValue(b []byte, value any) []byte {
	var elements []any
	switch value := value.(type) {
	case nil:
		return resp.AppendNull(b)
	case int:
		return resp.AppendInt(b, int64(value))
	case string:
		return resp.AppendBulkString(b, value)
	case status:
		return resp.AppendSimple(b, string(value))
	case fields:
		b, elements = resp.AppendMap(b, len(value)/2), value
	default:
		elements = value.([]any)
		b = resp.AppendArray(b, len(elements))
	}
	for _, element := range elements {
		b = appendValue(b, element)
	}
	return b
}
