package main

import (
	"context"
	"encoding/json"
	"log"
	"time"
)

type window struct {
	Start time.Time
	State string
	Spans int64
	Bytes int64 `json:"model_bytes"`

	Coarsened   bool
	Incomplete  []string
	CountedOnly int64     `json:"counted_only"`
	AppliedAt   time.Time `json:"applied_at"`
}

// watcher follows a center's list of windows. Its fields may be read after stop.
type watcher struct {
	stop    func()
	applied map[int64]window // by start
	// Spans that were added to a window after it was applied, and the most that they can have aged.
	lateSpans int64
	lateAge   time.Duration
}

func watchWindows(ctx context.Context, center string) *watcher {
	stopping, stop := context.WithCancel(ctx)
	done := make(chan struct{})
	w := &watcher{applied: map[int64]window{}, stop: func() { stop(); <-done }}
	go func() {
		defer close(done)
		for last := false; !last; {
			select {
			case <-time.After(time.Second):
			case <-stopping.Done():
				last = true
			}
			if err := w.poll(ctx, center); err != nil {
				log.Print("listing the windows: ", err)
			}
		}
	}()
	return w
}

func (w *watcher) poll(ctx context.Context, center string) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	body, err := get(ctx, center+"/tracefold/v1/windows")
	if err != nil {
		return err
	}
	var answer struct{ Windows []window }
	if err := json.Unmarshal(body, &answer); err != nil {
		return err
	}
	for _, now := range answer.Windows {
		if before, ok := w.applied[now.Start.Unix()]; ok && now.Spans > before.Spans {
			w.lateSpans, w.lateAge = w.lateSpans+now.Spans-before.Spans, max(w.lateAge, time.Since(now.Start))
		}
		if now.State == "applied" {
			w.applied[now.Start.Unix()] = now
		}
	}
	return nil
}

// modelBytes describes the applied windows that start in [from, to).
func (w *watcher) modelBytes(from, to time.Time) (mean, largest int64) {
	var sum, n int64
	for _, window := range w.applied {
		if !window.Start.Before(from) && window.Start.Before(to) {
			sum, n, largest = sum+window.Bytes, n+1, max(largest, window.Bytes)
		}
	}
	return sum / max(n, 1), largest
}
