package api_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
)

func TestProfilesWhoseTimePasses64BitsAreRefused(t *testing.T) {
	c, mux := querytest.New(t, ledger.Config{}), http.NewServeMux()
	api.Mount(mux, query.New(c.Ledger, c.Store, query.Limits{}))
	p, err := stacks.ParseFolded([]byte("main;work 250000\n"), stacks.Meta{Period: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	for minute, want := range []int{http.StatusOK, http.StatusUnprocessableEntity} {
		f, start := model.NewFitter(model.Config{}), time.Date(2026, 3, 2, 10, minute, 0, 0, time.UTC)
		for range 30_000 + 20_000*minute {
			if err := f.AddProfile(p.Body, start.UnixNano()); err != nil {
				t.Fatal(err)
			}
		}
		file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
		if err != nil {
			t.Fatal(err)
		}
		c.Deliver("r1", spool.Window{Start: start, Model: file})
		for _, route := range []string{"profiles", "profile"} {
			w := httptest.NewRecorder()
			if mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/tracefold/v1/"+route, nil)); w.Code != want {
				t.Errorf("%s of %d windows: %d, want %d: %.200q", route, minute+1, w.Code, want, w.Body)
			}
		}
	}
}
