package model

import (
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/model/stitch"
)

// Most of the files that a center node reads are on other nodes, so each part takes a round trip. A reader that
// is about to need many loads them side by side. It first asks which are at hand, so as to start no goroutine for those.

// LoadEach calls load for each of some items side by side, if there are several. A failure is left for the caller to meet again.
func LoadEach[T any](items []T, load func(T) error) {
	const atOnce = 16
	if len(items) < 2 {
		return
	}
	var loads errgroup.Group
	loads.SetLimit(atOnce)
	for _, item := range items {
		loads.Go(func() error { return Guard(func() error { return load(item) }) })
	}
	_ = loads.Wait()
}

// turn lets one goroutine at a time load a part. It is held across reads, and waiting for a mutex would stop a simulation's clock.
type turn struct{ over atomic.Pointer[chan struct{}] }

func (t *turn) take() {
	for own := make(chan struct{}); !t.over.CompareAndSwap(nil, &own); {
		if over := t.over.Load(); over != nil {
			<-*over
		}
	}
}

func (t *turn) give() { close(*t.over.Swap(nil)) }

// HasRangeOf reports whether Row would read nothing.
func (m *Model) HasRangeOf(row uint32) bool { return m.shelves[m.rangeOfRow(row)].opened.made.Load() }

// HasAims reports whether Aims would return at once.
func (s *Service) HasAims() bool { return s.aims.value.Load() != nil }

// Prospect is what a file's filters say of a key.
type Prospect uint8

// Of several files, the highest counts.
const (
	Lacking Prospect = iota // it has no end with the key
	AtHand                  // it may have one, in a page that is in memory
	Unread                  // only a read can tell
)

// Prospect returns that of Ends.
func (m *Model) Prospect(key stitch.Key) Prospect {
	x, err := m.openQueryIndex()
	if err != nil {
		return Unread
	}
	if lacks, _ := x.keys.lacks(x.file, &m.filters, key); lacks { // which it does not after an error
		return Lacking
	}
	return x.pages[pageOf(key, len(x.pages))].prospect(key)
}

// Prospect returns that of WithKey.
func (a *Answered) Prospect(key stitch.Key) (best Prospect) {
	for _, f := range a.latestFiles() {
		if lacks, err := f.keys.lacks(f.file, &f.filters, key); err != nil {
			return Unread
		} else if lacks {
			continue
		}
		pages := pagesBetween(f.byKey, uint64(key), uint64(key))
		for i := range pages {
			best = max(best, pages[i].prospect(key))
		}
	}
	return best
}

func (p *linkPage) prospect(key stitch.Key) Prospect {
	switch keys := p.keys.Load(); {
	case keys != nil && !keys.Has(uint64(key)):
		return Lacking
	case p.links.value.Load() != nil:
		return AtHand
	}
	return Unread
}

// loadPages reads those of some pages by piece that are not in memory.
func (a *answeredFile) loadPages(pages []answeredPage) {
	var unread []*linkPage
	for i := range pages {
		unread = append(unread, &pages[i].linkPage)
	}
	unread = slices.DeleteFunc(unread, func(p *linkPage) bool { return p.links.value.Load() != nil })
	LoadEach(unread, func(p *linkPage) error { _, err := a.anchorsOf(p); return err })
}
