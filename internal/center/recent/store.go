// Package recent keeps the regions' live counts of the last minutes, in the memory of every center node. They are provisional,
// and nothing that is stored depends on them. docs/internals/live.md describes their whole path.
package recent

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"tracefold/internal/link/live"
)

// overdueAfter is how long after a tick's end its report may still be on its way: writers have 1.5 s to answer, and it then crosses the link.
const overdueAfter = 4 * time.Second

// Store has the reports of all regions. It is safe for concurrent use. The nil Store has none.
type Store struct {
	bytes int
	group *group // nil until Share

	mu      sync.Mutex
	regions map[string]*region
}

// New returns a store whose reports take so many bytes at most, apart from each region's newest.
func New(bytes int) *Store { return &Store{bytes: bytes, regions: map[string]*region{}} }

type region struct {
	mu      sync.RWMutex
	reports []report // by tick
	bytes   int
	dropped int64 // the last tick that is in gone
	// The region's time at a moment of this node's monotonic clock. So no answer depends on the two wall clocks' agreeing.
	clock int64
	heard time.Time

	numbering *numbering // for the next brief, or nil

	known map[string]*[live.Statuses]int64 // the last tick in whose report each series was
	gone  live.Totals                      // of the reports that are no longer kept
}

func (r *region) now() int64 { return r.clock + int64(time.Since(r.heard)) }

// Regions returns the names of those that have reported, sorted.
func (s *Store) Regions() []string {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.regions))
}

// region returns nil for one that has not reported.
func (s *Store) region(name string) *region {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.regions[name]
}

// Receive is the link's handler of live.Route. It passes the report on to the other center nodes.
func (s *Store) Receive(ctx context.Context, name string, message []byte) ([]byte, error) {
	if err := s.take(name, message); err != nil {
		return nil, err
	}
	s.group.pass(ctx, name, message)
	return json.Marshal(s.held(name, live.MendWithin+2*live.Tick))
}

func (s *Store) take(name string, message []byte) error {
	now, report, err := live.ReadMessage(message)
	if err == nil {
		s.Add(name, now, report)
	}
	return err
}

// Add keeps a region's report, given the region's present time, unless it has one of that tick which lacks no more writers.
func (s *Store) Add(name string, now int64, added *live.Report) {
	s.mu.Lock()
	r := s.regions[name]
	if r == nil {
		r = &region{known: map[string]*[live.Statuses]int64{}}
		s.regions[name] = r
	}
	share := s.bytes / len(s.regions)
	s.mu.Unlock()

	r.mu.Lock()
	defer r.mu.Unlock()
	r.setClock(now)
	i, has := find(r.reports, added.Tick)
	switch {
	case added.Tick > live.TickOf(now), added.Tick <= r.dropped, has && len(added.Silent) >= len(r.reports[i].Silent):
		return
	case has:
		r.bytes -= r.reports[i].bytes()
	default:
		r.reports = slices.Insert(r.reports, i, report{})
	}
	r.reports[i] = report{added, r.briefOf(added)}
	r.bytes += r.reports[i].bytes()
	r.learn(added)
	r.trim(share)
}

// find returns the place of a tick's report, or where it belongs.
func find(reports []report, tick int64) (int, bool) {
	return slices.BinarySearchFunc(reports, tick, func(r report, tick int64) int { return int(r.Tick - tick) })
}

// setClock takes the region's time from a message, which may have been slow. If that is far behind, the region has begun anew with another clock.
func (r *region) setClock(now int64) {
	const slowest = int64(2 * time.Minute)
	if !r.heard.IsZero() && now < r.now()-slowest {
		r.reports, r.bytes, r.dropped, r.heard = nil, 0, 0, time.Time{}
		clear(r.known)
	}
	if r.heard.IsZero() || now >= r.clock {
		r.clock, r.heard = now, time.Now()
	}
}

// learn notes a report's series, so that they read as zero while they are idle.
func (r *region) learn(report *live.Report) {
	for name, cells := range report.Services {
		last := r.known[string(name)]
		if last == nil && len(r.known) >= live.MaxServices {
			continue
		} else if last == nil {
			last = new([live.Statuses]int64)
			r.known[string(name)] = last
		}
		for c := range cells.All {
			last[c.Status] = max(last[c.Status], report.Tick)
		}
	}
}

// trim drops the reports that are too old, and more while they take over some bytes.
func (r *region) trim(bytes int) {
	oldest, n := live.TickOf(r.now()-int64(live.Kept)), 0
	for i := 0; i < len(r.reports) && r.bytes > bytes; i++ { // briefs only save time, so they go first
		r.bytes, r.reports[i].brief = r.bytes-r.reports[i].bytes()+r.reports[i].Bytes(), nil
	}
	for ; n < len(r.reports) && (r.reports[n].Tick < oldest || r.bytes > bytes && n < len(r.reports)-1); n++ {
		r.gone.Add(r.reports[n].Report)
		r.bytes, r.dropped = r.bytes-r.reports[n].bytes(), r.reports[n].Tick
	}
	if r.reports = slices.Delete(r.reports, 0, n); n > 0 {
		maps.DeleteFunc(r.known, func(_ string, last *[live.Statuses]int64) bool { return slices.Max(last[:]) < oldest })
		r.gone.Forget(func(name string, _ int64) bool { return r.known[name] == nil })
	}
}

// sweep trims every region, and forgets those of which nothing is left.
func (s *Store) sweep() {
	names := s.Regions()
	for _, name := range names {
		r := s.region(name)
		r.mu.Lock()
		r.trim(s.bytes / len(names))
		idle := time.Since(r.heard) > live.Kept+time.Minute && !r.heard.IsZero()
		r.mu.Unlock()
		if idle {
			s.mu.Lock()
			delete(s.regions, name)
			s.mu.Unlock()
		}
	}
}

// held lists a region's reports of the last while.
func (s *Store) held(name string, within time.Duration) live.Held {
	held, v := live.Held{}, s.View(name)
	for _, report := range v.reports {
		if report.Tick >= v.Due-live.Ticks(within) {
			held[report.Tick] = len(report.Silent)
		}
	}
	return held
}
