package model

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/model/entropy"
	"tracefold/internal/span/hist"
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
	// CountedOnly is how many of its spans are in no tree, if it GaveUpWholeTraces.
	CountedOnly uint64 `json:"counted_only,omitempty"`
}

// OnlyShared reports whether the service gave up nothing but shared values. All of its counts, percentiles and shapes are then as exact as any.
func (c Coarsened) OnlyShared() bool { return slices.Equal(c.GaveUp, []string{GaveUpShared}) }

// SpansWithout returns how many spans lack something that the service gave up, or 0 if the model does not say.
func (c Coarsened) SpansWithout(what string) uint64 {
	return c.CountedOnly * uint64(bit(what == GaveUpWholeTraces))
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
	counted map[int64]uint64 // by window; see Coarsened.CountedOnly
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
		own := slices.Sorted(maps.Keys(f.windows))
		writeWindows(w, own, first(windows))
		for i := 0; i < len(own) && slices.Contains(f.gaveUp, GaveUpWholeTraces); i++ {
			w.Uint(colSummary.In(9), f.counted[own[i]])
		}
	}
}

// shortLosses stand for treeLosses in a file. The smallest models must fit a full spool, with their flags.
var shortLosses = [len(treeLosses)]string{"0", "1", "2", "3", "4", "5", "6"}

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

// readDigest reads what digest.write wrote.
func readDigest(r *entropy.Reader) *digest {
	d, windows := &digest{spans: map[int64]uint64{}}, readWindows(r, 0)
	for _, window := range windows {
		d.spans[window] = r.Uint(colSummary.In(2))
	}
	for _, n := range []*uint64{&d.totals[0], &d.totals[1], &d.trimmed[0], &d.trimmed[1]} {
		*n = r.Uint(colSummary.In(3))
	}
	d.badClocks = readTexts(r)
	losses := replaced(readTexts(r), shortLosses[:], treeLosses[:])
	for n := r.Count(colSummary.In(6)); n > 0 && r.Err() == nil; n-- {
		f := &flag{service: r.Text(colSummary.In(5)), scale: r.Below(colSummary.In(7), hist.FineScale+1), windows: map[int64]bool{}, counted: map[int64]uint64{}}
		for _, what := range losses {
			if r.Bool(colSummary.In(8)) {
				f.gaveUp = append(f.gaveUp, what)
			}
		}
		for _, window := range readWindows(r, first(windows)) {
			if f.windows[window] = true; slices.Contains(f.gaveUp, GaveUpWholeTraces) {
				f.counted[window] = r.Uint(colSummary.In(9))
			}
		}
		d.flags = append(d.flags, f)
	}
	return d
}

// lose flags a service in a window.
func (d *digest) lose(service, what string, window int64) {
	at, found := slices.BinarySearchFunc(d.flags, service, func(f *flag, service string) int { return strings.Compare(f.service, service) })
	if !found {
		d.flags = slices.Insert(d.flags, at, &flag{service: service, scale: hist.FineScale, windows: map[int64]bool{}})
	}
	f := d.flags[at]
	if f.windows[window] = true; !slices.Contains(f.gaveUp, what) {
		f.gaveUp = append(f.gaveUp, what)
	}
}

func (m *Model) readSummary(r *entropy.Reader) {
	d, s := readDigest(r), &m.summary
	windows := slices.Sorted(maps.Keys(d.spans))
	for _, window := range windows {
		s.Windows = append(s.Windows, WindowSummary{Start: m.Start(window), Spans: d.spans[window]})
	}
	share := func(i int) float64 { return float64(d.trimmed[i]) / max(float64(d.totals[i]), 1) }
	s.TrimmedAttributes, s.TrimmedStacks, s.BadClocks = share(ofAttrs), share(ofStacks), d.badClocks
	m.counted = map[string]bool{}
	for _, f := range d.flags {
		others := slices.DeleteFunc(slices.Clone(f.gaveUp), func(what string) bool { return what == GaveUpWholeTraces })
		for window := range f.windows {
			c := Coarsened{f.service, f.gaveUp, errorAt(f.scale), f.counted[window]}
			if c.CountedOnly == 0 {
				c.GaveUp = others
			}
			if i, ok := slices.BinarySearch(windows, window); ok && len(c.GaveUp) > 0 {
				s.Windows[i].Coarsened = append(s.Windows[i].Coarsened, c)
			}
		}
		m.flags[f.service], m.counted[f.service] = others, len(others) < len(f.gaveUp)
	}
}

// Summary returns the model's summary, which must not be changed.
func (m *Model) Summary() Summary { return m.summary }

// Start returns the start of a window, given as a number of windows since 1970.
func (m *Model) Start(window int64) time.Time {
	return time.Unix(0, window*int64(m.summary.Window)).UTC()
}
