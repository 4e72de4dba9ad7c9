package viewer

import (
	"slices"
	"strings"
	"testing"

	"tracefold/internal/model/regen"
)

// W215
func TestATraceThatMayPairValuesSaysSo(t *testing.T) {
	for _, unpaired := range []bool{false, true} {
		warnings := FromModel(&regen.Trace{Unpaired: unpaired}).Warnings
		if slices.ContainsFunc(warnings, func(w string) bool { return strings.Contains(w, "no real trace had together") }) != unpaired {
			t.Errorf("with Unpaired %v, the warnings are %q", unpaired, warnings)
		}
	}
}
