package standing_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/jaeger"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/standing"
	"tracefold/internal/center/webui"
)

func TestANodeIsReadyOnceItsViewsAreAnsweredAndAsksAgainOnlyAfterAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, mux := querytest.New(t, ledger.Config{}), http.NewServeMux()
		webui.Mount(mux, c.Engine, nil)
		jaeger.Mount(mux, c.Engine, nil, nil)
		windows := querytest.NewTraffic(t, 1, time.Now(), time.Minute, 2, 1).Windows
		time.Sleep(121 * time.Second)
		c.Deliver("r1", windows[0])
		var views standing.Views
		var answered atomic.Int32
		go views.Run(t.Context(), c.Engine, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			time.Sleep(time.Second / 2)
			w := httptest.NewRecorder()
			if mux.ServeHTTP(w, r); w.Code != http.StatusOK {
				t.Errorf("%s: %s", r.URL, w.Body)
			}
			answered.Add(1)
		}))
		if time.Sleep(time.Second); views.Ready() == nil {
			t.Error("it is ready before its first round is over")
		}
		if time.Sleep(20 * time.Second); views.Ready() != nil || answered.Load() != 3 {
			t.Errorf("after %d answers: %v", answered.Load(), views.Ready())
		}
		c.Deliver("r1", windows[1])
		if time.Sleep(20 * time.Second); answered.Load() != 6 {
			t.Errorf("%d answers after a delivery", answered.Load())
		}
	})
}

// D563: the views kept a quarter of the nodes' CPU, with nobody looking.
func TestCostlyViewsTakeATenthOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const windows, eachView = 12, time.Second
		c := querytest.New(t, ledger.Config{})
		traffic := querytest.NewTraffic(t, 1, time.Now(), time.Minute, windows, 1)
		time.Sleep((windows + 1) * time.Minute)
		var busy atomic.Int64
		go new(standing.Views).Run(t.Context(), c.Engine, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if clock.Sleep(r.Context(), eachView) {
				busy.Add(int64(eachView))
			}
		}))
		began := time.Now()
		for _, w := range traffic.Windows {
			c.Deliver("r1", w)
			time.Sleep(5 * time.Second)
		}
		if took, most := time.Duration(busy.Load()), time.Since(began)/10+3*eachView; took < 6*eachView || took > most {
			t.Errorf("the views took %v of %v", took, time.Since(began))
		}
	})
}
