package leader

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
	"tracefold/internal/span"
)

// Fingerprints that are past the duplicate horizon go when the disks need the room, after position.LongestMemory, or when
// the region has mostFiles of them. Each file has about 600 bytes in etcd, and in every node's memory.
const mostFiles = 32 << 10

// markForgotten tells the center which of the model's spans could not be checked for duplicates.
func (c *commit) markForgotten() {
	// A narrow file stops answering when it gets old, even if it is kept.
	mute := slices.DeleteFunc(slices.Clone(c.snap.Fingerprints), func(f *position.Fingerprints) bool { return !f.Legacy() || !f.Old(c.seal) })
	for _, f := range append(mute, c.forget...) {
		c.state.ForgottenFrom = min(cmp.Or(c.state.ForgottenGood().From, f.Window), f.Window-int64(f.Reach+span.MaxLate))
		c.state.Forgotten = max(c.state.Forgotten, c.schedule.End(f.Newest))
		c.state.ForgottenClocks = position.JoinReadings(f.BadClocks, c.state.ForgottenClocks)
	}
	c.markBadClocks()
	before := c.state.Forgotten
	for _, r := range c.results {
		if r.Blind {
			before = max(before, c.schedule.End(c.added.Newest))
		}
	}
	if before > 0 {
		c.marks.Forgotten = time.Unix(0, before)
	}
}

// markBadClocks marks the windows in which a bad clock may hide a resend: it has repeated a forgotten time, or one that could not be checked.
func (c *commit) markBadClocks() {
	for _, result := range c.results {
		c.added.BadClocks = position.JoinReadings(c.added.BadClocks, result.BadClocks)
		if p := result.Repeated; p != nil {
			c.note(p.From, p.To+1, spool.Unchecked)
		}
		for _, r := range result.BadClocks {
			if result.Blind {
				c.note(r.Arrived.From, r.Arrived.To+1, spool.Unchecked)
			}
		}
	}
	c.marks.BadClocks = len(c.added.BadClocks) > 0
	for _, r := range c.added.BadClocks {
		c.marks.BadTimes = c.marks.BadTimes.With(spool.Times{{r.Ends.From / 1e9, r.Ends.To / 1e9}})
		c.marks.BadWindows = c.marks.BadWindows.With(spool.Times{{c.schedule.Of(r.Arrived.From) / 1e9, c.schedule.Of(r.Arrived.To) / 1e9}})
	}
}

// deletion returns the removal of a window's fingerprints, with their files.
func deletion(f *position.Fingerprints) []coord.Op {
	ops := []coord.Op{f.Delete()}
	if f.Receipt != "" {
		ops = append(ops, store.DeleteOp(f.Receipt))
	}
	for _, file := range f.Files {
		ops = append(ops, store.DeleteOp(file.Name))
	}
	return ops
}

// expired returns the fingerprints that are no longer needed: all data that arrived within their duplicate horizon has
// been read, and will not be replayed.
func (c *commit) expired() []*position.Fingerprints {
	all := c.snap.Fingerprints
	expired := slices.DeleteFunc(slices.Clone(all), func(f *position.Fingerprints) bool { return !f.Old(c.replay[0]) })
	near := position.KeepFingerprints + 2*(c.schedule.Window+c.schedule.Grace)
	pending := slices.Concat(waits(&c.state, c.seal, c.unproven), waited(c.replay))
	for _, h := range c.state.Retained {
		for _, skip := range h.Segments {
			pending = append(pending, skip.Since)
		}
	}
	for _, since := range pending {
		// The fingerprints on each side of that time bound how long the region had accepted data by then.
		least, most := time.Duration(0), c.seal.Accepting
		i, _ := slices.BinarySearchFunc(all, since, func(f *position.Fingerprints, t int64) int { return cmp.Compare(f.Window, t) })
		if i > 0 {
			least = all[i-1].Accepting
		}
		if i < len(all) {
			most = all[i].Accepting
		}
		expired = slices.DeleteFunc(expired, func(f *position.Fingerprints) bool {
			return most > f.Accepting-f.Reach-near && least < f.Accepting+near
		})
	}
	return expired
}

// surplus returns the expired fingerprints that go now.
func (c *commit) surplus() (surplus []*position.Fingerprints) {
	bytes, files := c.snap.Last().Crowded, -mostFiles
	for _, f := range c.snap.Fingerprints {
		files += len(f.Files)
	}
	for _, f := range c.expired() {
		if bytes > 0 || files > 0 || f.Legacy() || c.replay[0].Accepting-f.Accepting > position.LongestMemory {
			surplus, bytes, files = append(surplus, f), bytes-f.Bytes(), files-len(f.Files)
		}
	}
	return surplus
}

// slimmed returns the first old record that stays and repeats its profiles, without those. They would fill etcd.
func (c *commit) slimmed() *position.Fingerprints {
	for _, f := range c.snap.Fingerprints {
		repeats := slices.ContainsFunc(f.Files, func(file position.FingerprintFile) bool { return len(file.Profiles) > 0 })
		if repeats && f.Old(c.replay[0]) && !f.Legacy() && !slices.Contains(c.forget, f) {
			return new(withoutProfiles(*f))
		}
	}
	return nil
}

func withoutProfiles(f position.Fingerprints) position.Fingerprints {
	f.Files = slices.Clone(f.Files)
	for i := range f.Files {
		f.Files[i].Profiles = nil
	}
	return f
}
