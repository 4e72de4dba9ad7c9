package status

import (
	"slices"
	"strings"
	"testing"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

func TestANewRegionIsNotShownAsAnHourBehind(t *testing.T) {
	var out strings.Builder
	printWindows(&out, slices.Repeat([]query.Window{{Window: ledger.Window{State: "pending"}}}, 720))
	if strings.Contains(out.String(), "720 pending") {
		t.Errorf("a region that has never delivered shows as %q", out.String())
	}
}
