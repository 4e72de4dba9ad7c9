package pyroscope

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	querierv1 "github.com/grafana/pyroscope/api/gen/proto/go/querier/v1"

	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
)

func TestWindowsThatAreOnTheirWayDoNotReadAsNoProfiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, began := querytest.New(t, ledger.Config{}), time.Now().Truncate(time.Minute).Add(-4*time.Minute)
		data.Play("r1", began, 0, 2, querytest.Script(func(float64) []querytest.Flow {
			return []querytest.Flow{{Service: "cart", Stack: "main", Cores: 1}}
		}))
		c := serve(t, data, began, time.Hour) // so the third minute is not overdue

		// Each of these returns the warnings of an answer about some minutes, or its error.
		stacks := func(format querierv1.ProfileFormat) func(from, to int) string {
			return func(from, to int) string {
				r := c.stacks(`{service_name="cart"}`, from, to)
				r.Format = format
				return warningsOf(c.SelectMergeStacktraces(t.Context(), connect.NewRequest(r)))
			}
		}
		for name, ask := range map[string]func(from, to int) string{
			"a flame graph": stacks(querierv1.ProfileFormat_PROFILE_FORMAT_FLAMEGRAPH),
			"a pprof":       stacks(querierv1.ProfileFormat_PROFILE_FORMAT_PPROF),
			"a diff": func(from, to int) string {
				return warningsOf(c.Diff(t.Context(), connect.NewRequest(&querierv1.DiffRequest{Left: c.stacks(``, 0, 1), Right: c.stacks(``, from, to)})))
			},
			"a series": func(from, to int) string {
				r := &querierv1.SelectSeriesRequest{ProfileTypeID: cpu, Start: c.at(from), End: c.at(to), Step: 60}
				return warningsOf(c.SelectSeries(t.Context(), connect.NewRequest(r)))
			},
		} {
			const pending = "are not delivered yet"
			if got := ask(0, 2); got != "" {
				t.Errorf("%s of the delivered minutes says %q", name, got)
			}
			if got := ask(1, 3); !strings.HasPrefix(got, "the windows after") || !strings.HasSuffix(got, pending) {
				t.Errorf("%s that reaches past them says %q", name, got)
			}
			if got := ask(2, 3); !strings.HasPrefix(got, "not_found") || !strings.HasSuffix(got, pending) {
				t.Errorf("%s of an undelivered minute says %q", name, got)
			}
		}
	})
}

func TestARegionBeforeItsFirstWindowDoesNotReadAsNoProfiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := serve(t, querytest.New(t, ledger.Config{Regions: []string{"r1"}}), time.Now().Add(-2*time.Minute), time.Minute)
		if got := c.flame(c.stacks(`{region="r1"}`, 0, 1)); !strings.HasPrefix(got, "not_found") || !strings.Contains(got, "r1 is pending") {
			t.Errorf("the flame graph is %q", got)
		}
	})
}

func warningsOf[T any](answer *connect.Response[T], err error) string {
	if err != nil {
		return err.Error()
	}
	return strings.Join(answer.Header().Values(api.WarningHeader), "; ")
}
