package ledger

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
)

// A region's heartbeat names the keys that it drops, and each model comes with those that it was made without. They are
// stored in its label. A window may show a key if any model with data for it does not list the key, and queries then hide it.
// That goes by windows and not by files, since a row of one file may withdraw a row of another, and both must be hidden alike.

// lacking sums up the lists of all models that a region has delivered.
type lacking struct {
	Reach    time.Time    // the end of the last window that any has data for
	Unlisted time.Time    `json:",omitzero"`  // the same, of those that came without a list
	From     span.Dropped `json:",omitempty"` // the same for each key, of those that do not list it. Absent, it is Reach
}

func (k lacking) from(key string) time.Time {
	if from, ok := k.From[key]; ok {
		return from
	}
	return k.Reach
}

// with returns what holds of the models of both.
func (k lacking) with(other lacking) lacking {
	both := lacking{Reach: clock.Later(k.Reach, other.Reach), Unlisted: clock.Later(k.Unlisted, other.Unlisted), From: span.Dropped{}}
	for _, key := range slices.Concat(k.From.Keys(), other.From.Keys()) {
		both.From[key] = clock.Later(k.from(key), other.from(key))
	}
	return both
}

// noteLacks takes in an arrival's list.
func (b *transaction) noteLacks(a *arrival) {
	k := b.before.lacking()
	if b.head.Lacking != nil {
		k = *b.head.Lacking
	}
	var reach time.Time
	if rec := a.record; !rec.Oldest.IsZero() {
		reach = rec.lastUse()
	}
	next := lacking{Reach: clock.Later(k.Reach, reach), Unlisted: k.Unlisted, From: span.Dropped{}}
	if a.Lacks == nil {
		next.Unlisted = clock.Later(k.Unlisted, reach)
	}
	for key, from := range k.From {
		if from = clock.Later(from, reach); from.Before(next.Reach) {
			next.From[key] = from
		}
	}
	for _, key := range a.Lacks {
		next.From[key] = k.from(key)
	}
	b.head.Lacking = &next
}

func (r *Region) lacking() lacking {
	if r.Lacking != nil {
		return *r.Lacking
	}
	// An earlier release wrote the head. c298602d noted when it first heard of each key, and could not vouch for its forerunners' models.
	k := lacking{Reach: r.reachBefore(r.Next), From: span.Dropped{}}
	if k.Unlisted = k.Reach; !r.WritersFrom.IsZero() {
		k.Unlisted = r.reachBefore(r.WritersFrom)
	}
	if r.Heartbeat != nil {
		for key, heard := range r.Heartbeat.Dropped {
			k.From[key] = clock.Later(k.Unlisted, r.reachBefore(heard))
		}
	}
	return k
}

// reachBefore returns the end of the last window that the models before a time may have data for.
func (r *Region) reachBefore(t time.Time) (reach time.Time) {
	if !t.After(r.First) {
		return reach
	}
	if t.Add(-2 * span.MaxEarly).Before(r.Horizon.Deleted) { // their records no longer tell
		reach = t.Add(span.MaxEarly + r.Length)
	}
	for _, rec := range slices.Concat(within(r.Records, t.Add(-2*span.MaxEarly), t), r.seconds) {
		if rec.Start.Before(t) {
			reach = clock.Later(reach, rec.Newest.Add(rec.Length))
		}
	}
	return clock.Later(reach, t)
}

// heardKeys returns the keys of the last heartbeat. They are nil if there is none, or if its release names none.
func (r *Region) heardKeys() []string {
	if r.Heartbeat == nil {
		return nil
	}
	return r.Heartbeat.Status.DropKeys
}

// Dropped returns the keys that answers must leave out of the region's data. r may be nil.
func (r *Region) Dropped() span.Dropped {
	if r == nil {
		return nil
	}
	return r.dropped
}

func (r *Region) findDropped() span.Dropped {
	keys := r.heardKeys()
	if r.Heartbeat == nil {
		keys = r.hiding.Keys
	}
	if keys == nil {
		return nil
	}
	dropped, k := span.Dropped{}, r.lacking()
	for _, key := range keys {
		dropped[key] = k.from(key)
		if s, ok := r.hiding.Searched[key]; ok && s.From.Equal(dropped[key]) && s.Done {
			dropped[key] = clock.Earlier(s.From, r.reachBefore(s.Back))
		}
	}
	return dropped
}

// formerDropped returns what c298602d noted in a region's pulse, for as long as the head lacks it.
func (l *Ledger) formerDropped(ctx context.Context, region string) (span.Dropped, error) {
	if r := l.Cached().Region(region); r != nil && r.Lacking != nil {
		return nil, nil
	}
	r, err := l.region(ctx, region)
	if err != nil || r.Heartbeat == nil {
		return nil, err
	}
	return r.Heartbeat.Dropped, nil
}

// hiding is what else the center has found out about a region's dropped keys.
type hiding struct {
	Keys     []string            `json:",omitempty"` // stand in for those of a heartbeat that was lost with etcd's data
	Searched map[string]searched `json:",omitempty"`
}

// resumeHiding takes a region's keys from its newest stored model, before any is applied again. The region may not be heard from for long.
func (l *Ledger) resumeHiding(ctx context.Context, r *Region, keys []string) error {
	if r.Heartbeat != nil || len(keys) == 0 {
		return nil
	}
	_, err := l.cluster.Txn(ctx, nil, coord.Put(key(r.Name, kindHiding, ""), format.WrapJSON(hiding{Keys: keys})))
	return err
}

// DroppedVersion is equal for two views only if each region's Dropped is.
func (v *View) DroppedVersion() string {
	var version []byte
	for _, r := range v.Regions {
		if dropped := r.Dropped(); len(dropped) > 0 {
			version = fmt.Append(version, r.Name, dropped)
		}
	}
	return string(version)
}
