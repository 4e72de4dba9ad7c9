package pyroscope

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	querierv1 "github.com/grafana/pyroscope/api/gen/proto/go/querier/v1"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
)

// stalledReader is a client that reads nothing for an hour.
type stalledReader struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (r *stalledReader) SetWriteDeadline(t time.Time) error {
	r.deadline = t
	return nil
}

func (r *stalledReader) Write([]byte) (int, error) {
	if r.deadline.IsZero() {
		time.Sleep(time.Hour)
	}
	time.Sleep(time.Until(r.deadline))
	return 0, os.ErrDeadlineExceeded
}

func TestAStalledReaderIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t)
		body := fmt.Sprintf(`{"profileTypeID": %q, "labelSelector": "{}", "start": %d, "end": %d}`, cpu, c.at(0), c.at(2))
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/querier.v1.QuerierService/SelectMergeStacktraces", strings.NewReader(body))
		r.Header.Set("Content-Type", "application/json")
		began, client := time.Now(), &stalledReader{ResponseRecorder: httptest.NewRecorder()}
		if c.http.ServeHTTP(client, r); time.Since(began) != 30*time.Second || client.Code != http.StatusOK {
			t.Errorf("an answer with the status %d was held for %s", client.Code, time.Since(began))
		}
	})
}

// slowDisk takes some time to open a file.
type slowDisk struct {
	vfs.FS
	opening atomic.Int64
}

func (d *slowDisk) Open(name string) (vfs.File, error) {
	time.Sleep(time.Duration(d.opening.Load()))
	return d.FS.Open(name)
}

func profilesOf(services ...string) querytest.Script {
	return func(float64) (flows []querytest.Flow) {
		for _, service := range services {
			flows = append(flows, querytest.Flow{Service: service, Stack: "main", Cores: 1})
		}
		return flows
	}
}

// Each side of the comparison is a query of its own, and stays within a query's limit. A read from the disk cannot be interrupted.
func TestARequestOfSeveralQueriesEndsAfter30Seconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, began := &slowDisk{FS: vfs.NewMem()}, time.Now().Truncate(time.Minute).Add(-20*time.Minute)
		data := querytest.OnDisk(t, disk, ledger.Config{})
		data.Play("r1", began, 0, 15, profilesOf("cart"))
		c := serve(t, data, began, 0)
		synctest.Wait()
		disk.opening.Store(int64(time.Second))
		start := time.Now()
		c.flame(c.stacks("{}", 10, 15))
		disk.opening.Store(int64(20 * float64(time.Second) / time.Since(start).Seconds())) // so five windows take 20 s
		start = time.Now()
		_, err := c.Diff(t.Context(), connect.NewRequest(&querierv1.DiffRequest{Left: c.stacks("{}", 0, 5), Right: c.stacks("{}", 5, 10)}))
		if took := time.Since(start); took < 30*time.Second || took > 35*time.Second || connect.CodeOf(err) != connect.CodeResourceExhausted || !strings.Contains(err.Error(), "over 30s") {
			t.Errorf("after %s: %v", took, err)
		}
		disk.opening.Store(0)
		time.Sleep(time.Minute) // for the read that was under way
	})
}

func TestABlankedNameSelectsTheServicesThatWereStoredWithCredentials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, began := querytest.New(t, ledger.Config{}), time.Now().Truncate(time.Minute).Add(-20*time.Minute)
		data.Play("r1", began, 0, 2, profilesOf("shop?token=secret-1", "shop?token=secret-2", "shop?token=REDACTED", "bank?token=secret-3"))
		c := serve(t, data, began, 0)
		for selector, want := range map[string]float64{`{service_name="shop?token=REDACTED"}`: 180, `{service_name=~"shop.*"}`: 180, `{service_name="shop?token=secret-1"}`: 0} {
			stacks, err := c.SelectMergeStacktraces(t.Context(), connect.NewRequest(c.stacks(selector, 0, 1)))
			if err != nil {
				t.Fatal(err)
			}
			series, err := c.SelectSeries(t.Context(), connect.NewRequest(&querierv1.SelectSeriesRequest{ProfileTypeID: cpu, LabelSelector: selector, Start: c.at(0), End: c.at(1), Step: 60}))
			if err != nil {
				t.Fatal(err)
			}
			var drawn float64
			for _, s := range series.Msg.GetSeries() {
				drawn += s.GetPoints()[0].GetValue() / 1e9
			}
			if total := time.Duration(stacks.Msg.GetFlamegraph().GetTotal()).Seconds(); total != want || drawn != want {
				t.Errorf("%s has %g s in a flame graph and %g s in a series, want %g", selector, total, drawn, want)
			}
		}
	})
}
