package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span/otlpfile"
	"tracefold/internal/tools/workload"
)

// TestFitInspectRegenerate takes a file, sent twice, through the three commands, with and without a tight budget.
func TestFitInspectRegenerate(t *testing.T) {
	var file bytes.Buffer
	var enc workload.Encoder
	var spans int
	from := time.Date(2011, 5, 1, 0, 0, 0, 0, time.UTC)
	for b := range workload.New(workload.Config{SpansPerSecond: 2000, Services: workload.SmallServices}).Batches(0, from, from.Add(5*time.Second)) {
		td, err := (&ptrace.ProtoUnmarshaler{}).UnmarshalTraces(enc.Append(nil, b))
		if err != nil || otlpfile.Write(&file, td) != nil {
			t.Fatal(err)
		}
		spans += b.Len()
	}
	input, model := filepath.Join(t.TempDir(), "in.jsonl"), filepath.Join(t.TempDir(), "model")
	if err := os.WriteFile(input, file.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	run := func(args ...string) string {
		out, err := exec.Command(binary, args...).Output()
		if err != nil {
			t.Fatal(args, err)
		}
		return string(out)
	}
	for _, budget := range []int{0, 12000} {
		run("fit", input, input, "--out", model, "--window", "10s", "--budget", fmt.Sprint(budget))
		var inspected struct {
			Spans     int
			FileBytes int `json:"file_bytes"`
			Columns   map[string]int
		}
		if err := json.Unmarshal([]byte(run("inspect", "--json", model)), &inspected); err != nil || inspected.Spans != spans ||
			budget > 0 && inspected.FileBytes > budget || len(inspected.Columns) == 0 {
			t.Errorf("budget %d: %+v, want %d spans (%v)", budget, inspected, spans, err)
		}
		out := run("regenerate", model)
		if n := strings.Count(out, `"spanId"`); n != spans || out != run("regenerate", model) || out == run("regenerate", model, "--seed", "1") {
			t.Errorf("budget %d: regenerated %d spans of %d, or the seed does not decide them", budget, n, spans)
		}
		for _, flagged := range []bool{strings.Contains(out, "tracefold.coarsened"), strings.Contains(run("inspect", model), "GAVE UP")} {
			if flagged != (budget > 0) {
				t.Errorf("budget %d: flagged is %v", budget, flagged)
			}
		}
	}
}
