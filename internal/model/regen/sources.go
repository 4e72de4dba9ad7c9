package regen

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
)

// ModelLookup finds the models that a trace may go on in. Its answers do not depend on the
// query, so a trace is the same wherever it is met. A model always comes with one pointer.
type ModelLookup interface {
	// Holding returns a region's models that have data for a window, given as a number of windows since 1970.
	Holding(region string, window int64) ([]Source, error)
	// Near returns the models whose pieces may join those of one, itself included. Each has that one in turn.
	Near(Source) ([]Source, error)
}

// given is the ModelLookup of a call that has all its sources from the start.
type given []*source

func (g given) Holding(region string, window int64) (found []Source, _ error) {
	for _, s := range g {
		if s.Region == region && s.holds(window) {
			found = append(found, s.Source)
		}
	}
	return found, nil
}

// Near cannot know when a model was sealed, so it goes by its busiest window and its newest.
func (g given) Near(of Source) (found []Source, _ error) {
	s := g[slices.IndexFunc(g, func(s *source) bool { return s.Region == of.Region && s.Model == of.Model })]
	for _, other := range g {
		apart := min(other.home.Sub(s.home).Abs(), other.newest().Sub(s.newest()).Abs())
		if apart-time.Duration(max(s.length, other.length)) <= stitch.Reach {
			found = append(found, other.Source)
		}
	}
	return found, nil
}

func (s *source) newest() time.Time {
	windows := s.Model.Summary().Windows
	return windows[len(windows)-1].Start
}

func (s *source) holds(window int64) bool {
	return slices.ContainsFunc(s.Model.Summary().Windows, func(w model.WindowSummary) bool { return w.Start.UnixNano() == window*s.length })
}

type sourceKey struct {
	region string
	model  *model.Model
}

type windowKey struct {
	region string
	window int64
}

// meet returns, in order, what the engine has for each source that is not empty.
func (e *engine) meet(sources []Source) (met []*source) {
	for _, src := range sources {
		summary, key := src.Model.Summary(), sourceKey{src.Region, src.Model}
		if len(summary.Windows) == 0 {
			continue
		}
		if e.met[key] == nil {
			busiest := slices.MaxFunc(summary.Windows, func(a, b model.WindowSummary) int { return cmp.Compare(a.Spans, b.Spans) })
			s := &source{Source: src, home: busiest.Start, length: int64(summary.Window), ops: map[uint32]*opView{}, entries: map[int64]map[entryKey][]int{}}
			s.seed = xxh3.HashStringSeed(src.Region, src.Model.ID()+stitch.Mix(e.querySeed))
			s.id = uint32(s.seed)
			for _, w := range summary.Windows {
				s.spans += w.Spans
			}
			e.met[key] = s
		}
		met = append(met, e.met[key])
	}
	slices.SortFunc(met, compareSources)
	return met
}

func compareSources(a, b *source) int {
	return cmp.Or(a.home.Compare(b.home), cmp.Compare(a.Region, b.Region), cmp.Compare(a.Model.ID(), b.Model.ID()))
}

// near returns the sources whose pieces may join those of s, itself included.
func (e *engine) near(s *source) []*source {
	if s.near == nil {
		s.near = e.meet(must(e.modelLookup.Near(s.Source)))
	}
	return s.near
}

// holders returns a region's sources that have data for a window.
func (e *engine) holders(region string, window int64) []*source {
	found, ok := e.held[windowKey{region, window}]
	if !ok {
		found = e.meet(must(e.modelLookup.Holding(region, window)))
		e.held[windowKey{region, window}] = found
		for _, s := range found {
			e.noteRenamed(s, window)
		}
	}
	return found
}

// claimers returns the sources that may have claims on a window's pieces.
func (e *engine) claimers(region string, window int64) []*source {
	found, ok := e.claiming[windowKey{region, window}]
	if !ok {
		all := map[*source]bool{}
		for _, holder := range e.holders(region, window) {
			for _, s := range e.near(holder) {
				if s.Region == region {
					all[s] = true
				}
			}
		}
		found = slices.SortedFunc(maps.Keys(all), compareSources)
		e.claiming[windowKey{region, window}] = found
	}
	return found
}
