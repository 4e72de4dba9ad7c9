package shard

import (
	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/span/record"
)

// mostDigests is how many requests a region remembers of one window. The resend of any other is marked once its fingerprints have gone.
const mostDigests = 4 << 20

// remembrance is what the open window leaves for the time when its fingerprints have gone, and what it makes of those that are gone already.
type remembrance struct {
	forgotten *position.ForgottenTimes

	digests   map[int64]dedup.Digests // by the window whose commit is sure to have all of the request
	badClocks position.Readings       // of what the window counts at its arrival
	repeated  *position.Period        // see Result.Repeated
}

// addDigest notes a request. One that came after the open window's end may have spans for the next, and a resend must not pass for counted without those.
func (a *assembler) addDigest(d record.Digest) {
	if a.digests == nil {
		a.digests = map[int64]dedup.Digests{}
	}
	window := max(a.window, a.schedule.Of(a.now))
	a.digests[window] = a.digests[window].Add(dedup.SpanKey(d.End, d.Fingerprint))
}

// noteClock notes new data whose clock is bad, or for which forgotten.WasEarly holds. It counts at some time, and was sent with some end.
func (m *remembrance) noteClock(clock uint64, sent, counts int64, bad bool) {
	if m.noteRepeat(clock, sent, counts, bad); !bad {
		return
	}
	if m.badClocks == nil {
		m.badClocks = position.Readings{}
	}
	m.badClocks.Add(position.Reading{Clock: clock, Ends: position.Period{From: sent, To: sent}, Arrived: position.Period{From: counts, To: counts}})
}

// noteRepeat notes data whose clock has shown its end before, among what is forgotten.
func (m *remembrance) noteRepeat(clock uint64, sent, counts int64, bad bool) {
	if at := (position.Period{From: counts, To: counts}); m.forgotten.MayHave(clock, sent, bad) {
		if m.repeated == nil {
			m.repeated = new(at)
		}
		*m.repeated = m.repeated.Join(at)
	}
}

// moveTo puts all of the open window in the result of a tenure that has that share of the region.
func (m *remembrance) moveTo(r *Result, window int64, share float64) {
	r.Digests, r.BadClocks, r.Repeated = m.digests[window].First(int(mostDigests*share)), m.badClocks.List(), m.repeated
	delete(m.digests, window)
	*m = remembrance{forgotten: m.forgotten, digests: m.digests}
}
