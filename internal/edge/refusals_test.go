package edge

import (
	"testing"

	"tracefold/internal/edge/cut"
	"tracefold/internal/edge/intake"
)

// Y50.
func TestARefusalKeepsItsCauseForTheCutThatCountsIt(t *testing.T) {
	for refusal, want := range map[error]string{
		intake.RegionWide("the spool is full"): "the spool is full", errBehind: cut.Behind, errTooFast: cut.TooFast, errDiskFull: "",
	} {
		e := &Edge{view: cut.NewView()}
		if e.refusedFor(refusal); e.refusals.cause.Load() != want {
			t.Errorf("%q is reported as %q", refusal, e.refusals.cause.Load())
		}
	}
}
