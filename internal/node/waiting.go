package node

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var waitingGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "tracefold_waiting_to_join", Help: "1 while this node has long waited to join its group. /readyz says why."})

// Refuser answers a POST to a node that is waiting to join, in a form that its sender can read.
type Refuser func(w http.ResponseWriter, r *http.Request, reason error)

// waitingRoom serves the HTTP port of a node that cannot join its group, to say why.
type waitingRoom struct {
	env     Env
	reason  atomic.Pointer[error]
	stop    context.CancelFunc // nil until it serves
	serving sync.WaitGroup
}

func (w *waitingRoom) wait(reason error) {
	reason = fmt.Errorf("this node is waiting to join its group: %w", reason)
	w.reason.Store(&reason)
	if w.stop != nil {
		return
	}
	ln, err := w.env.Listen(w.env.Config.HTTP)
	if err != nil {
		return // the node says so when it needs the port
	}
	mux := w.env.Routes(func(context.Context) error { return *w.reason.Load() })
	mux.HandleFunc("/", func(answer http.ResponseWriter, r *http.Request) {
		if w.env.refuse != nil && r.Method == http.MethodPost {
			w.env.refuse(answer, r, *w.reason.Load())
			return
		}
		answer.Header().Set("Retry-After", "2")
		http.Error(answer, (*w.reason.Load()).Error(), http.StatusServiceUnavailable)
	})
	var ctx context.Context
	ctx, w.stop = context.WithCancel(context.Background())
	waitingGauge.Set(1)
	w.serving.Go(func() { _ = ServeHTTP(ctx, ln, w.env.Shield(mux)) }) // the log has the reason too
}

func (w *waitingRoom) close() {
	if w.stop != nil {
		w.stop()
		w.serving.Wait()
		waitingGauge.Set(0)
	}
}
