package model

import (
	"encoding/binary"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/names"
	"tracefold/internal/span/hist"
)

// Seal returns the one chunk of each slot, of a Fitter that was neither spread nor drained, and uses it up.
// A slot with nothing in it is nil.
func (f *Fitter) Seal() (parts [Ranges][]byte) {
	f.SealEach(LargestFirst(make([]int, Ranges)), func(r int, part []byte) { parts[r] = part })
	return parts
}

// SealEach hands over each slot's last chunk as soon as it is made, and uses the Fitter up. order lists every slot once.
func (f *Fitter) SealEach(order []int, fn func(slot int, part []byte)) {
	services := make([][]*names.Owner, f.Slots())
	for _, s := range f.names.Services {
		services[rangeOf(s.Hash)] = append(services[rangeOf(s.Hash)], s)
	}
	f.values.Flush()
	var b, table []byte
	timelines, counted := f.timelines.byService(), f.countedBySlot()
	slow := binary.AppendUvarint(binary.AppendUvarint(nil, f.tops.Count()), uint64(hist.Fine(f.tops.Quantile(slowQuantile))))
	slow = f.timer.append(f.stretches.append(slow))
	for _, slot := range order {
		if !f.logs[slot].Used() && len(f.fresh[slot]) == 0 && len(services[slot]) == 0 {
			fn(slot, nil)
			continue
		}
		cells := new(flat.Table)
		if slot == flatRange {
			cells = &f.flat
		}
		if slot < Ranges {
			f.counted.addTo(cells, counted[slot])
		}
		if table = table[:0]; len(cells.Cells) > 0 {
			table = cells.Append(table)
		}
		b = binary.AppendUvarint(codec.AppendBytes(b[:0], table), uint64(len(services[slot])))
		for _, s := range services[slot] {
			f.atHand = s.Hash
			b = f.names.AppendService(binary.AppendUvarint(codec.AppendBytes(b, s.Name), uint64(s.Marks)), s)
			b = timelines[s.Hash].append(b)
			table = f.stacks.AppendPartial(table[:0], s.Name)
			b = codec.AppendBytes(b, table)
			if s.Name == names.OtherServices {
				b = codec.AppendBytes(b, []byte(f.names.Refused))
			}
		}
		f.atHand = 0
		fn(slot, f.chunk(slot, slow, b))
	}
}

// CheckChunk returns an error unless a chunk is whole and of the version that a Merger reads. One that was stored may be of an earlier release.
func CheckChunk(chunk []byte) (err error) {
	if len(chunk) > 0 {
		_, err = partFormat.Unwrap(chunk)
	}
	return err
}

// Drain hands over a chunk for each slot that has logged at least so many bytes since its last.
// That much is then not left for the seal.
func (f *Fitter) Drain(least int, fn func(slot int, part []byte)) {
	for slot := range f.logs {
		if f.Pending(slot) >= least {
			fn(slot, f.chunk(slot, []byte{0, 0, 0, 0}, []byte{0, 0}))
		}
	}
}

// Pending is about the bytes that a slot has logged since its last chunk.
func (f *Fitter) Pending(slot int) int {
	if slot < Ranges {
		return f.logs[slot].Pending() + f.values.Pending(slot)
	}
	return f.logs[slot].Pending()
}

// chunk empties a slot's logs into a chunk, for Merger.Add. slow and totals are empty except in a window's last chunk.
// There, slow has the number of pieces, where the slow ones begin, the stretches and the slowness, and totals has the
// flat cells and the services.
func (f *Fitter) chunk(slot int, slow, totals []byte) []byte {
	// The rows that are new to the slot, each after the step from the one before, and then a step of 0.
	refs, next := f.refs[:0], uint32(0)
	slices.Sort(f.fresh[slot])
	for _, row := range f.fresh[slot] {
		refs, next = f.names.Entries[row].Ref.Append(binary.AppendUvarint(refs, uint64(row+1-next))), row+1
	}
	refs = append(refs, 0)
	f.refs, f.fresh[slot] = refs, f.fresh[slot][:0]
	parts := slices.Concat([][]byte{slow, refs}, f.logs[slot].Take(), [][]byte{totals})

	var values [][]byte
	if slot < Ranges {
		values = f.values.Take(slot)
	}
	size := 0
	for _, part := range values {
		size += len(part)
	}
	return partFormat.Join(append(append(parts, binary.AppendUvarint(nil, uint64(size))), values...)...)
}
