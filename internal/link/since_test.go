package link_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/pki"
)

type lastHeard struct {
	*receiver
	status atomic.Pointer[link.Status]
}

func (l *lastHeard) Heard(ctx context.Context, region string, status link.Status) (string, error) {
	l.status.Store(&status)
	return l.receiver.Heard(ctx, region, status)
}

func TestARegionTellsACenterWhatItHasForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, heard := linktest.NewWorld(t), &lastHeard{receiver: &receiver{t: t, got: map[string][]link.SentWindow{}}}
		var first atomic.Pointer[time.Time]
		first.Store(new(epoch.Add(-time.Hour)))
		server := link.NewServer(w.Credentials(pki.Identity{Role: pki.Center, Name: "center"}), heard)
		server.First = func(string) time.Time { return *first.Load() }
		l, err := w.Net.Host("center").Listen("center:link")
		if err != nil {
			t.Fatal(err)
		}
		go func() { _ = server.Serve(t.Context(), l) }()
		region := loneShipper(w, w.Credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: "r1"}), "center:link")
		region.Seal(spool.Window{Start: epoch, Model: noise(t, 1, 1000)})
		time.Sleep(2 * time.Minute)
		if got := heard.status.Load().Confirmed; !got.Equal(epoch) {
			t.Errorf("the last confirmed window is %s", got)
		}
		first.Store(new(time.Time))
		region.Stop()
		region.Start(region.Names[0])
		time.Sleep(2 * time.Minute)
		if got := heard.status.Load().Since; !got.Equal(epoch.Add(-time.Hour)) {
			t.Errorf("the history begins at %s", got)
		}
		if got := heard.status.Load().Confirmed; !got.Equal(epoch) {
			t.Errorf("after a restart, the last confirmed window is %s", got)
		}
	})
}
