package merge

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/scratch"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
)

// packBody returns a slot's body as a merge worker sends it: the report, the file of its keys if they have one, and then each part, all with their lengths.
func packBody(b model.Body, keys *spool.StagedKeys) ([]byte, error) {
	if keys != nil {
		b.Parts[model.KeyPrefixesPart], b.Parts[model.KeyPagesPart] = nil, nil
	}
	file, err := json.Marshal(keys)
	var all [][]byte
	for _, field := range append([][]byte{b.Report, file}, b.Parts[:]...) {
		all = append(all, binary.AppendUvarint(nil, uint64(len(field))), field)
	}
	return slices.Concat(all...), err
}

// bodies is what the leader keeps of the slots' bodies, by slot. The parts are nearly all of the bytes, and may be on its disk.
type bodies struct {
	reports [][]byte
	parts   [][model.PartKinds]scratch.Piece
	keys    []*spool.StagedKeys // in place of some slots' parts
}

func newBodies(slots int) *bodies {
	return &bodies{make([][]byte, slots), make([][model.PartKinds]scratch.Piece, slots), make([]*spool.StagedKeys, slots)}
}

// put takes what packBody made. Calls for different slots may run at once.
func (b *bodies) put(slot int, packed []byte, file *scratch.File) error {
	in := codec.NewReader(packed)
	b.reports[slot] = bytes.Clone(in.Bytes())
	if err := json.Unmarshal(in.Bytes(), &b.keys[slot]); err != nil {
		return err
	}
	for kind := range b.parts[slot] {
		b.parts[slot][kind] = file.Put(bytes.Clone(in.Bytes())) // or one part in memory would keep the others there
	}
	return in.Err()
}

// after returns the parts that follow a file's head, and the files that stand in for the others.
func (b *bodies) after(head model.Head) (rest scratch.Content, files []spool.StagedKeys, _ error) {
	at, reported := int64(len(head.Bytes)), map[int]int64{}
	for _, ref := range head.Parts {
		part, keys := b.parts[ref.Slot][ref.Kind], b.keys[ref.Slot]
		switch {
		case keys != nil && ref.Kind >= model.ModelKinds:
			if ref.Kind == model.KeyPrefixesPart { // its pages follow
				keys.At = at
				files = append(files, *keys)
			}
			reported[ref.Slot] += ref.Bytes
		case int64(part.Len()) != ref.Bytes:
			return nil, nil, fmt.Errorf("slot %d has sent %d bytes, and reports %d", ref.Slot, part.Len(), ref.Bytes)
		default:
			rest = append(rest, part)
		}
		at += ref.Bytes
	}
	for slot, bytes := range reported {
		if stored := b.keys[slot].Bytes; stored != bytes {
			return nil, nil, fmt.Errorf("slot %d has stored %d bytes of keys, and reports %d", slot, stored, bytes)
		}
	}
	return rest, files, nil
}

// Made is a model and its span index.
type Made struct {
	File []byte
	Cuts []int64 // see spool.Item
	// IndexHead and IndexRest are the file of the model.SpanIndex, which is several times as large as the model. IndexHead is nil if there is none.
	IndexHead []byte
	IndexRest scratch.Content
	SlotKeys  []spool.StagedKeys // what IndexRest leaves out
}

// assemble puts the bodies together. It cuts the model around each slot's trees that have at least large bytes.
func (b *bodies) assemble(cfg model.Config, large int) (made Made, _ error) {
	heads, err := model.AssembleHeads(cfg, b.reports)
	if err != nil {
		return made, err
	}
	rest, _, err := b.after(heads.Model)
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
	made.IndexRest, made.SlotKeys, err = b.after(heads.SpanIndex)
	return made, err
}
