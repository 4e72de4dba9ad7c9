package segment

import (
	"cmp"
	"maps"
	"slices"

	"tracefold/internal/node/coord"
)

// A segment is Lost when its holders were removed, or when an operator gave up on them. One of them may return with its disk all the same.
// So dropping a lost segment leaves a spent record, which says how much was read. If a node turns up with a longer copy,
// the segment is recovered like one whose record etcd has lost.
// It is read only from where the committed part ends, since that part's fingerprints may have gone with the same nodes.

// mostSpent bounds the spent records, which every Poll reads. A node holds about ten segments at a time.
const mostSpent = 1024

// SetUnread gives the Repairer a function that describes what is not committed of a lost segment: its offset, and the earliest that it can have arrived.
func (k *Repairer) SetUnread(unread func(ID) (from, since int64)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.unread = unread
}

// dropping returns the writes that drop a closed segment.
func (k *Repairer) dropping(t *tracked) []coord.Op {
	key := recordKey(t.id)
	if !t.Lost && !t.GivenUp && !k.former.Knows(t.id) { // no horizon keeps another copy of the last kind from being read
		return []coord.Op{coord.Delete(key)}
	}
	r := t.record
	from, since := k.unread(t.id)
	r.Counted, r.Since = max(r.Counted, from), cmp.Or(r.Since, since)
	if r.GivenUp, r.Spent = true, true; t.Lost {
		_, r.Length = k.rank(t)
	}
	ops := []coord.Op{coord.Put(key, recordFormat.WrapJSON(r))}
	if len(k.spent) >= mostSpent {
		oldest := slices.MinFunc(slices.Collect(maps.Values(k.spent)), func(a, b record) int { return cmp.Compare(a.rev, b.rev) }).id()
		ops = append(ops, coord.Delete(recordKey(oldest)))
		delete(k.spent, oldest)
	}
	return ops
}
