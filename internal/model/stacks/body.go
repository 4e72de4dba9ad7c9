package stacks

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
)

// A body states its Content from version 4 on. Version 3 is still made for the digests that release 0ab53f81 gave requests.
var (
	bodyFormat     = codec.Format{Name: "profile record", Magic: "TFpr", Version: 4, Oldest: 1}
	releasedFormat = codec.Format{Name: bodyFormat.Name, Magic: bodyFormat.Magic, Version: 3}
)

// bodyHead is what a Compacted's Body has before its entries. Versions up to 3 have only the service.
type bodyHead struct {
	service    []byte
	content    uint64
	totalsOnly bool
	aliases    []byte
}

// openBody returns parts of body, and copies nothing.
func openBody(body []byte) (h bodyHead, entries []byte, _ error) {
	b, err := bodyFormat.Unwrap(body)
	if err != nil {
		return h, nil, err
	}
	r := codec.NewReader(b)
	if h.service = r.Bytes(); codec.VersionOf(body) == bodyFormat.Version {
		h.content, h.totalsOnly, h.aliases = r.Uint64(), r.Byte() == 1, r.Bytes()
	}
	return h, r.Take(r.Len()), r.Err()
}

// join returns a body of version 4.
func (h bodyHead) join(entries []byte) []byte {
	var totalsOnly byte
	if h.totalsOnly {
		totalsOnly = 1
	}
	head := append(binary.LittleEndian.AppendUint64(codec.AppendBytes(nil, h.service), h.content), totalsOnly)
	return bodyFormat.Join(codec.AppendBytes(head, h.aliases), entries)
}

// withContent returns a body with another Content.
func withContent(body []byte, c Content) ([]byte, error) {
	h, entries, err := openBody(body)
	h.content = c.sum
	return h.join(entries), err
}

// HasOnlyTotals reports whether a Compacted's Body was made with Meta.TotalsOnly.
func HasOnlyTotals(body []byte) bool {
	h, _, _ := openBody(body)
	return h.totalsOnly
}

// ServiceOf returns the service of a Compacted's Body.
func ServiceOf(body []byte) (string, error) {
	h, _, err := openBody(body)
	return string(h.service), err
}

// SamplesOf returns the number of samples in a Compacted's Body. If it succeeds, so does Table.Add.
func SamplesOf(body []byte) (samples uint64, _ error) {
	r, err := entriesOf(body)
	if err != nil {
		return 0, err
	}
	for r.Len() > 0 && r.Err() == nil {
		_, _, draft := readEntry(r)
		s, err := totalsOf(draft)
		if err != nil {
			return 0, err
		}
		samples += s.Samples
	}
	return samples, r.Err()
}

// entriesOf opens a Compacted's Body. Version 1 has packed series in place of drafts.
func entriesOf(body []byte) (*codec.Reader, error) {
	_, stored, err := openBody(body)
	r := codec.NewReader(stored)
	if err != nil || codec.VersionOf(body) > 1 {
		return r, err
	}
	var entries []byte
	for r.Len() > 0 && r.Err() == nil {
		key, nanos, packed := readEntry(r)
		s, err := unpack(key, packed)
		if err != nil {
			return nil, err
		}
		draft, _ := appendDraftOf(nil, s)
		entries = appendEntry(entries, key, nanos, draft)
	}
	return codec.NewReader(entries), r.Err()
}
