package shard

import (
	"time"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span/record"
)

// ProfileKey returns what the duplicate index knows a stored profile by.
func ProfileKey(identity uint64, end int64, body []byte) dedup.Key {
	return dedup.ProfileKey(end, identity, stacks.Fingerprint(identity, end, body))
}

// EveryProfileKey returns the keys under which any release may have stored a profile, in this form or another.
func EveryProfileKey(p record.Profile) (keys []dedup.Key) {
	content := stacks.ContentOf(p.Body)
	for _, identity := range p.Identities() {
		for _, hash := range []uint64{content.Fingerprint(identity, p.End), stacks.Outline(identity, p.End), identity} {
			keys = append(keys, dedup.ProfileKey(p.End, identity, hash))
		}
	}
	return append(keys, AliasKeys(p.Body)...)
}

// AliasKeys returns the keys under which a profile's samples are stored if they have come in another form.
func AliasKeys(body []byte) (keys []dedup.Key) {
	for _, a := range stacks.AliasesOf(body) {
		if a.Use != stacks.Left {
			keys = append(keys, dedup.ProfileKey(a.End, a.Identity, a.Fingerprint))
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
	var others, former, marks []dedup.Key
	for i, identity := range append([]uint64{p.identity}, p.former...) {
		key := func(hash uint64) dedup.Key { return dedup.ProfileKey(p.sent, identity, hash) }
		// Releases up to 2416ff7 took the identity alone for the fingerprint. A later profile may have the same.
		if verdict := a.index.FindLegacy(key(identity), end, arrival); verdict != dedup.New {
			return verdict
		}
		hash := content.Fingerprint(identity, p.sent)
		if i == 0 {
			own, others = key(hash), append(others, key(^hash))
		} else {
			marks, others = append(marks, key(^hash)), append(others, key(hash))
		}
		if outline := stacks.Outline(identity, p.sent); outline != hash { // one that 2a0b32d stored has only that for a key
			if others = append(others, key(outline)); a.index.MayFollowRelease() {
				marks = append(marks, key(^outline))
			}
		}
	}
	for _, alias := range stacks.AliasesOf(p.body) {
		key := dedup.ProfileKey(alias.End, alias.Identity, alias.Fingerprint)
		if alias.Use == stacks.Former {
			former, marks = append(former, key), append(marks, dedup.ProfileKey(alias.End, alias.Identity, ^alias.Fingerprint))
		}
		if alias.Use&stacks.Sought != 0 {
			others = append(others, key)
		}
		if alias.Use&stacks.Left != 0 {
			marks = append(marks, key)
		}
	}
	if verdict := a.findAny(others, arrival); verdict != dedup.New {
		return verdict
	}
	// A profile that 0ab53f81 has counted gets today's keys too, as its next copy may come in a form that has no such former key.
	formerly := a.findAny(former, arrival)
	if formerly == dedup.Unknown {
		return formerly
	}
	verdict := a.index.Add(own, arrival)
	for i := 0; i < len(marks) && verdict == dedup.New; i++ {
		a.index.Add(marks[i], arrival)
	}
	if formerly == dedup.Duplicate {
		return formerly
	}
	return verdict
}

// findAny returns the first verdict on some keys that is not New.
func (a *assembler) findAny(keys []dedup.Key, arrival time.Duration) dedup.Verdict {
	for _, key := range keys {
		if verdict := a.index.Find(key, arrival); verdict != dedup.New {
			return verdict
		}
	}
	return dedup.New
}
