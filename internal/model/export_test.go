package model

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"tracefold/internal/base/codec"
)

// Reseal gives a file's header and index valid checksums, so that damage to the index reaches its decoder.
func Reseal(file []byte) {
	size := min(int(binary.LittleEndian.Uint32(file[5:])), len(file)-headerBytes)
	header := binary.LittleEndian.AppendUint32(nil, uint32(size))
	copy(file, fileFormat.Wrap(nil, binary.LittleEndian.AppendUint32(header, codec.Checksum(file[headerBytes:][:size]))))
}

// CompareQueryIndex returns an error unless each group reads from the query index as it decodes from its chunk.
func (m *Model) CompareQueryIndex() error {
	u, err := m.newUnpacker()
	if err != nil {
		return err
	}
	number := 0
	for _, c := range m.chunks {
		text := func(g *Group) string { return fmt.Sprint(*g.Outline, g.UsualStarts, g.Shapes, g.Blocks, g.Links) }
		decodeErr := u.each(c, func(want *unpacked) {
			got, readErr := m.Group(number)
			if err = cmp.Or(err, readErr); err == nil && text(got) != text(&want.Group) {
				err = fmt.Errorf("group %d differs: does group/plain.go have every field?", number)
			}
			number++
		})
		err = cmp.Or(err, decodeErr)
	}
	return err
}

// CheckMiscoded checks a file as if its encoder had written a wrong time, with a right checksum, for the one series of a service.
func CheckMiscoded(file []byte, service string, taken Totals) error {
	m, _ := Open(file)
	s, _ := m.Service(service)
	data := file[s.stackBlob.offset:][:s.stackBlob.size]
	r := codec.NewReader(data)
	for range 7 { // the count, a key with no version, the profiles, the samples and the unit
		r.Uvarint()
	}
	data[len(data)-r.Len()]++
	s.stackBlob.checksum = codec.Checksum(data)
	return m.check(taken, Whole)
}
