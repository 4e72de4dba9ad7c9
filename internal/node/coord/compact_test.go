package coord

import (
	"testing"
	"time"

	"tracefold/internal/testenv"
)

// D620. Some of these starts take longer than this history. The test changes a global, so it is not parallel.
func TestAStartOfEtcdMayTakeLongerThanItsHistory(t *testing.T) {
	testenv.Long(t)
	defer func(d time.Duration) { history = d }(history)
	history = 100 * time.Microsecond
	g := newGroup(t, "a")
	g.start("a")
	g.put("a", "key", "value")
	for range 10 {
		g.stop("a")
		g.start("a")
	}
	g.expect("a", "key", "value")
}
