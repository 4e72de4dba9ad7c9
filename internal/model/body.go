package model

import "bytes"

// A file is a head and then the parts that its slots made. The bulk is in those parts, and nothing has to read them in order to
// make the head. So each slot's owner can store its own, and no node of a region needs to have a whole file.

// PartKind is one of the kinds of bulk that a slot makes.
type PartKind int

// The first two kinds go into the model, and the others into its SpanIndex.
const (
	TreesPart        PartKind = iota // the chunks of its trees
	ServiceRangePart                 // the blobs of its services
	KeyPrefixesPart
	KeyPagesPart
	PartKinds

	ModelKinds = ServiceRangePart + 1 // how many go into the model
)

// Body is what one slot adds to a model and its SpanIndex.
type Body struct {
	Report []byte            // all that AssembleHeads needs of the slot
	Parts  [PartKinds][]byte // which go into the files as they are
}

// Offered returns the trees and keys that Offer has encoded, if any. Most plans leave them as they are.
func (m *Merger) Offered() (parts [PartKinds][]byte) {
	if m.finest == nil {
		return parts
	}
	return m.finest.encoded.Parts
}

// SetOffered replaces what Offered returns. Those parts are most of what a Merger keeps for its plan, so a caller
// may take them away meanwhile. It must put the same bytes back before Encode.
func (m *Merger) SetOffered(parts [PartKinds][]byte) {
	if m.finest != nil {
		m.finest.encoded.Parts = parts
	}
}

// PartRef names one of a Body's Parts.
type PartRef struct {
	Slot  int // the place of its report among those that AssembleHeads was given
	Kind  PartKind
	Bytes int64
}

// Head is the start of a file, and the parts that follow it. It is zero for no file.
type Head struct {
	Bytes []byte
	Parts []PartRef // none is empty
}

func (h *Head) add(slot int, kind PartKind, bytes int64) {
	if bytes > 0 {
		h.Parts = append(h.Parts, PartRef{slot, kind, bytes})
	}
}

// FileBytes is the size of the whole file.
func (h Head) FileBytes() int64 {
	size := int64(len(h.Bytes))
	for _, p := range h.Parts {
		size += p.Bytes
	}
	return size
}

func (h Head) join(bodies []Body) []byte {
	if h.Bytes == nil {
		return nil
	}
	all := [][]byte{h.Bytes}
	for _, p := range h.Parts {
		all = append(all, bodies[p.Slot].Parts[p.Kind])
	}
	return bytes.Join(all, nil)
}

// Heads is what is made of the reports of all slots.
type Heads struct {
	Model, SpanIndex Head
	// Spans and Samples are what the slots say that they have encoded.
	Spans, Samples uint64
}

// Assemble makes the model's whole file from the bodies of all slots, and that of its SpanIndex if it has one.
func Assemble(cfg Config, bodies []Body) (file, spanIndex []byte, _ error) {
	reports := make([][]byte, len(bodies))
	for slot, b := range bodies {
		reports[slot] = b.Report
	}
	heads, err := AssembleHeads(cfg, reports)
	return heads.Model.join(bodies), heads.SpanIndex.join(bodies), err
}
