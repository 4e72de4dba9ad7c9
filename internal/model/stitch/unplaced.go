package stitch

import (
	"cmp"
	"encoding/binary"

	"tracefold/internal/base/codec"
)

// Unplaced is what a model keeps of a fragment that it can no longer put under its parent, mostly because it was counted flat.
// The center still looks that parent up, to learn which service may lack a call. Without it, any service might.
type Unplaced struct {
	Service uint64 // the hash of the name of its top span's
	Window  int64  // the number of its top span's
	Key     Key    // of its parent
	Check   Check
}

// Compare puts those of one service and window next to each other, which makes them shorter to store.
func (u Unplaced) Compare(other Unplaced) int {
	return cmp.Or(cmp.Compare(u.Service, other.Service), cmp.Compare(u.Window, other.Window), cmp.Compare(u.Key, other.Key), cmp.Compare(u.Check, other.Check))
}

// AppendUnplaced appends a list for ReadUnplaced.
func AppendUnplaced(dst []byte, list []Unplaced) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(list)))
	for i, u := range list {
		differs := i == 0 || u.Service != list[i-1].Service || u.Window != list[i-1].Window
		if dst = append(dst, byte(bit(differs))); differs {
			dst = binary.AppendVarint(binary.LittleEndian.AppendUint64(dst, u.Service), u.Window)
		}
		dst = u.Key.AppendWith(dst, u.Check)
	}
	return dst
}

// ReadUnplaced appends to a list what AppendUnplaced wrote.
func ReadUnplaced(r *codec.Reader, list []Unplaced) []Unplaced {
	var u Unplaced
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		if r.Byte() != 0 {
			u.Service, u.Window = r.Uint64(), r.Varint()
		}
		u.Key, u.Check = ReadKeyWith(r)
		list = append(list, u)
	}
	return list
}
