package keyspace

// AppendString appends the stored key and the record of a string that has version 1 and no deadline.
func AppendString(storedKey, record, key, value []byte) (_, _ []byte) {
	r := Record{Kind: KindString, Version: 1, Value: value}
	return appendRecordKey(storedKey, positionOf(key), key), r.encode(record)
}
