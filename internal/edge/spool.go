package edge

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/position"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/store"
)

// Three things keep the spool within its bound. Intake pushes back while the room left
// would not hold the open windows, going by the last ones. And should they turn out
// larger while the center takes no models, each is coarsened to its share of that room. If a model still does not fit,
// the leader puts off its commit.

// spoolLimit is the bound on one copy of the region's spool.
func (e *Edge) spoolLimit() int64 {
	if limit := e.env.Config.SpoolBytes; limit > 0 {
		return int64(limit)
	}
	return e.spoolDefault()
}

// spoolDefault is what the disks allow the spool. The keys in its models take the keys' room instead.
func (e *Edge) spoolDefault() int64 {
	return store.Capacity(e.budget.spool, e.env.Cluster.Size()) + e.spool.KeyBytes()
}

// keyBytes is the size of one copy of the keys that never give way, in reserves and in spooled models.
func (e *Edge) keyBytes() int64 {
	firm, _ := e.spool.FirmBytes()
	return firm + e.spool.KeyBytes()
}

// unsealed returns how many windows that are not committed may hold data: those from
// the next to the last in which data came, or may yet come before push-back takes hold.
func (e *Edge) unsealed() int64 {
	snap := e.view.Current()
	if snap.State == nil {
		return 1
	}
	windows := map[int64]bool{snap.State.Next: true}
	for _, c := range snap.Positions {
		if len(c.Ranges) > 0 {
			windows[max(e.schedule.Of(c.Time), snap.State.Next)] = true
		}
	}
	if last := snap.Last(); last.Pushback == "" {
		windows[e.schedule.Of(last.Time+int64(e.schedule.Grace/2))] = true
	}
	return int64(len(windows))
}

// spoolRoom returns what is left of the spool once the data that is acknowledged
// but not yet sealed has joined it, and the size of one window's model.
func (e *Edge) spoolRoom() (room, perWindow int64) {
	used, _ := e.spool.Usage()
	perWindow = e.spool.Largest()
	// The windows that are open or being committed, the one that push-back may reach into, and one for growth.
	open := max(int64((e.schedule.Grace+e.schedule.Window-1)/e.schedule.Window)+1, e.unsealed()) + 1
	return e.spoolLimit() - used - open*perWindow, perWindow
}

// windowsLeft returns how many more windows it takes to fill the spool or the keys' room, if there is a model to judge by.
func (e *Edge) windowsLeft() (int64, bool) {
	room, perWindow := e.spoolRoom()
	if perWindow == 0 {
		return 0, false
	}
	used, _ := e.spool.Usage()
	fills := float64(perWindow)
	if e.env.Config.SpoolBytes == 0 { // the default bound grows by the keys
		fills = max(fills*(1-float64(e.spool.KeyBytes())/float64(used+1)), 1)
	}
	firm, perReserve := e.spool.FirmBytes()
	return max(min(int64(float64(room)/fills), (e.reserveLimit()-firm)/(perWindow+perReserve)), 0), true
}

// spoolFull says why the spool has no room, or returns "". A lone window is on
// its way to the center, and leaves room however small the bound.
func (e *Edge) spoolFull() string {
	if e.keysOverflow() > 1 {
		return fmt.Sprintf("the keys that join calls fill their room (%s), as the center has not taken them", humanize.IBytes(uint64(e.keyBytes())))
	}
	used, windows := e.spool.Usage()
	if room, _ := e.spoolRoom(); room > 0 || used == 0 || windows == 1 && used < e.spoolLimit() {
		return ""
	}
	return fmt.Sprintf("the spool is full (its bound is %s), as the center has not taken the models", humanize.IBytes(uint64(e.spoolLimit())))
}

// modelBudget is what the link and the spool allow the next model.
//
// During a cut, the open windows must share the room that is left. While the center takes models, each one's room
// comes free again, so a large model, such as the senders' backlog after a cut, may have the whole bound and wait for it.
func (e *Edge) modelBudget() model.Budget {
	room := e.spoolLimit()
	if used, windows := e.spool.Usage(); windows > 0 && !e.centerTakesModels() {
		room = (room - used) / e.unsealed()
	}
	budget := e.budget.link
	budget.Room = min(max(room-spool.EntryCost, 1), store.MaxLabelled)
	budget.Most = max(e.spoolLimit()-spool.EntryCost, budget.Room)
	return budget
}

// centerTakesModels reports whether the center has confirmed a model within the last window.
func (e *Edge) centerTakesModels() bool {
	at := e.confirmedAt.Load()
	return at != nil && time.Since(*at) < e.schedule.Window
}

// watchConfirmations keeps confirmedAt. The shipper may be another node, so this one sees only that entries leave the spool.
func (e *Edge) watchConfirmations(ctx context.Context) {
	for last := e.spool.Confirmed(); clock.Sleep(ctx, position.Every); {
		if now := e.spool.Confirmed(); !now.Equal(last) {
			last = now
			e.confirmedAt.Store(new(time.Now()))
		}
	}
}

// reserveRoom is what the reserves of keys may take before the shipper passes them on.
func (e *Edge) reserveRoom() int64 { return store.Capacity(e.budget.keys, e.env.Cluster.Size()) }

// reserveLimit is what they may take at most: that room and what the models leave of theirs.
func (e *Edge) reserveLimit() int64 { return e.reserveRoom() + e.modelsLeave() - e.spool.KeyBytes() }

// keysOverflow returns what the keys that never give way take past their own room, as a share of what the models leave of theirs.
func (e *Edge) keysOverflow() float64 {
	return float64(max(e.keyBytes()-e.reserveRoom(), 0)) / float64(max(e.modelsLeave(), 1))
}

// modelsLeave is what the models leave of their room on the disks.
func (e *Edge) modelsLeave() int64 {
	used, _ := e.spool.Usage()
	return max(e.spoolDefault(), e.spoolLimit()) - used
}
