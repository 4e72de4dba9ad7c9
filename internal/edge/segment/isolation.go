package segment

import (
	"time"

	"tracefold/internal/base/clock"
)

const (
	// minPatience is long enough for a writer to leave two stalled holders.
	minPatience = 400 * time.Millisecond
	// busyPatience is for holders that are more likely busy than out of reach: there is only one,
	// or the node still hears from its region. Senders would find no node that is better off.
	busyPatience = 2 * time.Second
)

// isolation notices that a writer hears from no other node, so that its senders
// are told to go elsewhere long before their timeouts. The writer's lock guards it.
type isolation struct {
	since    time.Time     // from when commits have had this node's copy alone
	heard    time.Time     // no earlier silence counts
	patience time.Duration // well above what holders lately took, so that slow disks are waited for
	certain  bool
	began    chan struct{} // closed while certain
}

// noteSync records how long a holder took to answer.
func (i *isolation) noteSync(d time.Duration) {
	i.patience = max(4*d, i.patience-i.patience/16)
}

// suspect says that a commit which was sent at the given time is synced only here.
// It reports whether that made the isolation certain.
func (i *isolation) suspect(sent time.Time, busy bool) bool {
	if i.since.IsZero() {
		i.since = clock.Later(sent, i.heard)
	}
	least := minPatience
	if busy {
		least = busyPatience
	}
	if i.certain || time.Since(i.since) <= max(i.patience, least) {
		return false
	}
	i.certain = true
	close(i.began)
	return true
}

// hear says that another node has spoken, and may next be silent for a while.
func (i *isolation) hear(excused time.Duration) {
	i.since, i.heard = time.Time{}, clock.Later(i.heard, time.Now().Add(excused))
	if i.certain {
		i.certain, i.began = false, make(chan struct{})
	}
}
