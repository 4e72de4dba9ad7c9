package sums

import (
	"encoding/binary"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/span/redact"
)

// Unpack returns the rows of one of the file's blocks, without any credentials that an earlier release left in their names and dimensions.
func (x *Index) Unpack(t Table, block []byte) ([]byte, error) {
	rows, err := Unpack(block)
	if err != nil || !x.unblanked || t != Operations && t != Rows && t != Suspects {
		return rows, err
	}
	out := make([]byte, 0, len(rows))
	err = x.Scan(rows, new(Row), func(time.Time) bool { return true }, func(r *Row) {
		if t != Suspects {
			out = x.appendRow(out, r, r.Key().blanked())
		} else if key, value := SuspectOf(string(r.Name)); redact.Stored(key, value) == value {
			out = x.appendRow(out, r, r.Key())
		}
	})
	return out, err
}

func (k Key) blanked() Key {
	var dimensions []byte
	for key, value := range k.Dimensions.All() {
		dimensions = appendDimension(dimensions, key, redact.Stored(key, value))
	}
	k.Name, k.Dimensions = redact.Name.Redact(k.Name), Dimensions(dimensions)
	return k
}

// appendRow appends one of the file's rows under another key, as its version has it.
func (x *Index) appendRow(dst []byte, r *Row, k Key) []byte {
	if x.old { // which has neither marks nor dimensions
		dst = append(codec.AppendBytes(binary.AppendVarint(dst, r.Window.Sub(x.base).Milliseconds()), k.Name), byte(k.Kind), byte(k.Status))
	} else {
		dst = appendKey(dst, r.Window.Sub(x.base), k)
	}
	return codec.AppendBytes(dst, r.encoded)
}
