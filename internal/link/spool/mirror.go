package spool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/base/codec"
	"tracefold/internal/node/coord"
)

var (
	spoolBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tracefold_spool_bytes", Help: "Size of one copy of the region's spool."})
	spoolWindows = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tracefold_spool_windows", Help: "Sealed windows that the center has not confirmed."})
)

// Run follows the spool's entries until ctx ends. Usage and After need it.
// It fails on an entry of a later format, which must not be passed over.
func (s *Spool) Run(ctx context.Context) (failure error) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	tasks.Go(func() { s.followSpanIndexes(ctx) })
	sealed, _ := s.head(ctx) // without it, the next confirmation tells
	s.kv.Watch(ctx, entryPrefix, func(all bool, changed []coord.Entry) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if all {
			s.items, s.bytes, s.keyBytes = nil, 0, 0
		}
		if all && len(changed) == 0 && sealed.Hash != "" {
			s.drained = sealed.Next.Add(-s.window)
		}
		for _, e := range changed {
			failure = cmp.Or(failure, s.update(e))
		}
		if failure != nil {
			s.items = nil
			stop()
		}
		close(s.changed)
		s.changed = make(chan struct{})
		spoolBytes.Set(float64(s.bytes))
		spoolWindows.Set(float64(len(s.items)))
	})
	return failure
}

func (s *Spool) update(e coord.Entry) error {
	start, _ := strconv.ParseInt(strings.TrimPrefix(e.Key, entryPrefix), 10, 64)
	i, found := slices.BinarySearchFunc(s.items, time.Unix(0, start), comparePlace)
	if found {
		s.bytes -= s.items[i].Bytes()
		s.keyBytes -= s.items[i].KeyBytes
		s.items = slices.Delete(s.items, i, i+1)
	}
	if e.Value == nil {
		s.confirmed = time.Unix(0, start)
		return nil
	}
	it := &Item{rev: e.Rev}
	if err := format.UnwrapJSON(e.Value, it); errors.Is(err, codec.ErrVersion) {
		return fmt.Errorf("read %s from etcd: %w", e.Key, err)
	} else if err != nil {
		// The center finds the break in the chain, and shows the window as lost.
		slog.Error("skipping an unreadable spool entry", "key", e.Key, "err", err)
		return nil
	}
	s.items = slices.Insert(s.items, i, it)
	s.bytes += it.Bytes()
	s.keyBytes += it.KeyBytes
	if it.Bytes() > 0 {
		const kept = 10
		s.recent = append(s.recent[max(len(s.recent)-kept+1, 0):], it.Bytes())
	}
	return nil
}
