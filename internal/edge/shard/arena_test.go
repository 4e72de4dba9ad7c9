package shard

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tracefold/internal/span"
)

func TestTheArenaKeepsItsStringsAndGivesBackAPeak(t *testing.T) {
	type kept struct {
		chain
		want []byte
	}
	rng, a := rand.New(rand.NewPCG(1, 2)), new(arena)
	var all []*kept
	needed := 0
	churn := func(steps, most int) {
		for range steps {
			all = append(all, new(kept))
			for _, k := range []*kept{all[len(all)-1], all[rng.IntN(len(all))]} {
				more := bytes.Repeat([]byte{byte(rng.Uint32())}, 1+rng.IntN(600))
				a.append(&k.chain, more)
				k.want = append(k.want, more...)
			}
			for needed = max(needed, a.bytes()); len(all) > most; all = all[1:] {
				cells := a.appendCells(nil, all[0].chain)
				if !bytes.Equal(a.read(nil, cells)[:all[0].size], all[0].want) {
					t.Fatal("a string has changed")
				}
				for _, cell := range cells {
					a.cells.release(cell)
				}
			}
		}
	}
	churn(60_000, 20_000)
	peak := len(a.slabs)
	if held := peak * slabCells * cellBytes; held > needed*5/4 {
		t.Errorf("%d bytes are held for %d", held, needed)
	}
	if churn(40_000, 500); len(a.slabs) > peak/4 {
		t.Errorf("%d slabs of %d are still held", len(a.slabs), peak)
	}
}

// Every twentieth trace outlasts a peak, and none comes afterwards.
func TestTheTracesThatOutlastAPeakDoNotKeepItsMemory(t *testing.T) {
	const traces = 60_000
	p, body := newPending(), func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, 1+n%900) }
	var slots []int32
	for n := range traces {
		slot := p.slot(span.TraceID{byte(n), byte(n >> 8)}, uint32(n)*2654435761)
		p.traces[slot].last, slots = 1, append(slots, slot)
		p.add(&p.traces[slot], origin{}, body(n))
	}
	each := func(visit func(n int, l *loadedTrace)) {
		for n := range slots {
			if loaded, _ := p.load(slots[n : n+1]); len(loaded) > 0 {
				visit(n, &loaded[0])
			}
		}
	}
	each(func(n int, l *loadedTrace) {
		if n%20 != 0 {
			p.remove(l)
		}
	})
	if p.shrink(0); p.held() > 2*p.bytes() {
		t.Errorf("%d bytes are held for %d", p.held(), p.bytes())
	}
	left := 0
	each(func(n int, l *loadedTrace) {
		if _, data, _ := p.nextRun(l.runs); bytes.Equal(data, body(n)) {
			left++
		}
	})
	if left != traces/20 {
		t.Errorf("%d traces are left as they were", left)
	}
}
