package audit

import (
	"slices"
	"strings"
	"time"
)

// recovery is how long after the last fault all must be counted, and push-back over.
const recovery = 180 * time.Second

// checkRecovery needs clients that were still sending at the deadline: an idle region refuses nothing.
func (j *judge) checkRecovery() {
	if j.LastFault.IsZero() {
		return
	}
	deadline := j.LastFault.Add(recovery)
	if !slices.ContainsFunc(j.Attempts, func(try Attempt) bool { return try.First.After(deadline) }) {
		j.fail(Recovers, "nothing new was sent after %s, so the record cannot show it", clock(deadline))
	}
	for _, try := range j.Attempts {
		if try.Outcome == Refused && try.Start.After(deadline) {
			j.fail(Recovers, "%s %s: %s", clock(try.End), try.Edge, try.Detail)
		}
	}
	for at, age := range j.ages(j.LastFault) {
		if age > recovery {
			j.fail(Recovers, "spans of %s %s showed %v after the last fault, or after they were acknowledged",
				at.region, clock(time.Unix(0, at.start).UTC()), age.Round(time.Second))
		}
	}
	for _, p := range j.Polls {
		for _, w := range p.Windows {
			if p.Asked.After(deadline) && slices.ContainsFunc(w.Incomplete, func(why string) bool { return strings.Contains(why, "away") }) {
				j.fail(Recovers, "%s at %s still lists %v", p.Center, clock(p.Asked), w)
			}
		}
	}
}
