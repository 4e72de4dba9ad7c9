package query

import (
	"context"
	"slices"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/model"
	"tracefold/internal/model/regen"
)

// ValuesInWindow is why a search by tags may both miss traces of its range and have others.
const ValuesInWindow = "the range cuts a window, and the model does not know at which of its seconds spans had this value"

// cutWindows returns the selection's windows that may have spans outside the range that was asked for.
func (s *selection) cutWindows(ctx context.Context) (cut []ledger.Range, _ error) {
	for _, sc := range s.scopes {
		for _, start := range slices.CompactFunc([]time.Time{sc.from, sc.to.Add(-sc.Length)}, time.Time.Equal) {
			end, outside := start.Add(sc.Length), false
			if !start.Before(s.From) && (s.To.IsZero() || !s.To.Before(end)) || !sc.from.Before(sc.to) {
				continue
			}
			for _, p := range (scope{sc.Region, start, end}).modelPieces() {
				m, done, err := s.engine.open(ctx, sc.Name, p.Record)
				if err != nil {
					return nil, err
				}
				for _, window := range p.Windows() {
					outside = outside || m.MayEndOutside(window, s.From, s.To)
				}
				done()
			}
			if outside {
				cut = append(cut, ledger.Range{Region: sc.Name, Start: start, End: end, State: ledger.Applied, Reason: mark.PartOfWindow.Reason()})
			}
		}
	}
	return cut, nil
}

// within reports whether a span ends in the range that was asked for, once that is widened by a margin at both ends.
func (s *selection) within(sp *regen.Span, margin time.Duration) bool {
	end := time.Unix(0, sp.End)
	return (s.From.IsZero() || !end.Before(s.From.Add(-margin))) && (s.To.IsZero() || end.Before(s.To.Add(margin)))
}

// mayBeWithin reports whether the real span that a regenerated one stands for may have ended in the range.
func (s *selection) mayBeWithin(sp regen.Span) bool { return !sp.OnTime || s.within(&sp, model.Tick) }

// doubtTimes says so if some trace of an answer lies only in such windows, and is not well within the range. So it does if tags were dealt in one.
func (s *selection) doubtTimes(ctx context.Context, answer *Traces) error {
	if len(answer.Traces)+len(answer.dealt) == 0 {
		return nil
	}
	cut, err := s.cutWindows(ctx)
	sure := func(sp regen.Span) bool {
		end := time.Unix(0, sp.End)
		inCut := slices.ContainsFunc(cut, func(r ledger.Range) bool { return r.Region == sp.Region && !end.Before(r.Start) && end.Before(r.End) })
		return s.shows(&sp) && (!inCut || sp.OnTime && s.within(&sp, -model.Tick))
	}
	isCut := func(w ledger.Range) bool {
		return slices.ContainsFunc(cut, func(r ledger.Range) bool {
			return r.Region == w.Region && r.Start.Before(w.End) && w.Start.Before(r.End)
		})
	}
	if slices.ContainsFunc(answer.dealt, isCut) {
		answer.Unknown = append(answer.Unknown, ValuesInWindow)
	} else if len(cut) > 0 && slices.ContainsFunc(answer.Traces, func(t *regen.Trace) bool { return !slices.ContainsFunc(t.Spans, sure) }) {
		answer.Unknown = append(answer.Unknown, mark.PartOfWindow.Sentence())
	}
	return err
}
