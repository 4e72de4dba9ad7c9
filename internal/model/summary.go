package model

import (
	"maps"
	"slices"
	"time"

	"tracefold/internal/model/entropy"
	"tracefold/internal/model/hist"
)

// Summary is what a model says about itself.
type Summary struct {
	Window    time.Duration   `json:"window_ns"`
	Windows   []WindowSummary `json:"windows"` // those with spans or profiles, in order
	BadClocks []string        `json:"bad_clocks"`
	// The shares of attribute values and of CPU that were trimmed from the tails.
	TrimmedAttributes float64        `json:"trimmed_attributes"`
	TrimmedStacks     float64        `json:"trimmed_stacks"`
	Bytes             map[string]int `json:"bytes"` // by section
}

// WindowSummary is a model's share of one window.
type WindowSummary struct {
	Start     time.Time   `json:"start"`
	Spans     uint64      `json:"spans"`
	Coarsened []Coarsened `json:"coarsened"`
}

// Coarsened says what was given up for one service.
type Coarsened struct {
	Service string   `json:"service"`
	GaveUp  []string `json:"gave_up"`
	Error   float64  `json:"error"` // the bound on its percentiles
}

// digest is a summary as the file holds it.
type digest struct {
	spans           map[int64]uint64 // by window
	totals, trimmed [2]uint64        // see account
	badClocks       []string
	flags           []*flag // by service
}

type flag struct {
	service string
	gaveUp  []string
	scale   int
	windows map[int64]bool
}

var colSummary = entropy.NewColumn("summary", 10)

func (d *digest) write(w *entropy.Writer) {
	windows := slices.Sorted(maps.Keys(d.spans))
	writeWindows(w, windows, 0)
	for _, window := range windows {
		w.Uint(colSummary.In(2), d.spans[window])
	}
	for _, n := range slices.Concat(d.totals[:], d.trimmed[:]) {
		w.Uint(colSummary.In(3), n)
	}
	writeTexts(w, d.badClocks)
	var losses []string
	for _, f := range d.flags {
		losses = append(losses, f.gaveUp...)
		slices.Sort(losses)
		losses = slices.Compact(losses)
	}
	writeTexts(w, replaced(losses, treeLosses[:], shortLosses[:]))
	w.Count(colSummary.In(6), len(d.flags))
	for _, f := range d.flags {
		w.Text(colSummary.In(5), f.service)
		w.Uint(colSummary.In(7), uint64(f.scale))
		for _, what := range losses {
			w.Bool(colSummary.In(8), slices.Contains(f.gaveUp, what))
		}
		writeWindows(w, slices.Sorted(maps.Keys(f.windows)), first(windows))
	}
}

// shortLosses stand for treeLosses in a file. The smallest models must fit a full spool, with their flags.
var shortLosses = [len(treeLosses)]string{"0", "1", "2", "3", "4", "5"}

// replaced returns texts, with each that is among some in the place of its like among others.
func replaced(texts, some, others []string) []string {
	texts = slices.Clone(texts)
	for i, text := range texts {
		if at := slices.Index(some, text); at >= 0 {
			texts[i] = others[at]
		}
	}
	return texts
}

func first(windows []int64) int64 {
	if len(windows) == 0 {
		return 0
	}
	return windows[0]
}

func writeWindows(w *entropy.Writer, windows []int64, from int64) {
	w.Count(colSummary, len(windows))
	for _, window := range windows {
		w.Int(colSummary.In(1), window-from)
		from = window
	}
}

func readWindows(r *entropy.Reader, from int64) (windows []int64) {
	for range r.Count(colSummary) {
		from += r.Int(colSummary.In(1))
		windows = append(windows, from)
	}
	return windows
}

func writeTexts(w *entropy.Writer, texts []string) {
	w.Count(colSummary.In(4), len(texts))
	for _, s := range texts {
		w.Text(colSummary.In(5), s)
	}
}

func readTexts(r *entropy.Reader) (texts []string) {
	for range r.Count(colSummary.In(4)) {
		texts = append(texts, r.Text(colSummary.In(5)))
	}
	return texts
}

// readSummary reads what digest.write wrote.
func (m *Model) readSummary(r *entropy.Reader) {
	s, windows := &m.summary, readWindows(r, 0)
	for _, window := range windows {
		s.Windows = append(s.Windows, WindowSummary{Start: m.Start(window), Spans: r.Uint(colSummary.In(2))})
	}
	var n [4]float64
	for i := range n {
		n[i] = float64(r.Uint(colSummary.In(3)))
	}
	s.TrimmedAttributes, s.TrimmedStacks, s.BadClocks = n[2]/max(n[0], 1), n[3]/max(n[1], 1), readTexts(r)
	losses := replaced(readTexts(r), shortLosses[:], treeLosses[:])
	for n := r.Count(colSummary.In(6)); n > 0 && r.Err() == nil; n-- {
		c := Coarsened{Service: r.Text(colSummary.In(5)), Error: errorAt(r.Below(colSummary.In(7), hist.FineScale+1))}
		for _, what := range losses {
			if r.Bool(colSummary.In(8)) {
				c.GaveUp = append(c.GaveUp, what)
			}
		}
		for _, window := range readWindows(r, first(windows)) {
			if i, ok := slices.BinarySearch(windows, window); ok {
				s.Windows[i].Coarsened = append(s.Windows[i].Coarsened, c)
			}
		}
		m.flags[c.Service] = c.GaveUp
	}
}

// Summary returns the model's summary, which must not be changed.
func (m *Model) Summary() Summary { return m.summary }

// Start returns the start of a window, given as a number of windows since 1970.
func (m *Model) Start(window int64) time.Time {
	return time.Unix(0, window*int64(m.summary.Window)).UTC()
}
