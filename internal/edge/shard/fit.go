package shard

import (
	"log/slog"
	"slices"

	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/position"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
)

// fit is the sink that fills the open window's Fitter. It counts what goes in, for the commit's check.
type fit struct {
	cfg        Config
	countsOnly *position.CountsOnly
	breathe    func() // called often in a long step
	window     int64
	fitter     *model.Fitter
	result     Result
	chunks     [][]*chunk    // by slot
	scratch    *scratch.File // has their data
	load       []int         // by slot: the bytes of the last window's chunks
}

func newFit(cfg Config, st *position.State, slots int, breathe func()) *fit {
	f := &fit{cfg: cfg, breathe: breathe, countsOnly: st.CountsOnly}
	fitter := model.NewFitter(cfg.Model)
	fitter.Spread(slots)
	f.begin(st.Next, fitter)
	f.load = make([]int, fitter.Slots())
	return f
}

func (f *fit) begin(window int64, fitter *model.Fitter) {
	f.window, f.fitter, f.result, f.chunks = window, fitter, Result{}, make([][]*chunk, fitter.Slots())
	f.scratch = f.cfg.Scratch.NewFile()
	if p := f.countsOnly; p != nil && window <= p.Window {
		fitter.CountsOnly = func(service uint64) bool { return len(p.Services) == 0 || slices.Contains(p.Services, service) }
	}
}

// drain makes the chunks that are due at a log position. Each costs its owner a request, but
// the logs keep room for twice their size in every slot. They get smaller towards the seal, so that little is left for it.
func (f *fit) drain(now int64) {
	const least, most = 32 << 10, 384 << 10
	s := f.cfg.Schedule
	left := float64(s.End(f.window)+int64(s.Grace)-now) / float64(s.Window)
	f.fitter.Drain(int(min(max(3*left*most, least), most)), func(slot int, data []byte) { f.add(slot).set(f.scratch.Put(data)) })
}

// prepare spreads the work on the window's profiles over most of the grace period. Nearly all have come by then.
func (f *fit) prepare(now int64) {
	s := f.cfg.Schedule
	passed := float64(now-s.End(f.window)) / float64(max(s.Grace, 1))
	f.fitter.PrepareProfiles((passed - 0.1) / 0.8)
}

func (f *fit) add(slot int) *chunk {
	c := &chunk{made: make(chan struct{})}
	f.chunks[slot] = append(f.chunks[slot], c)
	return c
}

// seal gives publish the window's chunks, then makes each slot's last one, and begins the next window.
// So a slot can be merged as soon as all shards have made it.
func (f *fit) seal(publish func(chunks [][]*chunk, load []int)) {
	if slices.Max(f.load) == 0 { // the last window, if it had one, says nothing of which slots are large
		f.load = make([]int, len(f.chunks))
		for slot, chunks := range f.chunks {
			f.load[slot] = f.fitter.Pending(slot) + sizeOf(chunks)
		}
	}
	last := make([]*chunk, len(f.chunks))
	for slot := range last {
		last[slot] = f.add(slot)
	}
	publish(f.chunks, f.load)
	next, load := f.fitter.Next(), make([]int, len(f.load))
	f.fitter.SealEach(model.LargestFirst(f.load), func(slot int, data []byte) {
		last[slot].set(f.scratch.Put(data))
		f.breathe()
		load[slot] = sizeOf(f.chunks[slot])
	})
	f.load = load
	next.Recycle(f.fitter)
	f.begin(f.cfg.Schedule.End(f.window), next)
}

func sizeOf(chunks []*chunk) (bytes int) {
	for _, c := range chunks {
		bytes += c.data.Len()
	}
	return bytes
}

func (f *fit) traces(b *span.Batch, counted bool) {
	f.breathe() // one step can pass on very many
	f.result.Taken.Spans += uint64(len(b.Spans))
	for i := range b.Spans {
		if b.Spans[i].Status == span.StatusError {
			f.result.Taken.Errors++
		}
	}
	if counted {
		countedSpans.Add(float64(len(b.Spans)))
		f.fitter.Count(b)
	} else {
		f.fitter.Add(b, f.cfg.OnCandidate)
	}
}

func (f *fit) badClock(service string) { f.fitter.MarkBadClock(service) }

func (f *fit) profile(body []byte, end int64, labels stacks.VersionLabels, counted bool) {
	add := f.fitter.AddLabelledProfile
	if counted {
		add = f.fitter.CountProfile
	}
	samples, err := stacks.SamplesOf(body)
	if err == nil {
		err = add(body, end, labels)
	}
	if err != nil {
		slog.Error("A stored profile cannot be read", "error", err) // intake made it, so this is a bug
		f.result.Unreadable++
		return
	}
	f.result.Taken.Add(model.Totals{Samples: samples})
}
