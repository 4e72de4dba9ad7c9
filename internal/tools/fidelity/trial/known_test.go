package trial

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/fidelity"
	"tracefold/internal/tools/workload"
)

// A workload's trial leaves this gate out, so its spans are judged as a file.
func TestAWorkloadMeetsTheGateOnPairsOfValues(t *testing.T) {
	testenv.KnownBug(t, "K1")
	g, from := workload.New(workload.Config{Seed: 7, SpansPerSecond: 2000, Services: workload.SmallServices}), time.Unix(1_800_000_000, 0)
	var encoder workload.Encoder
	var request []byte
	for b := range g.Batches(0, from, from.Add(10*time.Second)) {
		request = encoder.Append(request, b)
	}
	path := filepath.Join(t.TempDir(), "spans.pb")
	if err := os.WriteFile(path, request, 0o600); err != nil {
		t.Fatal(err)
	}
	r, err := Files{Paths: []string{path}, Model: model.Config{Window: time.Minute}}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(r.Rows, func(row fidelity.Row) bool { return row.ID == "invented_pairs" && row.Pass }) {
		t.Error(r)
	}
}
