package leader

import (
	"strings"
	"testing"
	"time"

	"tracefold/internal/edge/position"
)

// W29.
func TestPacedBackfillIsMarkedAsSuch(t *testing.T) {
	for cause, want := range map[string]string{"": "memory or disk", "a backfill was paced": "a backfill was paced"} {
		c := commit{state: position.State{Next: int64(time.Minute)}, snap: &position.Snapshot{Positions: []*position.Position{{Time: int64(time.Second), Refused: 1, Cause: cause}}}}
		if c.markPushback(); len(c.marks.Notes) != 1 || !strings.HasSuffix(c.marks.Notes[0].Reason, want) {
			t.Errorf("%q is marked as %v", cause, c.marks.Notes)
		}
	}
}
