package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/vfs"
)

const (
	// fillingFile exists while the directory catches up, so that a restart does not end the wait.
	fillingFile = dir + "/filling"
	// freshFor is how long a new file's last copy may be on its way.
	freshFor    = 10 * time.Second
	healthEvery = 5 * time.Second
)

var shortGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "tracefold_store_short_files", Help: "Stored files of the group with fewer copies on live nodes than they should have."})

// Filled says why this node's disk cannot yet stand in for another's, or returns nil. That is so while a disk
// that started empty or old lacks files that the group needs it to have. The next machine must not be replaced until then.
func (s *Store) Filled() error {
	if n := s.lacking.Load(); n < 0 {
		return errors.New("this node has yet to list its stored files")
	} else if n > 0 {
		return fmt.Errorf("this node is catching up: %d stored files are short of a copy", n)
	}
	return nil
}

// Short returns how many of the group's files have lacked a live copy for some seconds.
func (s *Store) Short() int { return int(s.short.Load()) }

// watchHealth keeps Filled and Short up to date.
func (s *Store) watchHealth(ctx context.Context) {
	awaited, marked := s.toCatchUp(), s.copies.filling
	for {
		g, lacking := s.group(nil), 0
		s.mu.Lock()
		awaited = slices.DeleteFunc(awaited, func(name string) bool {
			r, named := s.records[name]
			c := g.census(r)
			if c.mine && !s.copies.has(r.ID) {
				c.mine, c.known, c.live = false, c.known-1, c.live-1
			}
			done := !named || c.mine || c.known == 0 || c.live >= g.want || g.self.Draining ||
				c.live >= syncedCopies && !s.fits(r.diskSize())
			if !done && c.live > 0 { // otherwise no copy can be had now, and to wait would help nobody
				lacking++
			}
			return done
		})
		s.short.Store(s.countShort(g))
		s.mu.Unlock()
		s.lacking.Store(int64(lacking))
		shortGauge.Set(float64(s.Short()))
		pause := healthEvery
		if len(awaited) > 0 {
			pause, marked = reviewPeriod, marked || vfs.WriteAtomic(s.copies.disk, fillingFile, nil) == nil
		} else if marked {
			marked = errors.Join(s.copies.disk.Remove(fillingFile), s.copies.disk.SyncDir(dir)) != nil
		}
		if !clock.Sleep(ctx, pause) {
			return
		}
	}
}

// toCatchUp returns the names that Filled waits for: all, if the disk started empty, or lacks a copy that it is listed for.
func (s *Store) toCatchUp() (names []string) {
	self, behind := s.cluster.Self().ID, s.copies.filling || s.copies.startedEmpty
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, r := range s.records {
		behind = behind || slices.Contains(r.holders, self) && !s.copies.has(r.ID)
	}
	if behind {
		return slices.Collect(maps.Keys(s.records))
	}
	return nil
}

// countShort also forgets which files were fresh. The caller holds s.mu.
func (s *Store) countShort(g group) (n int64) {
	for id, since := range s.fresh {
		if time.Since(since) > freshFor {
			delete(s.fresh, id)
		}
	}
	for _, r := range s.records {
		if c := g.census(r); c.known > 0 && c.live < g.want && s.fresh[r.ID].IsZero() {
			n++
		}
	}
	return n
}
