package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/coverage"
	"tracefold/internal/testenv"
)

// Window 9 has an early call for window 10. A restored region, which has forgotten window 9, then reads on in the same writer's log.
func TestCoverageDecidesThoughTheHistoryIsShort(t *testing.T) {
	testenv.KnownBug(t, "L1006", `have a call each, and 1 count`)
	const grace = 20 * time.Second
	run(t, querytest.Within(ledger.Limits{RetainModels: 4 * time.Minute, RetainSums: 4 * time.Minute}), func(t *testing.T, c center) {
		deliver := func(sealer, prev string, i int, ends ...int) (hash string) {
			time.Sleep(time.Until(at(i + 1).Add(grace)))
			p := sealedBy(sealer, nil, c.chain(0, prev, by("writer", c.window(i, ends...))))[0]
			took := coverage.Ranges{{Segment: "writer-1", From: int64(100 * i), To: int64(100*i + 100)}}
			p.Coverage = (&coverage.Record{ID: coverage.ID(fmt.Sprint("model ", i)), Took: took, Whole: took}).Encode()
			c.send(p)
			return p.Hash()
		}
		prev := ""
		for i := range 10 {
			prev = deliver("own", prev, i, i, i+1)
		}
		deliver("restored", "forgotten", 10, 10)
		answer, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: at(10), To: at(11)}})
		must(t, err)
		if calls := answer.Series[0].Points[0].Count / 2; calls != 2 {
			t.Errorf("two models that share no byte have a call each, and %d count", calls)
		}
		told, err := c.Ledger.Coverage(t.Context(), "r1", coverage.Question{})
		must(t, err)
		if expired := c.Ledger.Cached().Region("r1").Horizon.Sums; expired.IsZero() || told.Since.Before(expired.Add(grace)) {
			t.Errorf("the windows before %v have expired, and coverage is said to be complete since %v", expired, told.Since)
		}
	})
}
