package shard

import (
	"tracefold/internal/edge/dedup"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span/record"
)

// ProfileKey returns what the duplicate index knows a stored profile by.
func ProfileKey(identity uint64, end int64, body []byte) dedup.Key {
	return dedup.ProfileKey(end, identity, stacks.Fingerprint(identity, end, body))
}

// EveryProfileKey returns the keys under which any release may have stored a profile.
func EveryProfileKey(p record.Profile) (keys []dedup.Key) {
	content := stacks.ContentOf(p.Body)
	for _, identity := range p.Identities() {
		for _, hash := range []uint64{content.Fingerprint(identity, p.End), stacks.Outline(identity, p.End), identity} {
			keys = append(keys, dedup.ProfileKey(p.End, identity, hash))
		}
	}
	return keys
}

// judge says whether a profile was counted before, and records it if not. A profile that an earlier release took has another key
// than its resend, which may be read first or last. So each of the two looks for what the other would have left.
func (a *assembler) judge(p heldProfile) dedup.Verdict {
	end, arrival := p.sent, a.arrival(p.since)
	if p.end != p.sent {
		end = anyTime
	}
	content := stacks.ContentOf(p.body)
	var own dedup.Key
	var marks []dedup.Key
	for i, identity := range append([]uint64{p.identity}, p.former...) {
		key := func(hash uint64) dedup.Key { return dedup.ProfileKey(p.sent, identity, hash) }
		// Releases up to 2416ff7 took the identity alone for the fingerprint. A later profile may have the same.
		if verdict := a.index.FindLegacy(key(identity), end, arrival); verdict != dedup.New {
			return verdict
		}
		hash := content.Fingerprint(identity, p.sent)
		others := []dedup.Key{key(hash)}
		if i == 0 {
			own, others[0] = key(hash), key(^hash)
		} else {
			marks = append(marks, key(^hash))
		}
		if outline := stacks.Outline(identity, p.sent); outline != hash { // one that 2a0b32d stored has only that for a key
			if others = append(others, key(outline)); a.index.MayFollowRelease() {
				marks = append(marks, key(^outline))
			}
		}
		for _, other := range others {
			if verdict := a.index.Find(other, arrival); verdict != dedup.New {
				return verdict
			}
		}
	}
	verdict := a.index.Add(own, arrival)
	for i := 0; i < len(marks) && verdict == dedup.New; i++ {
		a.index.Add(marks[i], arrival)
	}
	return verdict
}
