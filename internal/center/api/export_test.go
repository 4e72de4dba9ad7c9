package api_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/bucket/buckettest"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
)

// unreadable is a bucket that fails to give the objects with some text in their names.
type unreadable struct {
	*buckettest.Mem
	text string // use it only within With
}

func (b *unreadable) ReadAt(ctx context.Context, name string, offset, n int64) ([]byte, error) {
	fails := false
	if b.With(func() { fails = b.text != "" && strings.Contains(name, b.text) }); fails {
		return nil, errors.New("the bucket is away")
	}
	return b.Mem.ReadAt(ctx, name, offset, n)
}

// D1245
func TestAnExportThatCannotReadTheBucketGets503(t *testing.T) {
	for name, text := range map[string]string{"no file": "files/", "no model": "/model/"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cfg, b := querytest.Within(ledger.Limits{CacheBytes: 1}), &unreadable{Mem: buckettest.NewMem(1)}
				cfg.Bucket = b
				c, start := querytest.New(t, cfg), time.Now()
				time.Sleep(2 * time.Minute)
				c.Deliver("r1", spool.Window{Start: start, Model: querytest.Fit(t, time.Minute, callsOf(3, start.Add(time.Second))...)})
				time.Sleep(5 * time.Minute)
				b.With(func() { b.text = text })
				c = c.Restart()
				time.Sleep(time.Minute)

				mux, w := http.NewServeMux(), httptest.NewRecorder()
				api.Mount(mux, c.Engine)
				r := httptest.NewRequest(http.MethodGet, "/tracefold/v1/export?operation=GET&from=2000-01-01T00:00:00Z&to=2000-01-01T00:01:00Z", nil)
				r.Header.Set("TE", "trailers")
				if mux.ServeHTTP(w, r); w.Code != http.StatusServiceUnavailable {
					t.Errorf("the answer is %d %s", w.Code, w.Body)
				}
			})
		})
	}
}
