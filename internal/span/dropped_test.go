package span

import (
	"slices"
	"testing"
)

func TestAScopesAttributeIsDroppedByTheNameThatIsShown(t *testing.T) {
	if keys, err := DroppedKeys([]string{ScopePrefix + "token"}); err != nil || !slices.Contains(keys, "token") {
		t.Errorf("intake knows it as token, and gets %q; error: %v", keys, err)
	}
}
