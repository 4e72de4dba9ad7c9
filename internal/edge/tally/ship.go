package tally

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/base/clock"
	"tracefold/internal/link/live"
)

const (
	// linkShare is the most of the link's rate that the reports take: 3 MB a minute of 20 Mbit/s.
	linkShare = 0.02
	// replyBytes bounds the JSON of a live.Held.
	replyBytes = 256
	// mendTries is how often a tick that the center lacks, in whole or in part, is added up again.
	mendTries = 2
)

// Lane is the part of link.Lane that reports go through.
type Lane interface {
	Ahead(name string, body []byte, replyBytes int) ([]byte, error)
}

// Ship sends each tick's sums as it ends, until ctx does. Nothing is stored for it.
func (r *Region) Ship(ctx context.Context, lane Lane) {
	replies := make(chan live.Held, 1)
	var mending sync.WaitGroup
	defer mending.Wait()
	mending.Go(func() { r.mend(ctx, lane, replies) })
	complain := rate.Sometimes{Interval: 10 * time.Minute}
	for sent, wait := int64(0), time.Duration(0); clock.Sleep(ctx, wait); {
		var tick int64
		if tick, wait = r.lastEnded(); tick <= sent {
			continue
		}
		sent, wait = tick, 0
		table, heading := r.sum(ctx, tick)
		held, err := r.send(lane, table, heading)
		if err != nil {
			if ctx.Err() == nil {
				complain.Do(func() { slog.Warn("Cannot send the live counts", "error", err) })
			}
			continue
		}
		select {
		case <-replies:
		default:
		}
		replies <- held
	}
}

func (r *Region) send(lane Lane, table *live.Table, heading live.Heading) (held live.Held, _ error) {
	bytes := int(linkShare * float64(r.cfg.BitsPerSecond/8) * live.Tick.Seconds())
	report := table.Fit(heading, bytes)
	r.sums.put(table)
	reply, err := lane.Ahead(live.Route, live.Message(r.now(), report), replyBytes)
	if err != nil {
		return nil, err
	}
	return held, json.Unmarshal(reply, &held)
}

// mend sends the recent ticks that the center lacks, as after the death of a shipper, and those that a slow writer has since answered for.
// It runs beside Ship, so that a writer that never answers does not hold up the next tick.
func (r *Region) mend(ctx context.Context, lane Lane, replies <-chan live.Held) {
	tries := map[int64]int{}
	for {
		var held live.Held
		select {
		case <-ctx.Done():
			return
		case held = <-replies:
		}
		last, _ := r.lastEnded()
		oldest := last - live.Ticks(live.MendWithin)
		maps.DeleteFunc(tries, func(tick int64, _ int) bool { return tick < oldest })
		for tick := last - 1; tick >= oldest && ctx.Err() == nil; tick-- {
			silent, has := held[tick]
			if has && silent == 0 || tries[tick] == mendTries {
				continue
			}
			tries[tick]++
			table, heading := r.sum(ctx, tick)
			if has && len(heading.Silent) < silent || !has && (len(heading.Silent) == 0 || !table.Empty()) {
				_, _ = r.send(lane, table, heading) // the next reply shows whether it arrived
			}
		}
	}
}
