package shard

import (
	"tracefold/internal/edge/dedup"
	"tracefold/internal/model/stacks"
)

// ProfileKey returns what the duplicate index knows a stored profile by.
func ProfileKey(identity uint64, end int64, body []byte) dedup.Key {
	return dedup.ProfileKey(end, identity, stacks.Fingerprint(identity, end, body))
}

// judge says whether a profile was counted before, and records it if not.
func (a *assembler) judge(p heldProfile) dedup.Verdict {
	// Releases up to 2416ff7 took the identity alone for the fingerprint. A later profile may have the same.
	end, arrival := p.sent, a.arrival(p.since)
	if p.end != p.sent {
		end = anyTime
	}
	if verdict := a.index.FindNarrow(dedup.ProfileKey(p.sent, p.identity, p.identity), end, arrival); verdict != dedup.New {
		return verdict
	}
	// One that 2a0b32d stored has only its outline for a key, and its resend may be read first or last.
	// So each of the two looks for what the other would have left.
	outline := stacks.Outline(p.identity, p.sent)
	key := ProfileKey(p.identity, p.sent, p.body)
	ofOld, ofResend := dedup.ProfileKey(p.sent, p.identity, outline), dedup.ProfileKey(p.sent, p.identity, ^outline)
	other := ofOld
	if key == ofOld {
		other = ofResend
	}
	verdict := a.index.Find(other, arrival)
	if verdict == dedup.New {
		verdict = a.index.Add(key, arrival)
	}
	if verdict == dedup.New && key != ofOld && a.index.MayFollowRelease() {
		a.index.Add(ofResend, arrival)
	}
	return verdict
}
