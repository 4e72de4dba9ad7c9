package regen

import (
	"sync"

	"tracefold/internal/base/lru"
	"tracefold/internal/model/values"
)

// mostAgreed is the most spans of a model without shared values whose values are assigned all at once, so that the spans of a trace agree
// on them. The first trace that is asked of it waits for that. In a larger one, only like spans of one block swap tuples.
const mostAgreed = 1 << 16

// agreement has the tuples of each value set of such a model, by its block's first piece and its path.
type agreement map[[2]uint32]values.Tuples

// agreements are kept from call to call, by their sources' seeds. They take about 60 bytes a span.
var agreements = struct {
	sync.Mutex
	*lru.Cache[uint64, agreement]
}{Cache: lru.New[uint64, agreement](16 * mostAgreed)}

// agrees reports whether a source's values are assigned all at once.
func (s *source) agrees() bool {
	return s.spans <= mostAgreed && !s.AsLarge && !must(s.Model.Arranged())
}

// recipient returns the recipient of a span of a block.
func (e *engine) recipient(d *assigned, i int32) recipient {
	if s := d.group.source; s.agreement == nil && s.agrees() {
		agreements.Lock()
		s.agreement, _ = agreements.Get(s.seed)
		agreements.Unlock()
		if s.agreement == nil {
			newEngine(e.ctx, nil, 0, false).agree(s) // so that a search goes the same way whether it was kept or not
		}
	}
	return d.recipient(i)
}

// agree assigns all of a source's trees, and has their spans swap tuples.
func (e *engine) agree(s *source) {
	spans, all := make([]values.Sitter, 0, s.spans), agreement{}
	for g := range s.catalog().Groups {
		view := e.group(s, g)
		for _, first := range view.first[:len(view.Blocks)] {
			d, _ := e.block(piece{s, first})
			for k, top := range d.tops {
				for i := top; i < top+d.spans[top].size; i++ {
					if view.ops[d.spans[i].path].table().Partial() {
						continue
					}
					at := d.recipient(i)
					spans = append(spans, values.Sitter{ValueSet: at.valueSet, Band: at.band, Recipient: at.recipient, Tree: int32(first) + int32(k)})
					if at.recipient == 0 {
						all[[2]uint32{first, uint32(d.spans[i].path)}] = at.valueSet.Tuples()
					}
				}
			}
		}
	}
	values.Agree(spans)
	agreements.Lock()
	defer agreements.Unlock()
	s.agreement = all
	agreements.Add(s.seed, all, len(spans)+1000)
}
