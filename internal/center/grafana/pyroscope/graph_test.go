package pyroscope

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	querierv1 "github.com/grafana/pyroscope/api/gen/proto/go/querier/v1"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
)

func (c *center) graph(selector string, step float64, from, to int) (*querierv1.SelectSeriesResponse, error) {
	answer, err := c.SelectSeries(c.t.Context(), connect.NewRequest(&querierv1.SelectSeriesRequest{ProfileTypeID: cpu, LabelSelector: selector, Step: step, Start: c.at(from), End: c.at(to)}))
	if err != nil {
		return nil, err
	}
	return answer.Msg, nil
}

// Grafana reads no header. It shows series' labels and errors.
func TestAGraphSaysWhatItLacksWhereGrafanaShowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t)
		answer, err := c.graph("{}", 60, 0, 4)
		if s := answer.GetSeries(); err != nil || len(s) != 2 || !strings.Contains(s[1].GetLabels()[0].GetValue(), "is lost") || len(s[1].GetPoints()) > 0 {
			t.Errorf("with a lost window the answer is %v, %v", answer, err)
		}
		if answer, err := c.graph(`{region="r1"}`, 60, 0, 4); err != nil || len(answer.GetSeries()) != 1 {
			t.Errorf("without one the answer is %v, %v", answer, err)
		}
		if answer, err := c.graph("{}", 60, 5, 8); connect.CodeOf(err) != connect.CodeNotFound || !strings.Contains(err.Error(), "is pending") {
			t.Errorf("for regions that are cut off the answer is %v, %v", answer, err)
		}
	})
}

func TestAGraphsPointsCountAsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, began := querytest.New(t, ledger.Config{}), time.Now().Add(-time.Minute)
		data.Play("r1", began, 0, 1, oneCore("cart"))
		data.Engine = query.New(data.Ledger, data.Store, query.Limits{MemoryBytes: 1 << 20})
		c := serve(t, data, began, time.Hour)
		if _, err := c.graph("{}", 0.01, 0, 1); connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("6,000 points give %v", err)
		}
		if answer, err := c.graph("{}", 0.1, 0, 1); err != nil || len(answer.GetSeries()[0].GetPoints()) != 600 {
			t.Errorf("600 points give %v", err)
		}
	})
}

func oneCore(service string) querytest.Script {
	return func(float64) []querytest.Flow {
		return []querytest.Flow{{Service: service, Stack: "main", Cores: 1}, {Service: service, Operation: "get", PerSecond: 1}}
	}
}

func TestNeitherAnOutageNorAnUnfinishedStepIsDrawnAsAFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, began := querytest.New(t, ledger.Config{}), time.Now().Truncate(8*time.Minute).Add(-8*time.Minute)
		data.Play("r1", began, 0, 5, oneCore("cart"))
		data.Play("r2", began, 0, 1, oneCore("pay"))
		data.Outage("r2", began, 1, 2)
		data.Play("r2", began, 2, 5, oneCore("pay"))
		c := serve(t, data, began, time.Hour)
		for _, test := range []struct {
			selector string
			step     float64
			want     string
		}{
			{"{}", 60, " 1:120 2:NaN 3:120 4:120 5:120"},
			{`{service_name="cart"}`, 60, " 1:60 2:60 3:60 4:60 5:60"},
			{`{service_name="cart"}`, 120, " 2:120 4:120"},
			{`{service_name="cart"}`, 480, " 8:300"},
		} {
			if answer, err := c.graph(test.selector, test.step, 0, 8); err != nil || c.lines(answer) != test.want {
				t.Errorf("%v gives %s, %v", test, c.lines(answer), err)
			}
		}
	})
}

func TestASelectorTakesALongNameAsItWasSentAndRefusesACostlyPattern(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, began, long := querytest.New(t, ledger.Config{}), time.Now().Add(-time.Minute), strings.Repeat("s", 300)
		data.Play("r1", began, 0, 1, oneCore(long))
		c := serve(t, data, began, time.Hour)
		if answer, err := c.graph(`{service_name="`+long+`"}`, 60, 0, 1); err != nil || c.lines(answer) != " 1:60" {
			t.Errorf("a long name gives %v, %v", answer, err)
		}
		if _, err := c.graph(`{service_name=~"(`+long+`){1000}"}`, 60, 0, 1); connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("a costly pattern gives %v", err)
		}
	})
}
