package edge

import (
	"testing"

	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/position"
)

// Y50.
func TestARefusalKeepsItsCauseForTheCutThatCountsIt(t *testing.T) {
	for refusal, want := range map[error]string{
		intake.RegionWide("the spool is full"): "the spool is full", errBehind: position.Behind, errTooFast: position.TooFast, errDiskFull: "",
	} {
		e := &Edge{view: position.NewView()}
		if e.refusedFor(refusal); e.refusals.cause.Load() != want {
			t.Errorf("%q is reported as %q", refusal, e.refusals.cause.Load())
		}
	}
}
