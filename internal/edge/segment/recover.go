package segment

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
)

// A copy without a record is of a segment that was dropped, unless etcd has lost data since it was made. Then
// nobody can tell, so the Repairer registers it again. It is read like any other, and its duplicates are removed.

// findDoubted notes the copies whose records may have been lost: those of earlier epochs,
// and those that the node kept when the group passed over what it had seen committed.
func (n *Node) findDoubted() error {
	h, passedOver := n.holder, map[string]bool{}
	dirs, err := h.fs.List(coord.KeptDir)
	for _, dir := range dirs {
		files, _ := h.fs.List(path.Join(coord.KeptDir, dir.Name, directory)) // most have only etcd's data
		for _, f := range files {
			passedOver[f.Name] = true
		}
	}
	for id, c := range h.all() {
		if !n.OfThisEpoch(id) || passedOver[string(id)+suffix] {
			c.doubted = true
			n.date(c)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// undated stands for the arrival of a copy's first frame, while an I/O error hides that.
const undated = -1

// date sets c.began, and goes on trying if it cannot.
func (n *Node) date(c *localCopy) {
	size := c.size
	if c.began.Store(n.began(c, size)); c.began.Load() == undated {
		n.spawn(func(ctx context.Context) {
			for c.began.Load() == undated && clock.Sleep(ctx, time.Second) {
				c.began.Store(n.began(c, size))
			}
		})
	}
}

// began returns when the first frame arrived in a file of that size, or undated. If that frame is damaged, it returns 0 and sets c.resumed.
func (n *Node) began(c *localCopy, size int64) int64 {
	for at := int64(0); ; {
		var err error
		for run, failure := range c.read(at, size-markSize) {
			if err = unlessDamage(failure); failure != nil || isHole(run[frameHeader:frameSize(run)]) {
				break
			}
			arrived := n.opts.Arrived(run[frameHeader:frameSize(run)])
			if at == 0 {
				return arrived
			}
			c.resumed.Store(arrived)
			return 0
		}
		if err == nil {
			at, err = c.afterDamage(at, size-markSize)
		}
		if err != nil {
			return undated
		} else if at == 0 {
			return 0
		}
	}
}

// since returns when the first frame of n's doubted copy arrived. If that frame is damaged, it returns 0 and so leaves
// the date to the other copies. If it is damaged in all, it goes by a later frame, as a segment takes frames for RollAfter.
func (k *Repairer) since(n *watched, id ID) int64 {
	resumed := n.Resumed[id]
	if resumed == 0 {
		return n.Doubted[id]
	}
	for _, other := range k.nodes {
		if other.Doubted[id] > 0 && !k.silent(other) {
			return 0
		}
	}
	return resumed - int64(k.opts.RollAfter)
}

// SetHorizon says that duplicates which arrived before t would not be noticed. Copies that old are not
// registered again, but moved to keptDirectory, unless former tells which part of them is new.
// If t is provisional, they stay where they are.
func (k *Repairer) SetHorizon(t int64, provisional bool, former Register) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.horizon, k.provisional, k.former = t, provisional, former
}

// HeardAll reports whether the last Poll has all the region's segments. Every live node must have answered,
// and none may know of further nodes, as a voter with an empty disk does of those that have yet to join it.
func (k *Repairer) HeardAll() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.heardAll
}

// recoverable reports whether n has a copy of id that must be registered again.
func (k *Repairer) recoverable(n *watched, id ID) bool {
	horizon := k.horizon
	length := n.Copies[id].Intact
	if n.Resumed[id] != 0 {
		length = n.Copies[id].Claim
	}
	if offset, known := k.former.Committed(id); known && length > offset {
		horizon = 0
	}
	return (k.since(n, id) > horizon || k.spent[id].Spent) && k.segments[id] == nil && !k.hasRead(n, id)
}

// unjudged reports whether n's copy may have what was never counted, and an I/O error leaves that open.
func (k *Repairer) unjudged(n *watched, id ID) bool {
	since, doubted := n.Doubted[id]
	c := n.Copies[id]
	return (doubted || k.spent[id].Spent) && (c.Unread || since == undated) && c.Claim > k.inherited[id]
}

// inherit notes that a segment with doubted copies is listed. Its record may be lost or old, and so may the other holders' disks.
// It is then closed at the longest copy that is there, and a longer one may turn up later.
// Only a record that a Poll has listed may be noted, since a later list that lacks the segment then shows it to be dropped.
func (k *Repairer) inherit(t *tracked) { k.inherited[t.id] = max(k.inherited[t.id], t.Length) }

// hasRead reports whether a segment has been listed with all that n's doubted copy holds.
func (k *Repairer) hasRead(n *watched, id ID) bool {
	length, listed := k.inherited[id]
	return listed && n.Copies[id].Intact <= length
}

// recover starts to register the segments that have lost their records, and returns their states meanwhile.
func (k *Repairer) recover() (states []State) {
	live := k.cluster.Live()
	heardLive := !slices.ContainsFunc(live, func(m coord.Member) bool { return k.node(m.ID).round == 0 })
	k.heardAll = heardLive && len(live) >= k.formerSize()
	found := map[ID]record{}
	for _, holder := range slices.Sorted(maps.Keys(k.nodes)) {
		n := k.nodes[holder]
		for id := range n.Copies {
			_, doubted := n.Doubted[id]
			if t := k.segments[id]; t != nil && doubted {
				k.inherit(t)
			}
			if !k.recoverable(n, id) || k.silent(n) {
				continue
			}
			r, named := recordOf(id)
			if !named {
				continue
			}
			spent := k.spent[id]
			r.Node, r.Fenced, r.Since = holder, true, cmp.Or(spent.Since, k.since(n, id))
			r.GivenUp, r.Counted, r.Dropped, r.rev = spent.GivenUp, spent.Counted, spent.Dropped, spent.rev
			r.Holders = slices.Concat(found[id].Holders, []string{holder})
			found[id] = r
		}
	}
	for id, r := range found {
		states = append(states, State{ID: id, Writer: r.Writer, Seq: r.Seq, Holders: r.Holders, Closing: true, Since: r.Since})
	}
	if len(found) == 0 || k.registering || !heardLive && k.clock < silentFor {
		return states
	}
	k.registering = true
	k.spawn(func(ctx context.Context) {
		for id, r := range found {
			attempt, cancel := context.WithTimeout(ctx, replyTimeout)
			if r.put(attempt, k.cluster, k.fence) == nil { // or a later Poll tries again
				slog.Warn("reading a segment again, as etcd may have lost its record", "segment", id, "from", time.Unix(0, r.Since).UTC())
			}
			cancel()
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		k.registering = false
	})
	return states
}

// recordOf returns a record with that ID, if there can be one.
func recordOf(id ID) (r record, ok bool) {
	r.Writer = id.Writer()
	r.Seq, _ = strconv.ParseUint(strings.TrimPrefix(string(id), r.Writer+"-"), 10, 64) // which the comparison checks
	return r, r.id() == id
}
