package cases

import (
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/node/config"
	"tracefold/internal/tools/fidelity/trial"
	"tracefold/internal/tools/workload"
)

// Of the targets in docs/reference/performance.md, only this one is the same on every machine. The second window is judged, as the first also carries every name.
func TestAMinuteOfTheReferenceWorkloadMeetsItsTargetSize(t *testing.T) {
	if *which != "all" {
		t.Skip("it runs only with -cases all")
	}
	result, err := trial.Workload{
		Traffic: workload.Config{Seed: 91208, Variant: workload.Reference, SpansPerSecond: 500_000, Regions: 1, Services: 2100},
		Model:   model.Config{Window: time.Minute}, LinkRate: int64(config.DefaultLinkRate), Windows: 2, Shards: 3, SizeOnly: true,
	}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if size := result.Models[1].LinkBytes; size > 40e6 {
		t.Errorf("a minute takes %d bytes on the link, and the target is 40 MB", size)
	}
}
