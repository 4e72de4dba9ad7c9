package model

import (
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/scratch"
	"tracefold/internal/model/stitch"
)

// Lacking reports whether thinning has taken anchors out of the reserve.
func (r *SpanIndex) Lacking() bool { return r.lacking }

// Thin returns the reserve's file without the anchors that go at a step or before it, or nil if it has none of those.
// The others lose their stamps' details.
func (r *SpanIndex) Thin(step stitch.Thinning) ([]byte, error) {
	var file spanIndexWriter
	var part withheld
	for i := 0; i < len(r.pages) && r.staying*prefixBytes < int64(len(r.prefixes)); i++ {
		p := r.pages[i]
		err := r.readPage(p, func(_ int, a stitch.End, goneAt stitch.Thinning) bool {
			if a.Piece -= p.firstPiece; goneAt == stitch.Unthinned || goneAt > step {
				a.Stamp = a.Stamp.Plain()
				part.add(a, goneAt)
			} else {
				file.lacking = true
			}
			return true
		})
		if err != nil {
			return nil, err
		}
		if i+1 == len(r.pages) || r.pages[i+1].firstPiece != p.firstPiece {
			encoded := slices.Concat(part.parts()...)
			file.add(codec.NewReader(encoded), scratch.Of(encoded), p.firstPiece)
			part.reset()
		}
	}
	if !file.lacking {
		return nil, nil
	}
	return file.file().join()
}

// ThinnestBytes estimates what is left of the file after all thinning.
func (f ReserveFile) ThinnestBytes() int64 {
	r := &SpanIndex{file: file{int64(len(f.Head)) + f.Rest.Len(), inMemory(f.Head).read}}
	prefixes, err := r.readIndex()
	if err != nil || prefixes.size == 0 {
		return r.size
	}
	return r.size * r.staying / (prefixes.size / prefixBytes)
}
