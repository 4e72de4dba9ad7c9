package center

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
)

const (
	roomInterval = 10 * time.Second
	// roomMemory is how long other files must have taken space, or nodes been drained or forgotten, before history expires for them. Until then the regions spool.
	roomMemory = time.Hour
	longLooks  = int(roomMemory / roomInterval)
)

var roomGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "tracefold_center_room_bytes", Help: "Disk space for this node's files: what they take and what is free, up to disk_bytes."})

// watchRoom keeps this node's offer up to date.
func (c *center) watchRoom(ctx context.Context) {
	own := agesOf(c.Config)
	own.Disk = int64(c.Config.DiskBytes)
	var recent []int64
	for told := false; ctx.Err() == nil; clock.Sleep(ctx, roomInterval) {
		if members, forgotten, err := c.roll(ctx); err == nil {
			c.standInFor(ctx, members)
			for _, e := range c.absences.note(members, forgotten, c.Cluster.Size()) {
				_, _ = c.Cluster.Txn(ctx, []coord.Cond{coord.Unchanged(e.Key, e.Rev)}, coord.Delete(e.Key)) // or at the next look
			}
		}
		now, err := c.Store.Room(ctx)
		if err != nil {
			continue
		}
		c.freeBytes.Store(now - c.Store.Bytes())
		if recent == nil { // the hour begins anew at a restart, which a full disk may have caused
			before, err := c.roomBefore(ctx)
			if err != nil {
				continue
			}
			recent = []int64{before}
		}
		roomGauge.Set(float64(min(now, own.Disk)))
		recent = append(recent[max(len(recent)-longLooks, 0):], now)
		next := own
		next.Space = min(slices.Max(recent), unlimited)
		if next.Room = min(next.Space, own.Disk); told && max(next.Space-own.Space, own.Space-next.Space) <= own.Space/50 {
			continue
		}
		c.Store.SetShare(shareOf(next.Room))
		if _, err := c.Cluster.Txn(ctx, nil, coord.Put(offerPrefix+c.Cluster.Self().Name, offerFormat.WrapJSON(next))); err != nil {
			continue
		}
		slog.Info("Measured the room on the disk", "bytes", next.Room, "for_models_and_sums", dataBytes(next.Room))
		if own = next; !told {
			told = true
			close(c.offered)
		}
	}
}

// standInFor gives an empty offer to each member that is away and has none, so that it is known once it has been forgotten.
func (c *center) standInFor(ctx context.Context, members []coord.Member) {
	for _, m := range members {
		if m.Session != "" {
			continue
		}
		key := offerPrefix + m.Name
		if e, err := c.Cluster.Get(ctx, key); err == nil && e.Rev == 0 {
			_, _ = c.Cluster.Txn(ctx, []coord.Cond{coord.Unchanged(key, 0)}, coord.Put(key, offerFormat.WrapJSON(offer{}))) // or at the next look
		}
	}
}

// roomBefore returns the room that this node had in its last run. If it never told, that was enough for the files that it has.
func (c *center) roomBefore(ctx context.Context) (int64, error) {
	before, told, err := c.offerOf(ctx, c.Cluster.Self().Name)
	if !told {
		return roomFor(c.Store.Bytes()), err
	}
	return max(before.Room, before.Space), err
}

// absences counts for how many of this run's looks in a row each node was draining or forgotten. A clock would also count
// the time in which this node was away. A node that is merely away may return with its copies, so no history expires for it.
type absences struct {
	mu    sync.Mutex
	looks map[string]int
	gone  map[string]int // and for how many each offer has had no member
}

// vacancy stands for the members that a group lacks for its size. It takes over the absence of one that is forgotten.
const vacancy = ""

// note returns the offers of the nodes that have been forgotten for roomMemory.
func (a *absences) note(members []coord.Member, forgotten []coord.Entry, size int) (over []coord.Entry) {
	a.mu.Lock()
	defer a.mu.Unlock()
	looks, gone := map[string]int{}, map[string]int{}
	for _, e := range forgotten {
		name := strings.TrimPrefix(e.Key, offerPrefix)
		if looks[name], gone[name] = a.looks[name]+1, a.gone[name]+1; gone[name] > longLooks {
			over = append(over, e)
		}
	}
	for _, m := range members {
		if m.Draining {
			looks[m.Name] = a.looks[m.Name] + 1
		}
		delete(a.looks, m.Name)
	}
	if len(members) < size {
		looks[vacancy] = 1
		for _, n := range a.looks {
			looks[vacancy] = max(looks[vacancy], n+1)
		}
	}
	a.looks, a.gone = looks, gone
	return over
}

func (a *absences) long(name string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.looks[name] > longLooks
}
