package dedup

import (
	"bytes"
	"encoding/binary"

	"tracefold/internal/base/codec"
)

var labelFormat = codec.Format{Name: "label of digests", Magic: "TFDL", Version: 1}

// Label returns what FileOf needs. It is short, since a quiet window's digests take under 100 bytes.
func (f *File) Label() []byte {
	body := binary.AppendUvarint(nil, uint64(f.Directory))
	for _, r := range f.Ends {
		body = binary.AppendUvarint(binary.AppendUvarint(body, uint64(r[0])), uint64(r[1]-r[0]))
	}
	return labelFormat.Wrap(nil, body)
}

// FileOf returns the File that has a label. Only its ticks rule keys out, and not its groups.
func FileOf(name string, size int64, label []byte) (File, error) {
	body, err := labelFormat.Unwrap(label)
	if err != nil {
		return File{}, err
	}
	r := codec.NewReader(body)
	f := File{Name: name, Directory: int64(r.Uvarint()), Size: size, Groups: bytes.Repeat([]byte{0xff}, groups/8+1)}
	for r.Len() > 0 && r.Err() == nil {
		first := Tick(r.Uvarint())
		f.Ends = append(f.Ends, [2]Tick{first, first + Tick(r.Uvarint())})
	}
	return f, r.Err()
}
