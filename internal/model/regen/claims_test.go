package regen_test

import (
	"encoding/binary"
	"fmt"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

func traceNumber(n int) (id span.TraceID) {
	binary.BigEndian.PutUint64(id[8:], uint64(n)+1)
	return id
}

// quick returns a span of a millisecond.
func quick(name string, kind span.Kind, id, parent int) span.Span {
	return span.Span{ID: uint64(id), Parent: uint64(parent), Start: epoch.UnixNano(), End: epoch.UnixNano() + 1e6,
		Op: span.NewOp("cart", name, kind), Resource: span.NewResource(nil)}
}

// families counts the spans with a name, by how many children they have.
func families(all []*regen.Trace, name string) map[int]int {
	counts := map[int]int{}
	for _, tr := range all {
		children := map[uint64]int{}
		for _, sp := range tr.Spans {
			children[sp.Parent]++
		}
		for _, sp := range tr.Spans {
			if sp.Op.Name == name {
				counts[children[sp.ID]]++
			}
		}
	}
	return counts
}

// Each request has two children, which come one and two seals late.
func TestLateChildrenOfPiecesThatLookAlikeKeepTheirOwnParents(t *testing.T) {
	const requests = 5000
	for _, c := range []struct {
		name           string
		traces, parent int
	}{
		{"roots", requests, 0},
		{"fragments", requests, 1 << 30},
		{"several fragments of each trace", requests / 25, 1 << 30},
	} {
		t.Run(c.name, func(t *testing.T) {
			var sources []regen.Source
			f := model.NewFitter(model.Config{CrossRegion: true})
			for late := range 3 {
				spans := make([][]span.Span, c.traces)
				for i := range requests {
					sp := quick("GET /cart", span.KindServer, 3*i+1, c.parent)
					if late > 0 {
						sp = quick(fmt.Sprint("audit", late), span.KindInternal, 3*i+1+late, 3*i+1)
					}
					spans[i%c.traces] = append(spans[i%c.traces], sp)
				}
				for n := range spans {
					f.AddTrace(traceNumber(n), spans[n])
				}
				next := f.Next()
				sources, f = append(sources, seal(t, "r1", f, model.Budget{})), next
			}
			if got := families(traces(t, sources, regen.Query{}), "GET /cart"); got[2] != requests {
				t.Errorf("requests by their number of children: %v; all %d had 2", got, requests)
			}
		})
	}
}
