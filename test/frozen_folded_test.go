package test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// TestFrozenHistoryCompacts lets the models and records of each release's windows go, so that only blocks are left of them.
func TestFrozenHistoryCompacts(t *testing.T) {
	testenv.Long(t)
	eachFrozen(t, func(t *testing.T, dir string) {
		s, p := thaw(t, dir)
		file := s.centers()[0].Command[len(s.centers()[0].Command)-1]
		s.must(config.Set(file, "retain_models", "1h"))
		s.must(config.Set(file, "retain_details", "1000000h"))
		if age := time.Since(ledger.Ceil(time.Unix(p.To, 0), 10*time.Minute)); age < 27*time.Hour { // too young to be folded by default
			s.must(config.Set(file, "retain_by_window", (age - time.Minute).Truncate(time.Second).String()))
		}
		s.restart(slices.Concat(s.centers(), s.edges())...)
		for deadline := time.Now().Add(10 * time.Minute); ; time.Sleep(time.Second) { // the edge first passes the time since
			var answer struct{ Regions []query.Region }
			if s.get("/tracefold/v1/regions", &answer); answer.Regions[0].CompactedUntil.Unix() > p.To {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("the windows are not folded: %+v", answer)
			}
		}
		golden, err := os.ReadFile(dir + "region.golden")
		s.must(err)
		got := s.rows("windows", p, "start", "state", "spans", "coarsened") +
			s.rows("operations", p, "service", "operation", "count", "errors", "p50_ns", "p99_ns") +
			s.rows("edges", p, "caller", "callee", "count", "errors") +
			s.rows("profiles", p, "service", "type", "profiles", "samples", "nanos") + s.stacks(p)
		if diff := cmp.Diff(string(golden[:min(len(got), len(golden))]), got); diff != "" || s.stacks(p) == "" {
			t.Errorf("all but its traces should be as they were (-want +got):\n%s", diff)
		}
	})
}
