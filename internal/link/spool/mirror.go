package spool

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/node/coord"
)

var (
	spoolBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tracefold_spool_bytes", Help: "Size of one copy of the region's spool."})
	spoolWindows = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tracefold_spool_windows", Help: "Sealed windows that the center has not confirmed."})
)

// Run follows the spool's entries until ctx ends. Usage and After need it.
func (s *Spool) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.tendOrphans(ctx) })
	s.kv.Watch(ctx, entryPrefix, func(all bool, changed []coord.Entry) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if all {
			s.items, s.bytes = nil, 0
		}
		for _, e := range changed {
			s.update(e)
		}
		close(s.changed)
		s.changed = make(chan struct{})
		spoolBytes.Set(float64(s.bytes))
		spoolWindows.Set(float64(len(s.items)))
	})
}

func (s *Spool) update(e coord.Entry) {
	start, _ := strconv.ParseInt(strings.TrimPrefix(e.Key, entryPrefix), 10, 64)
	i, found := slices.BinarySearchFunc(s.items, time.Unix(0, start), compareStart)
	if found {
		s.bytes -= s.items[i].Bytes()
		s.items = slices.Delete(s.items, i, i+1)
	}
	if e.Value == nil {
		return
	}
	it := new(Item)
	if err := format.UnwrapJSON(e.Value, it); err != nil {
		// The center finds the break in the chain, and shows the window as lost.
		slog.Error("skipping an unreadable spool entry", "key", e.Key, "err", err)
		return
	}
	s.items = slices.Insert(s.items, i, it)
	s.bytes += it.Bytes()
	if it.Bytes() > 0 {
		const kept = 10
		s.recent = append(s.recent[max(len(s.recent)-kept+1, 0):], it.Bytes())
	}
}
