package shard

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/reuse"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/model/tree"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// passing is what an assembler knows of its batch.
type passing struct {
	unpacker record.Unpacker
	loaded   []loadedTrace // by trace
	hashes   []uint64      // by trace
	runs     []unpackedRun
	keys     []dedup.Key     // by span
	verdicts []dedup.Verdict // by span
	linker   tree.Linker
	hasher   span.Fingerprinter
}

// waits takes the place of a verdict for the spans of a trace that stays pending.
const waits = dedup.Unknown + 1

// unpackedRun is a run whose spans are in the batch.
type unpackedRun struct {
	source   *source
	data     []byte
	from, to int
}

// pass hands the new spans of some traces to the sink, and forgets those traces. If onlyWhole
// is set, it keeps the traces in which a parent is missing, and returns them. Even a trace that is only counted needs that, to tell what is nested.
func (a *assembler) pass(slots []int32, onlyWhole bool) (orphans []int32) {
	whole, counted := a.divide(slots)
	orphans = a.passAll(whole, false, onlyWhole)
	orphans = append(orphans, a.passAll(append(counted, a.slim...), true, onlyWhole)...)
	a.slim = a.slim[:0]
	return orphans
}

// passAll is pass for traces of one tier.
func (a *assembler) passAll(slots []int32, counted, onlyWhole bool) (orphans []int32) {
	if len(slots) > 0 {
		a.timed(counted, func() (passed int) {
			passed, orphans = a.passBatches(slots, counted, onlyWhole)
			return passed
		})
	}
	return orphans
}

func (a *assembler) passBatches(slots []int32, counted, onlyWhole bool) (passed int, orphans []int32) {
	a.lateLast(slots)
	for b := a.batch; len(slots) > 0; {
		a.loaded, slots = a.pending.load(slots)
		a.unpack()
		runs, fresh := a.runs, 0
		for k := range b.Traces {
			t, l, n := &b.Traces[k], &a.loaded[k], 0
			for n < len(runs) && runs[n].to <= t.To {
				n++
			}
			whole, distinct := a.linker.FindParents(b.Spans[t.From:t.To], b.Parents[t.From:t.To])
			slim := !counted && a.hasSlim(runs[:n])
			if t.HasParents = distinct; slim || onlyWhole && !whole {
				if slim {
					a.slim = append(a.slim, l.slot)
				} else {
					orphans = append(orphans, l.slot)
				}
				for i := t.From; i < t.To; i++ {
					a.verdicts[i] = waits
				}
			} else {
				first := a.pending.traces[l.slot].first
				fresh += a.judgeTrace(t, a.hashes[k], runs[:n], a.arrival(first))
				fresh -= a.countedAcrossUpgrade(t, a.hashes[k], a.arrival(first))
				a.settle(t, first, runs[:n])
				a.noteTaken(l)
				a.pending.remove(l)
				passed += t.To - t.From
			}
			runs = runs[n:]
		}
		if fresh < len(b.Spans) {
			b.Keep(func(_ *span.Trace, i int) bool { return a.verdicts[i] == dedup.New })
		}
		if fresh > 0 {
			a.out.traces(b, counted)
		}
	}
	return passed, orphans
}

// lateLast moves the traces that must be looked for in files to the end, in order of time. Resends
// come in any order, and would otherwise each read a block that the next has pushed out of the cache.
func (a *assembler) lateLast(slots []int32) {
	var late []int32
	n := 0
	for _, slot := range slots {
		if a.index.InFiles(a.pending.traces[slot].firstEnd) {
			late = append(late, slot)
		} else {
			slots[n] = slot
			n++
		}
	}
	slices.SortStableFunc(late, func(x, y int32) int { return cmp.Compare(a.pending.traces[x].firstEnd, a.pending.traces[y].firstEnd) })
	copy(slots[n:], late)
}

// unpack makes the batch of the loaded traces, and each span's key.
func (a *assembler) unpack() {
	b := a.batch
	b.Reset()
	a.runs, a.hashes = a.runs[:0], a.hashes[:0]
	for _, l := range a.loaded {
		from := len(b.Spans)
		for rest := l.runs; len(rest) > 0; {
			r := unpackedRun{from: len(b.Spans)}
			r.source, r.data, rest = a.pending.nextRun(rest)
			a.unpacker.Add(b, r.source.dict, r.data)
			r.to = len(b.Spans)
			a.runs = append(a.runs, r)
		}
		b.Traces = append(b.Traces, span.Trace{ID: a.pending.traces[l.slot].id, From: from, To: len(b.Spans), Piece: len(l.runs) > maxTraceBytes})
	}
	a.unpacker.Finish(b)
	b.Parents = reuse.Resize(b.Parents, len(b.Spans))
	a.keys, a.verdicts = reuse.Resize(a.keys, len(b.Spans)), reuse.Resize(a.verdicts, len(b.Spans))
	for _, t := range b.Traces {
		a.hashes = append(a.hashes, xxh3.Hash(t.ID[:]))
		a.index.Prefetch(a.hashes[len(a.hashes)-1])
		for i, fingerprint := range a.hasher.Each(b, &t) {
			a.keys[i] = dedup.SpanKey(b.Spans[i].End, fingerprint)
		}
	}
}

// settle corrects the clocks of a trace whose spans have their verdicts, and sets aside those that may or may not be new.
// first is the earliest that the trace can have arrived.
func (a *assembler) settle(t *span.Trace, first int64, runs []unpackedRun) {
	spans, verdicts := a.batch.Spans, a.verdicts
	for _, r := range runs {
		a.noteTook(r.source.stretch, verdicts[r.from:r.to]...)
		a.noteWriter(r.source, verdicts[r.from:r.to])
		resent := slices.Contains(verdicts[r.from:r.to], dedup.Unknown) && r.source.resends.has(runHash(t.ID, r.data))
		for i := r.from; i < r.to; i++ {
			switch s := &spans[i]; verdicts[i] {
			case dedup.New:
				if s.MendStart(); r.source.badClock(s.End) {
					a.noteSpanClock(s, r.source.now, true)
					s.Start, s.End, s.Flags = r.source.now-s.Duration(), r.source.now, s.Flags|span.BadClock
				} else if a.forgotten.WasEarly(s.End) {
					a.noteSpanClock(s, s.End, false)
				}
			case dedup.Duplicate:
				a.duplicates, a.dropped = a.duplicates+1, true
			case dedup.Unknown:
				if resent {
					a.duplicates++
					continue
				}
				whole := a.batch.Expand(s)
				whole.Content = a.batch.Content(i)
				a.deferRecord(r.source.stretch, first, r.source.arrival(), r.source.stamp).AddSpan(t.ID, &whole, a.batch.Former[i]...)
			}
		}
		a.pending.unuse(r.source)
	}
}

// noteSpanClock names a span's clock by its service. What releases up to c298602d stored names it by its whole resource.
func (a *assembler) noteSpanClock(s *span.Skeleton, counts int64, bad bool) {
	a.noteRepeat(a.batch.Resource(a.batch.Variables[s.First].Value()).Hash, s.End, counts, bad)
	a.noteClock(s.Service, s.End, counts, bad)
}
