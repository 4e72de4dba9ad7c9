package history

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// A service without errors has no series of them, and must still have its whole budget.
func TestTheManualsErrorBudget(t *testing.T) {
	page, err := os.ReadFile("../../docs/reference/history.md")
	if err != nil {
		t.Fatal(err)
	}
	_, text, _ := strings.Cut(string(page), "```promql\n")
	text, _, _ = strings.Cut(strings.ReplaceAll(text, "checkout", "back"), "```")
	for status, want := range map[span.Status]string{span.StatusOK: `"1"`, span.StatusError: `"-999"`} {
		synctest.Test(t, func(t *testing.T) {
			c, start := querytest.New(t, ledger.Config{}), time.Now().Add(-time.Minute)
			c.Deliver("r1", spool.Window{Start: start, Model: querytest.Fit(t, time.Minute, querytest.Call(1, "op", start.Add(time.Second), time.Millisecond, status))})
			result, err := prom.New(c.Engine, prom.Config{Window: time.Minute}).Run(t.Context(), prom.Query{Text: text, Start: time.Now(), End: time.Now()})
			if got, _ := json.Marshal(result); err != nil || !strings.Contains(string(got), want) {
				t.Errorf("with the status %v, the budget is %s, not %s: %v", status, got, want, err)
			}
		})
	}
}
