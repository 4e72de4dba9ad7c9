package merge

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/scratch"
	"tracefold/internal/model"
)

// packBody returns a slot's body as a merge worker sends it: the report and then each part, all with their lengths.
func packBody(b model.Body) []byte {
	var all [][]byte
	for _, field := range append([][]byte{b.Report}, b.Parts[:]...) {
		all = append(all, binary.AppendUvarint(nil, uint64(len(field))), field)
	}
	return slices.Concat(all...)
}

// bodies is what the leader keeps of the slots' bodies, by slot. The parts are nearly all of the bytes, and may be on its disk.
type bodies struct {
	reports [][]byte
	parts   [][model.PartKinds]scratch.Piece
}

func newBodies(slots int) *bodies {
	return &bodies{make([][]byte, slots), make([][model.PartKinds]scratch.Piece, slots)}
}

// put takes what packBody made. Calls for different slots may run at once.
func (b *bodies) put(slot int, packed []byte, file *scratch.File) error {
	in := codec.NewReader(packed)
	b.reports[slot] = bytes.Clone(in.Bytes())
	for kind := range b.parts[slot] {
		b.parts[slot][kind] = file.Put(bytes.Clone(in.Bytes())) // or one part in memory would keep the others there
	}
	return in.Err()
}

// after returns the parts that follow a file's head.
func (b *bodies) after(head model.Head) (rest scratch.Content, _ error) {
	for _, ref := range head.Parts {
		part := b.parts[ref.Slot][ref.Kind]
		if int64(part.Len()) != ref.Bytes {
			return nil, fmt.Errorf("slot %d has sent %d bytes, and reports %d", ref.Slot, part.Len(), ref.Bytes)
		}
		rest = append(rest, part)
	}
	return rest, nil
}

// Made is a model and its span index.
type Made struct {
	File []byte
	Cuts []int64 // see spool.Item
	// IndexHead and IndexRest are the file of the model.SpanIndex, which is several times as large as the model. IndexHead is nil if there is none.
	IndexHead []byte
	IndexRest scratch.Content
}

// assemble puts the bodies together. It cuts the model around each slot's trees that have at least large bytes.
func (b *bodies) assemble(cfg model.Config, large int) (made Made, _ error) {
	heads, err := model.AssembleHeads(cfg, b.reports)
	if err != nil {
		return made, err
	}
	rest, err := b.after(heads.Model)
	if err != nil {
		return made, err
	}
	if made.File, err = append(scratch.Content{scratch.Of(heads.Model.Bytes)}, rest...).Bytes(); err != nil {
		return made, err
	}
	at := int64(len(heads.Model.Bytes))
	for _, p := range heads.Model.Parts {
		if p.Kind == model.TreesPart && p.Bytes >= int64(large) {
			made.Cuts = append(made.Cuts, at, at+p.Bytes)
		}
		at += p.Bytes
	}
	made.Cuts, made.IndexHead = slices.Compact(made.Cuts), heads.SpanIndex.Bytes
	made.IndexRest, err = b.after(heads.SpanIndex)
	return made, err
}
