package keyspace

// Kind is a key's data type. It is stored, so a number is never used for another.
type Kind byte

// The kinds. An absent key has None.
const (
	None Kind = iota
	KindString
	KindHash
	KindSortedSet
	KindSet
	KindList
	KindStream
	KindExpiringHash // a hash in which some field has been given a TTL
)

// KindNames is the table of kinds, with the names that TYPE gives them. A record of
// a kind that is not here stops the replica. Only tests change it.
var KindNames = [hasDiscards]string{
	None: "none", KindString: "string", KindHash: "hash", KindExpiringHash: "hash",
	KindSortedSet: "zset", KindSet: "set", KindList: "list", KindStream: "stream",
}

func (k Kind) String() string { return KindNames[k] }

func (k Kind) known() bool { return k != None && KindNames[k] != "" }
