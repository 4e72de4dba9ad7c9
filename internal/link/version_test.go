package link_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/version"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/pki"
)

func TestARegionThatIsAheadOfItsCenterKeepsItsWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, heard := linktest.NewWorld(t), &lastHeard{receiver: &receiver{t: t, got: map[string][]link.SentWindow{}}}
		var behind atomic.Int64
		behind.Store(1)
		server := link.NewServer(w.Credentials(pki.Identity{Role: pki.Center, Name: "center"}), heard)
		server.Version = func() version.Number { return version.Newest - version.Number(behind.Load()) }
		l, err := w.Net.Host("center").Listen("center:link")
		if err != nil {
			t.Fatal(err)
		}
		go func() { _ = server.Serve(t.Context(), l) }()
		creds := w.Credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: "r1"})
		region := loneShipper(w, creds, "center:link")
		region.Seal(spool.Window{Start: epoch, Model: noise(t, 1, 1000)})
		ask := func(centers ...string) error {
			return link.NewShipper(nil, nil, w.Net.Host("edge"), creds, link.Config{Centers: centers}).CenterHas(t.Context(), version.Newest)
		}

		time.Sleep(5 * time.Minute)
		if status := heard.status.Load(); status.SpoolWindows != 1 || status.Version != version.Newest {
			t.Errorf("the center has heard %+v", status)
		}
		if err := ask("gone:link", "center:link"); err == nil || !strings.Contains(err.Error(), "the center must go first") {
			t.Errorf("asking a center that is behind gives %v", err)
		}

		behind.Store(0)
		time.Sleep(time.Minute)
		if got := heard.status.Load().Confirmed; !got.Equal(epoch) {
			t.Errorf("the last confirmed window is %s", got)
		}
		if err := ask("gone:link", "center:link"); err != nil {
			t.Error(err)
		}
		if err := ask("gone:link"); err == nil || !strings.Contains(err.Error(), "cannot be asked") {
			t.Errorf("asking no center gives %v", err)
		}
	})
}
