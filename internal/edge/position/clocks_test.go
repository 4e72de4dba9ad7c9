package position

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestNoBadTimeIsLostHoweverManyClocksThereAre(t *testing.T) {
	const now = int64(1e18)
	rng, st := rand.New(rand.NewPCG(1, 2)), State{Next: now, Forgotten: now - int64(time.Hour)}
	var sent []Reading
	for range 5 { // windows
		window := Readings{}
		for range 4 * mostClocks {
			end := int64(rng.Uint64())
			r := Reading{Clock: 1 + rng.Uint64N(3*mostClocks), Ends: Period{end, end}, Arrived: Period{st.Forgotten, st.Forgotten}}
			window.Add(r)
			sent = append(sent, r)
		}
		st.ForgottenClocks = JoinReadings(window.List(), st.ForgottenClocks)
	}
	if n := len(st.ForgottenClocks); n > mostClocks+mostOfOne {
		t.Errorf("the list has %d readings", n)
	}
	forgotten := st.ForgottenTimes()
	for _, r := range sent {
		if end := r.Ends.From; !forgotten.MayHave(r.Clock, end, true) || end > now && (!forgotten.WasEarly(end) || !forgotten.MayHave(r.Clock, end, false)) {
			t.Fatalf("%+v is lost", r)
		}
	}
	st.Next += int64(LongestMemory)
	if st.ForgottenTimes().MayHave(1<<60, st.Next, false) {
		t.Error("a good clock is still in doubt two days later")
	}
}
