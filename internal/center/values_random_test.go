package center_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/query"
)

// Requests have one or two server spans, with a value on either, both or none. They come late, early or across a window's end.
func TestValuesThatPassForExactAreRightInEveryWindow(t *testing.T) {
	exact := 0
	const seeds = 40
	for seed := range uint64(seeds) {
		withSite(t, func(s *site) {
			random, began := rand.New(rand.NewPCG(seed, 0)), s.window
			pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
			type request struct{ window, outer, inner, status string }
			sent := map[request]uint64{}
			for range 2 {
				for range 1 + random.IntN(3) {
					offset := []time.Duration{0, 0, -time.Minute, time.Minute, 59*time.Second - 5*time.Millisecond}[random.IntN(5)]
					r := request{s.window.Add(offset + time.Second + 9*time.Millisecond).Truncate(time.Minute).Sub(began).String(), pick("", "a", "b"), "", pick("", "", " failed")}
					chain, n := []string{"shop " + pick("proxy", "GET") + " server 9ms" + r.status}, 1+random.IntN(20)
					if r.outer != "" {
						chain[0] += " key=" + r.outer
					}
					if random.IntN(2) == 0 {
						if chain, r.inner = append(chain, "shop GET server 2ms"+r.status), pick("", "a", "b"); r.inner != "" {
							chain[1] += " key=" + r.inner
						}
					}
					s.sendAt(offset, n, chain...)
					sent[r] += uint64(n)
				}
				s.deliver("r1")
			}
			s.deliver("r1")
			for minute := range time.Duration(3) {
				f := query.Filter{From: began.Add(minute * time.Minute), To: began.Add((minute + 1) * time.Minute), Service: "shop", Kind: query.Served}
				counts, err := s.ValueCounts(s.t.Context(), f, "", "key")
				if err != nil {
					t.Fatal(err)
				}
				if slices.ContainsFunc(counts.Models, func(m query.ModelValues) bool { return !m.Exact }) {
					continue
				}
				got, want := map[string]uint64{}, map[string]uint64{}
				for _, m := range counts.Models {
					m.Values[""] = m.Absent
					for value, n := range m.Values {
						got[value], got[value+" failed"] = got[value]+n.Spans-n.Errors, got[value+" failed"]+n.Errors
					}
				}
				maps.DeleteFunc(got, func(_ string, n uint64) bool { return n == 0 })
				for r, n := range sent {
					if value := r.outer; r.window == (minute * time.Minute).String() {
						if value == "" {
							value = r.inner
						}
						want[value+r.status] += n
					}
				}
				if exact += min(len(want), 1); fmt.Sprint(got) != fmt.Sprint(want) {
					t.Errorf("seed %d, minute %d: got %v, want %v, of %v", seed, minute, got, want, sent)
				}
			}
		})
	}
	if exact < seeds {
		t.Errorf("only %d windows with requests were exact", exact)
	}
}
