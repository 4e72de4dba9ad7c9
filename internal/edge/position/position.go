// Package position is what the nodes of a region agree on through etcd: the numbered
// cuts that order its data, who owns which partitions, and how far it is
// committed. The leader writes these records, and every node follows them.
//
// Times are the region's, in Unix nanoseconds. A window is named by its start.
package position

import (
	"cmp"
	"time"

	"tracefold/internal/edge/segment"
	"tracefold/internal/link/spool"
	"tracefold/internal/span/record"
)

// Every is the usual time between log positions.
const Every = time.Second

// KeepFingerprints is the duplicate horizon, and a little for the way from acknowledgement to log position.
const KeepFingerprints = spool.Horizon + time.Minute

// LongestPause is the longest time between two completed appends that is not an outage.
const LongestPause = 2500 * time.Millisecond

// Position makes a further stretch of each segment visible to the shards.
type Position struct {
	Seq   uint64 `json:"seq"`
	Since int64  `json:"since"` // the time of the cut before
	Time  int64  `json:"time"`  // above Since; the time of arrival of all that the cut holds
	// Term is the time of the first cut that its leader made in this term of office. Releases up to c298602d have none.
	Term int64 `json:"term,omitempty"`
	// Accepting is for how long since its first cut the region would have taken a resend.
	// The duplicate horizon runs on this clock.
	Accepting time.Duration `json:"accepting"`
	// Up is the new evidence that the region could store data, in order. It begins no earlier than
	// the Proven of the cut before, which is where all evidence so far ends.
	Up     []Period `json:"up,omitempty"`
	Proven int64    `json:"proven"`
	// Slow probes count as evidence until senders are seen to keep giving up. If the region is then down, Withdrawn is the time
	// since the first of those came, in which the evidence of earlier cuts no longer holds.
	Withdrawn Period `json:"withdrawn,omitzero"`
	// Tail is how long after a window's end, within its grace, the nodes have lately taken spans of it. Releases up to 1672ed94 have none.
	Tail time.Duration `json:"tail,omitempty"`
	// Ahead is how far Time is past the voters' clocks, which have gone back.
	Ahead time.Duration `json:"ahead,omitempty"`
	// Skew is how far the voters' clocks have jumped ahead, or back, without the region's time.
	Skew time.Duration `json:"skew,omitempty"`
	// Vouched is when the center's clock last bore out the region's time against a Skew. It is 0 if the region has since been down, or the clocks have jumped again.
	Vouched int64 `json:"vouched,omitempty"`
	// Resumed is when the region came back by the voters' clocks, if it took the center's word against theirs. It is 0 once the Skew is gone.
	Resumed int64 `json:"resumed,omitempty"`

	Ranges        []Range         `json:"ranges,omitempty"` // each writer's in the order written
	Gone          []segment.ID    `json:"gone,omitempty"`   // deleted since the cut before
	UnknownLength []UnknownLength `json:"unsure,omitempty"`
	// Dropped is the keys that intake dropped from all of Ranges.
	Dropped []string `json:"dropped,omitempty"`

	Pushback string `json:"pushback,omitempty"` // why intake must refuse data until the next cut
	// Limit, if not 0, is the bytes a second that each node may add to its segments until the next cut, each request's Surcharge included.
	Limit int64 `json:"limit,omitempty"`
	// Slow has the nodes, by name, that may add only some percent of that, as their shards need the cores.
	Slow map[string]int64 `json:"slow,omitempty"`
	Overload
	Refused   int64     `json:"refused,omitempty"` // requests, since the cut before
	Cause     string    `json:"cause,omitempty"`   // of the last of those, if its node gave one
	Load      Load      `json:"load,omitzero"`     // of the node that is nearest its limit
	DiskLimit DiskLimit `json:"pace,omitzero"`
	// Taken is how many spans and profiles the nodes have reported since the cut before. Releases up to c298602d have none.
	Taken int64 `json:"taken,omitempty"`
	// Surcharge is by how much their pace.Weight was above their bytes. Releases up to 0ab53f81 have none.
	Surcharge int64 `json:"surcharge,omitempty"`
	// Crowded is how many bytes of old fingerprints should go, to leave room on the disks.
	Crowded int64 `json:"crowded,omitempty"`

	unblanked    bool // see Snapshot.UnblankedUntil
	firstBlanked bool // see Snapshot.HasFirstBlanked
	unversioned  bool // see Snapshot.FollowsUnversioned
}

// Overload is what a region does about more data than it can keep whole. Package pace sets it. Releases up to 0ab53f81 have none.
type Overload struct {
	// CountedOnly is the record.Rank below which the traces that shards pass on at this position are only counted. Of
	// as large a share of the profiles, only the totals are kept.
	CountedOnly int `json:"counted_only,omitempty"`
	// Slim has intake store only what counting needs, and keep no requests for real traces. See record.Batch.Slim.
	Slim bool `json:"slim,omitempty"`
	// Flood is when the region last had to do that, unless it is a while ago.
	Flood int64 `json:"flood,omitempty"`
	// Pressed is since when senders have been offering more than the Limit.
	Pressed int64 `json:"pressed,omitempty"`
}

