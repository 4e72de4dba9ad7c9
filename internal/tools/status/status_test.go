package status

import (
	"strings"
	"testing"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

func TestANewRegionIsNotShownAsAnHourBehind(t *testing.T) {
	for want, windows := range map[string][]query.Window{
		"none delivered in the last hour":       {{Window: ledger.Window{State: "pending"}}, {Window: ledger.Window{State: "pending"}}},
		"1 applied, 1 pending in the last hour": {{Window: ledger.Window{State: "applied"}}, {Window: ledger.Window{State: "pending"}}},
		"1 lost, 1 pending in the last hour":    {{Window: ledger.Window{State: "lost"}}, {Window: ledger.Window{State: "pending"}}},
	} {
		var out strings.Builder
		if printWindows(&out, windows); !strings.Contains(out.String(), want) {
			t.Errorf("got %q, want %q", out.String(), want)
		}
	}
}
