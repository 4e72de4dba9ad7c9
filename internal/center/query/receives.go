package query

import (
	"context"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/stitch"
)

// unconfirmed is what an adder's series Lacks that has the receive spans of one sums.Receiver, by window. No answer keeps it.
const unconfirmed mark.Code = "unconfirmed"

// receiveSpans counts an answer's.
type receiveSpans map[receiverIn]map[window]int64

type receiverIn struct {
	region string
	sums.Receiver
}

// window is a row's. That of a block may be longer than the region's.
type window struct {
	start int64 // in Unix nanoseconds
	extra time.Duration
}

func (b *block) windowOf(r *sums.Row) window {
	w, p := window{start: r.Window.UnixNano()}, b.piece()
	if p.Record == nil {
		w.extra = p.Step
		if !p.ByStep {
			w.extra = p.To.Sub(r.Window)
		}
	}
	return w
}

func (a *adder) addReceives(of receiverIn, w window, n int64) {
	a.grown += a.receives.add(of, w, n)
}

// add returns by how many bytes all grew.
func (all receiveSpans) add(of receiverIn, w window, n int64) (grown int64) {
	if all[of] == nil {
		all[of], grown = map[window]int64{}, seriesBytes
	}
	windows := all[of]
	before := len(windows)
	if windows[w] += n; windows[w] == 0 {
		delete(windows, w)
	}
	if len(windows) == 0 {
		delete(all, of)
		grown -= seriesBytes
	}
	return grown + pointBytes*int64(len(windows)-before)
}

// receivers returns the series that Lack unconfirmed. A point's Count is its window's extra.
func (t *total) receivers() (all []*Series) {
	spans := receiveSpans{}
	for _, a := range t.adders {
		for of, windows := range a.receives {
			for w, n := range windows {
				spans.add(of, w, n)
			}
		}
	}
	for of, windows := range spans {
		s := &Series{Labels: Labels{Region: of.region, Service: of.Service, Name: of.Topic, Dimensions: of.Dimensions, Unjudged: true, Lacks: unconfirmed.Reason()}}
		for w, n := range windows {
			if n > 0 {
				s.Points = append(s.Points, Point{Start: time.Unix(0, w.start), Value: sums.Value{Count: uint64(w.extra)}})
			}
		}
		if slices.SortFunc(s.Points, func(a, b Point) int { return a.Start.Compare(b.Start) }); len(s.Points) > 0 {
			all = append(all, s)
		}
	}
	return all
}

// confirmReceives replaces those series by ones that Lack certainty where later consumer spans, or their absence, say so.
func (e *Engine) confirmReceives(ctx context.Context, v *ledger.View, q SumsQuery, all []*Series) ([]*Series, error) {
	const remembered = 24 * time.Hour
	byRegion := map[string][]*Series{}
	all = slices.DeleteFunc(all, func(s *Series) bool {
		if s.Lacks.Code == unconfirmed {
			byRegion[s.Region] = append(byRegion[s.Region], s)
		}
		return s.Lacks.Code == unconfirmed
	})
	a, counted, leftOut := &adder{SumsQuery: q}, map[stepOf]bool{}, map[stepOf]bool{}
	for _, region := range slices.Sorted(maps.Keys(byRegion)) {
		r := v.Region(region)
		followed, err := e.consumersAfter(ctx, r, byRegion[region], remembered)
		if err != nil {
			return nil, err
		}
		for _, s := range byRegion[region] {
			of := sums.Receiver{Service: s.Service, Topic: s.Name, Dimensions: s.Dimensions}
			steps, times, reach := counted, followed[of], stitch.Reach
			switch of.Receipt() {
			case sums.CountedBare:
				reach = remembered
			case sums.LeftOut:
				steps = leftOut
			default:
			}
			for _, p := range s.Points {
				until := p.Start.Add(reach + r.Length + time.Duration(p.Count))
				next, _ := slices.BinarySearchFunc(times, p.Start, time.Time.Compare)
				if follows := next < len(times) && times[next].Before(until); follows != (of.Receipt() == sums.LeftOut) {
					steps[stepOf{region, "", a.startOf(p.Start)}] = true
				}
			}
		}
	}
	return slices.Concat(all, a.lacking(counted, mark.ReceivesCounted.Reason()), a.lacking(leftOut, mark.ReceivesLeftOut.Reason())), nil
}

// consumersAfter returns, in order, when consumer spans followed the receive spans of some series, up to some time after the last.
func (e *Engine) consumersAfter(ctx context.Context, r *ledger.Region, series []*Series, reach time.Duration) (map[sums.Receiver][]time.Time, error) {
	services, from, to := map[string]bool{}, series[0].Points[0].Start, time.Time{}
	for _, s := range series {
		last := s.Points[len(s.Points)-1]
		services[s.Service], from, to = true, clock.Earlier(from, s.Points[0].Start), clock.Later(to, last.Start.Add(time.Duration(last.Count)))
	}
	from, to = r.Align(ledger.Floor(from, time.Hour), ledger.Ceil(to.Add(reach+time.Hour), time.Hour))
	followed := map[sums.Receiver][]time.Time{}
	s := &scanner{Engine: e, region: r.Name, table: sums.Deployments, countsOnly: true, match: func(service string) bool { return services[service] }}
	for _, p := range r.Pieces(from, to, 0) {
		err := s.blocks(ctx, &p, func(x *sums.Index, service string, rows []byte) error {
			return x.Scan(rows, &s.row, func(time.Time) bool { return true }, func(row *sums.Row) {
				if of, at, ok := row.Follows(service); ok {
					followed[of] = append(followed[of], at)
				}
			})
		})
		if err != nil {
			return nil, err
		}
	}
	for _, times := range followed {
		slices.SortFunc(times, time.Time.Compare)
	}
	return followed, nil
}
