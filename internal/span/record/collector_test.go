package record

import (
	"bytes"
	"strings"
	"testing"

	"tracefold/internal/testenv"
)

// The shipped Collector confirms any request of up to 20 MiB, and passes on up to 960 of its spans at once.
func TestWhatTheShippedCollectorConfirmsPassesNoLimit(t *testing.T) {
	testenv.KnownBug(t, "L70", `past a limit`)
	request := field(1, field(2, field(1, bytes.Repeat(field(3, textField(1, "k"), field(2, textField(1, strings.Repeat("x", 60_000)))), 4)), bytes.Repeat(field(2), 960)))
	if err := NewExpander(nil).Runs(request, func(*Dict, []Run) {}); err != nil {
		t.Error(err)
	}
}
