package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/search"
)

// gatheredAtOnce bounds the traces that a search has in memory.
const gatheredAtOnce = 64

// fetch asks every region but one, which may be nil, for its spans of the traces of some hits.
func (s *ringSearch) fetch(hits []hit, except *searchedRegion, held *query.Reservation) []reply {
	task := search.Task{Fetch: new(s.step.FetchOf(piecesOf(hits)))}
	replies := make([]reply, len(s.regions))
	var calls sync.WaitGroup
	for i, r := range s.regions {
		if r != except {
			calls.Go(func() { replies[i] = s.ask(r.ctx, r.name, task, held) })
		}
	}
	calls.Wait()
	return replies
}

// startProbe finds out which of a region's undecided traces have spans elsewhere. Few do, so the others never cross its link.
func (s *ringSearch) startProbe(ctx context.Context, r *searchedRegion) {
	n := min(len(r.undecided), search.MaxFetch)
	hits := r.undecided[:n:n]
	r.probing, r.undecided = hits, r.undecided[n:]
	s.start(ctx, func() func() {
		held := query.Hold(ctx)
		defer held.Release()
		replies, elsewhere := s.fetch(hits, r, held), map[span.TraceID]bool{}
		for i := range replies {
			for _, p := range replies[i].pieces {
				elsewhere[p.Trace] = true
			}
			replies[i].pieces = nil
		}
		return func() {
			r.probing = nil
			for _, h := range hits {
				if elsewhere[h.Trace] {
					s.enqueue(h)
				} else {
					h.noteDoubts(replies)
				}
			}
		}
	})
}

// noteDoubts notes why a hit that was found not to match might have, given the replies that it was judged by.
func (h hit) noteDoubts(replies []reply) {
	for _, r := range replies {
		gaps := slices.Clone(r.Gaps[min(len(r.Gaps), 1):]) // how far the rings reach is said anyway
		if r.err != nil {
			gaps = append(gaps, always(r.err.Error()))
		}
		for i := range gaps {
			gaps[i].Why = "some traces may match with spans in " + r.region + ", but " + gaps[i].Why
		}
		if slices.ContainsFunc(r.pieces, func(p exact.Piece) bool { return p.Trace == h.Trace && p.Marks&exact.Truncated != 0 }) {
			gaps = append(gaps, search.TooLarge(h.Piece))
		}
		h.region.gaps = search.AddDoubts(h.region.gaps, h.Piece, gaps...)
	}
}

// startGathering fetches the first traces that wait, and keeps those that match.
func (s *ringSearch) startGathering(ctx context.Context) {
	n := min(len(s.waiting), gatheredAtOnce)
	if want := s.wanted(); want < n && s.waiting[want-1].sure {
		n = want
	}
	hits := slices.Clone(s.waiting[:n])
	s.gathering, s.waiting = hits, s.waiting[n:]
	for _, h := range hits {
		if h.sure && s.Match == nil && s.Progress != nil {
			if m, _ := s.assemble(h, nil, nil); m != nil {
				m.Fetching, m.Partial, s.previews = true, true, append(s.previews, m)
			}
		}
	}
	s.start(ctx, func() func() {
		matches, replies, err := s.gather(ctx, hits)
		return func() {
			s.gathering, s.previews, s.err = nil, nil, err
			for i, m := range matches {
				switch {
				case m == nil:
					hits[i].noteDoubts(replies)
				case s.wanted() > 0 && s.show(ctx, m):
					s.found = append(s.found, m)
				default: // so that its time does not count as covered
					s.waiting = append(s.waiting, hits[i])
				}
			}
		}
	})
}

// show counts a trace against the answer's memory, and reports whether it fits.
func (s *ringSearch) show(ctx context.Context, m *Match) bool {
	err := query.Show(ctx, m.Trace.ShownBytes())
	if s.noRoom = errors.Is(err, query.ErrLimit); err != nil && !s.noRoom {
		s.err = err
	}
	return err == nil
}

// gather returns for each hit its whole trace, or nil if that does not match.
func (s *ringSearch) gather(ctx context.Context, hits []hit) (matches []*Match, replies []reply, _ error) {
	held := query.Hold(ctx)
	defer held.Release()
	began := time.Now()
	replies = s.fetch(hits, nil, held)
	var regions []string
	for _, r := range replies {
		regions = append(regions, r.region)
	}
	for _, h := range hits {
		m, b := s.assemble(h, replies, held)
		if m != nil {
			need := b.need()
			fetched := need.recalled(recallOf(replies, began, need.start), regions)
			if reach := h.Arrived + int64(exact.FollowFor); reach < fetched.through && (m.Trace.Partial || need.open) {
				fetched.through, fetched.doubts = reach, append(fetched.doubts, "spans that came long after its match were not fetched")
			}
			m.Trace.setNotes(need, []way{fetched}, b.cut, 0)
			if m.Listed = (Listed{m.Trace.Summary, m.Trace.Notes}); s.Match != nil && !s.Match(m.Trace) {
				m = nil
			} else if s.Bare {
				held.Count(-b.kept)
				m.Trace.Parts = nil
			}
		}
		matches = append(matches, m)
	}
	return matches, replies, held.Err()
}

// assemble puts a trace together from its hit and from a reply of each region, or of none. It returns nil unless the trace matches.
func (s *ringSearch) assemble(h hit, replies []reply, held *query.Reservation) (*Match, *builder) {
	var spans search.Trace
	b := newBuilder(h.Trace, held)
	add := func(r *searchedRegion, pieces ...exact.Piece) {
		b.add(r.name, pieces, interval{})
		for _, p := range pieces {
			if p.Trace == h.Trace && r.chosen {
				s.program.Add(&spans, p, search.AllSets)
			} else if p.Trace == h.Trace {
				s.program.Add(&spans, p, 0)
			}
		}
	}
	for i, r := range replies {
		add(s.regions[i], r.pieces...)
	}
	add(h.region, h.Piece) // in case its region could not send the rest
	t, selected := b.trace(), s.program.Select(&spans)
	if t == nil || len(selected) == 0 && !h.sure {
		return nil, nil
	}
	return newMatch(t, Listed{t.Summary, t.Notes}, selected), b
}

func newMatch(t *Trace, listed Listed, selected []search.Span) *Match {
	matched := []MatchedSpan{}
	for _, s := range selected[:min(len(selected), shownMatches)] {
		matched = append(matched, MatchedSpan{fmt.Sprintf("%016x", s.ID), s.Service, s.Name, time.Unix(0, s.Start).UTC(), time.Duration(max(s.End-s.Start, 0))})
	}
	return &Match{Listed: listed, Trace: t, Matches: len(selected), Matched: matched}
}
