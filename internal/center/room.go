package center

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
)

const (
	roomInterval = 10 * time.Second
	// roomMemory is how long other files must have taken space, or nodes been away, before history expires for them. Until then the regions spool.
	roomMemory = time.Hour
)

var roomGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "tracefold_center_room_bytes", Help: "Disk space for this node's files: what they take and what is free, up to disk_bytes."})

// watchRoom keeps this node's offer up to date.
func (c *center) watchRoom(ctx context.Context) {
	own := offer{Disk: int64(c.Config.DiskBytes), RetainModels: cmp.Or(c.Config.RetainModels, defaultRetainModels)}
	own.RetainSums = cmp.Or(c.Config.RetainSums, max(defaultRetainSums, own.RetainModels))
	var recent []int64
	for told := false; ctx.Err() == nil; clock.Sleep(ctx, roomInterval) {
		if members, err := c.Cluster.Members(ctx); err == nil {
			c.absences.note(members, c.Cluster.Size())
		}
		now, err := c.Store.Room(ctx)
		if err != nil {
			continue
		}
		if recent == nil { // the hour begins anew at a restart, which a full disk may have caused
			before, err := c.roomBefore(ctx)
			if err != nil {
				continue
			}
			recent = []int64{before}
		}
		roomGauge.Set(float64(min(now, own.Disk)))
		recent = append(recent[max(len(recent)-int(roomMemory/roomInterval), 0):], now)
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

// roomBefore returns the room that this node had in its last run. If it never told, that was enough for the files that it has.
func (c *center) roomBefore(ctx context.Context) (int64, error) {
	before, told, err := c.offerOf(ctx, c.Cluster.Self().Name)
	if !told {
		return roomFor(c.Store.Bytes()), err
	}
	return max(before.Room, before.Space), err
}

// absences counts for how many of this run's looks in a row each member was away or draining. A clock would also count
// the time in which this node was the one away.
type absences struct {
	mu    sync.Mutex
	looks map[string]int
}

// vacancy stands for the members that a group lacks for its size. It takes over the absence of one that is forgotten.
const vacancy = ""

func (a *absences) note(members []coord.Member, size int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	looks := map[string]int{}
	for _, m := range members {
		if m.Session == "" || m.Draining {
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
	a.looks = looks
}

func (a *absences) long(name string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.looks[name] > int(roomMemory/roomInterval)
}