// WholeShare returns the part of all traces that is kept whole.
func (o Overload) WholeShare() float64 { return 1 - float64(o.CountedOnly)/record.Ranks }

// DiskLimit holds a region to the spans and profiles whose fingerprints its disks can keep for the duplicate horizon.
type DiskLimit struct {
	Burst int64 `json:"burst,omitempty"` // how many came above the rate that they can keep up
	// Share, if not 0, is how many each node may take until the next log position.
	Share  int64 `json:"share,omitempty"`
	Paused bool  `json:"paused,omitempty"` // only resends are taken
	// Spent means that the nodes took enough since the log position before for one to have used up its share.
	Spent bool `json:"spent,omitempty"`
}

// TooFast is why requests are refused for the DiskLimit.
const TooFast = "the region's disks are too small for the fingerprints of so many spans"

// Load is how near a node is to its limit.
type Load struct {
	Percent int    `json:"percent"`
	Of      string `json:"of"` // cpu, shard or memory
	Node    string `json:"node"`
}

// Period is the time [From, To).
type Period struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// Overlap returns how long both periods last.
func (p Period) Overlap(q Period) time.Duration {
	return time.Duration(max(min(p.To, q.To)-max(p.From, q.From), 0))
}

// Proves reports whether the evidence reaches c's time, as far as probes can show.
func (c *Position) Proves() bool { return time.Duration(c.Time-c.Proven) <= LongestPause }

// Behind is why requests are refused under a Limit.
const Behind = "the region is behind with the data that it has accepted"

// Tighter returns the lower of two limits, of which 0 is none.
func Tighter[T int64 | uint64 | float64](a, b T) T { return cmp.Or(min(a, b), a, b) }

// LimitOf returns a node's limit, of which 0 is none.
func (c *Position) LimitOf(node string) int64 {
	if percent, ok := c.Slow[node]; ok {
		return max(c.Limit*percent/100, 1)
	}
	return c.Limit
}

// Refusal says why the region as a whole refused requests at the time of c, or returns "".
func (c *Position) Refusal() string {
	if c.Pushback == "" && c.Limit > 0 && c.Refused > 0 {
		return Behind
	}
	if c.Pushback == "" && (c.DiskLimit.Paused || c.DiskLimit.Spent) && c.Refused > 0 {
		return TooFast
	}
	return c.Pushback
}

// Bytes is the size of c's ranges.
func (c *Position) Bytes() (n int64) {
	for _, r := range c.Ranges {
		n += r.To - r.From
	}
	return n
}

// Range is bytes of a segment that are synced on two nodes.
type Range struct {
	Segment segment.ID `json:"segment"`
	Writer  string     `json:"writer"`
	Holders []string   `json:"holders"` // member ids, best first
	From    int64      `json:"from"`
	To      int64      `json:"to"`
	// Since is the earliest time at which the bytes can have been acknowledged,
	// if that is before the cut's Since.
	Since int64 `json:"since,omitempty"`
	Again bool  `json:"again,omitempty"` // cut before, when some shard could not read it
	// Recovered means that etcd had lost the segment's record, or other data since it was written, so models that the region has forgotten may hold its data.
	Recovered bool `json:"recovered,omitempty"`
	// Found means that the segment's record was made again from a copy. Nothing in the region then says how much of it is counted.
	Found bool `json:"found,omitempty"`
	Holed bool `json:"holed,omitempty"` // see segment.State
}

// UnknownLength is a segment that may hold acknowledged data that no log position can show.
type UnknownLength struct {
	Segment segment.ID `json:"segment"`
	Since   int64      `json:"since"` // what was acknowledged before this is accounted for
	Lost    bool       `json:"lost,omitempty"`
}

// Schedule fixes when windows end and are sealed.
type Schedule struct {
	Window, Grace time.Duration
}

// Of returns the window that holds t, which is not negative.
func (s Schedule) Of(t int64) int64 { return t - t%int64(s.Window) }

// End returns the end of a window, which is also the next window.
func (s Schedule) End(window int64) int64 { return window + int64(s.Window) }

// Deadline is the time before which a trace must first be acknowledged, to be
// sure of going in the window's model.
func (s Schedule) Deadline(window int64) int64 { return s.End(window) + int64(s.Grace/2) }

// SealAt returns the time from which a cut seals the window.
func (s Schedule) SealAt(window int64) int64 { return s.End(window) + int64(s.Grace) }

// Seals reports whether a cut at time t, or an earlier one, seals the window.
func (s Schedule) Seals(t, window int64) bool { return t >= s.SealAt(window) }
