package sums

import (
	"encoding/binary"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// RequestsAmong is the Kind of a row of Timeline whose requests are among the spans of another row too. It is stored.
const RequestsAmong = span.KindConsumer

// serviceWindow is a service's window, from the file's base.
type serviceWindow struct {
	service string
	window  time.Duration
}

// addTimelines fills the table Timeline, once the table Brief is packed.
// A model that keeps no time within its windows gets Brief's rows there, which have no ticks.
func (w *writer) addTimelines(m *model.Model, services []*model.Service) error {
	w.packed[Timeline] = true
	return background.Each(len(services), func(_, i int) error {
		blocks := w.services[services[i].Name]
		if !m.HasTimelines() {
			blocks[Timeline] = blocks[Brief]
			return nil
		}
		intervals, err := services[i].Timeline()
		var rows []byte
		for len(intervals) > 0 {
			window := intervals[0].Window
			var requests, others ticks
			polls, served := w.polls[serviceWindow{services[i].Name, window.Sub(w.base)}], Value{}
			for ; len(intervals) > 0 && intervals[0].Window.Equal(window); intervals = intervals[1:] {
				in := &intervals[0]
				tick := uint64(in.Start.Sub(window.Truncate(model.Tick)) / model.Tick)
				if polls.Count > 0 { // nothing says in which ticks they are
					served.Add(&Value{Count: in.Requests, Errors: in.FailedRequests})
					in = &model.Interval{Counts: model.Counts{Spans: in.Spans, Errors: in.Errors}}
				}
				requests.add(tick, in.Requests, in.FailedRequests)
				others.add(tick, in.Spans-in.Requests, in.Errors-in.FailedRequests)
			}
			rows = requests.appendRow(others.appendRow(rows, window.Sub(w.base), 0), window.Sub(w.base), span.KindServer)
			if served.Withdraw(&polls); served.Count > 0 {
				rows = appendRow(rows, window.Sub(w.base), Key{Kind: RequestsAmong}, &served)
			}
		}
		blocks[Timeline] = blockOf(Timeline, rows)
		return err
	})
}

// ticks is a row of Timeline in the making. Its counts by tick take the place of a name, so that it is stored and copied like any other row.
type ticks struct {
	name  []byte
	total Value
}

func (t *ticks) add(tick, count, errors uint64) {
	if count > 0 {
		t.name = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(t.name, tick), count), errors)
		t.total.Add(&Value{Count: count, Errors: errors})
	}
}

func (t *ticks) appendRow(dst []byte, window time.Duration, kind span.Kind) []byte {
	if t.total.Count == 0 {
		return dst
	}
	return appendRow(dst, window, Key{Name: string(t.name), Kind: kind}, &t.total)
}

// Interval is the spans that ended in one model.Tick, or in the part of it that lies in their window.
type Interval struct {
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	Count  uint64    `json:"count"`
	Errors uint64    `json:"errors"`
	// NoDetail means that it is a whole window, since an earlier release kept no finer time for some of its spans, or its model took empty polls for requests.
	NoDetail bool `json:"no_detail,omitempty"`
}

// Intervals decodes a row of Timeline, given the length of its window.
func (r *Row) Intervals(length time.Duration) (all []Interval) {
	end := r.Window.Add(length)
	if len(r.Name) == 0 {
		v := r.Value(false)
		return []Interval{{r.Window, end, v.Count, v.Errors, true}}
	}
	for in := codec.NewReader(r.Name); in.Len() > 0 && r.err == nil; r.err = in.Err() {
		start := r.Window.Truncate(model.Tick).Add(time.Duration(in.Uvarint()) * model.Tick)
		all = append(all, Interval{Start: clock.Later(start, r.Window), End: clock.Earlier(start.Add(model.Tick), end), Count: in.Uvarint(), Errors: in.Uvarint()})
	}
	return all
}
