package model

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/codec"
)

// stretch is the first and the last end of a window's spans, in nanoseconds from its start.
type stretch struct{ first, last uint64 }

// stretches has one for each window with spans.
type stretches map[int64]stretch

func (all stretches) add(window int64, s stretch) {
	if known, ok := all[window]; ok {
		s = stretch{min(s.first, known.first), max(s.last, known.last)}
	}
	all[window] = s
}

func (all stretches) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(all)))
	var before int64
	for _, window := range slices.Sorted(maps.Keys(all)) {
		dst, before = binary.AppendUvarint(binary.AppendUvarint(binary.AppendVarint(dst, window-before), all[window].first), all[window].last-all[window].first), window
	}
	return dst
}

// merge adds what append wrote.
func (all stretches) merge(r *codec.Reader) {
	var window int64
	for range r.Count() {
		window += r.Varint()
		first := r.Uvarint()
		all.add(window, stretch{first, first + r.Uvarint()})
	}
}

// noteEnds adds the spans of the batch to the Fitter's stretches.
func (f *Fitter) noteEnds() {
	spans, length := f.batch.Spans, uint64(f.cfg.Window)
	for i := 0; i < len(spans); {
		window, s := windowOf(spans[i].End, f.cfg.Window), stretch{first: length}
		for ; i < len(spans); i++ {
			at := uint64(spans[i].End) - uint64(window)*length
			if at >= length {
				break
			}
			s = stretch{min(s.first, at), max(s.last, at)}
		}
		f.stretches.add(window, s)
	}
}

// MayEndOutside reports whether any of a window's spans may have ended before from, or at or after to. A zero time is no bound.
func (m *Model) MayEndOutside(window, from, to time.Time) bool {
	s, ok := m.stretches[windowOf(window.UnixNano(), m.summary.Window)]
	if !m.since4 {
		s, ok = stretch{0, uint64(m.summary.Window - 1)}, slices.ContainsFunc(m.summary.Windows, func(w WindowSummary) bool { return w.Start.Equal(window) && w.Spans > 0 })
	}
	return ok && (window.Add(time.Duration(s.first)).Before(from) || !to.IsZero() && !window.Add(time.Duration(s.last)).Before(to))
}
