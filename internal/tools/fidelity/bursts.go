package fidelity

import (
	"fmt"
	"slices"
	"time"

	"tracefold/internal/span"
)

// A burst is not looked for. Instead the real and the regenerated spans of a key are each put in order of their ends, and the
// n-th of one should end when the n-th of the other does. Any burst that begins or ends at another time shows as a gap there.

const (
	// fewestInBurst is how many spans a key needs in a window to be judged.
	fewestInBurst = 50
	// strayPercent of a key's spans may be anywhere, so that the odd one in a quiet stretch does not count as a burst.
	strayPercent = 2
)

// ends has when some spans ended, in 65,536ths of their window: all of them, and those that failed.
type ends [2][]uint16

func (t *Tally) addEnd(s *Span, sum *sum) {
	at := uint16(float64(s.End%int64(t.Window)) / float64(t.Window) * (1<<16 - 1))
	if sum.ends[0] = append(sum.ends[0], at); s.Status == span.StatusError {
		sum.ends[1] = append(sum.ends[1], at)
	}
}

// endsByKey returns those of each operation in each window, and of each service, whose key has no operation.
func (t *Tally) endsByKey() map[sumKey]ends {
	all := map[sumKey]ends{}
	for k, s := range t.sums {
		for _, k := range slices.Compact([]sumKey{k, {region: k.region, service: k.service, window: k.window}}) {
			all[k] = ends{append(all[k][0], s.ends[0]...), append(all[k][1], s.ends[1]...)}
		}
	}
	return all
}

// lag returns by how much the spans of one list end later than those of another, at the worst. Both are sorted.
func lag(later, earlier []uint16) (most int) {
	for i := range later {
		// A sample has fewer spans than the real traces, so they are matched by their share.
		if j := i*len(earlier)/len(later) + len(earlier)*strayPercent/100; j < len(earlier) {
			most = max(most, int(later[i])-int(earlier[j]))
		}
	}
	return most
}

func (out figures) bursts(want, got *Tally) {
	var worst figure
	judged, regenerated := false, got.endsByKey()
	for k, real := range want.endsByKey() {
		for i, what := range [...]string{"traffic", "failures"} {
			w, g := real[i], regenerated[k][i]
			if len(w) < fewestInBurst || len(g) == 0 {
				continue
			}
			slices.Sort(w)
			slices.Sort(g)
			judged = true
			worst.raise(float64(max(lag(w, g), lag(g, w)))/(1<<16-1)*float64(want.Window)/float64(time.Second),
				func() string { return fmt.Sprintf("the %s of %s", what, want.describe(k)) })
		}
	}
	if judged {
		out[burstTimes] = worst
	}
}
