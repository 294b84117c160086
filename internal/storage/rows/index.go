package rows

// place says where a row is: the number of its chunk, and then its offset in units of rowAlignment.
type place uint64

const offsetBits = 12

func placeOf(chunk uint32, offset int) place {
	return place(chunk)<<offsetBits | place(offset/rowAlignment)
}

func (p place) chunk() uint32 { return uint32(p >> offsetBits) }
func (p place) offset() int   { return int(p&(1<<offsetBits-1)) * rowAlignment }

// index leads from a key's hash to its row. Go's map grows a small part at a time, so no insertion
// takes long, and with these types it holds no pointers.
type index struct {
	byHash map[uint64]place
	// collided has any key whose hash was taken by another.
	collided map[string]place
}

func newIndex() index { return index{map[uint64]place{}, map[string]place{}} }

// add requires that the key is not there.
func (x *index) add(hash uint64, key []byte, at place) {
	if _, taken := x.byHash[hash]; taken {
		x.collided[string(key)] = at
	} else {
		x.byHash[hash] = at
	}
}

func (x *index) remove(hash uint64, key []byte) {
	if _, collided := x.collided[string(key)]; collided {
		delete(x.collided, string(key))
	} else {
		delete(x.byHash, hash)
	}
}
