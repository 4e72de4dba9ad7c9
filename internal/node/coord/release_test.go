package coord

import (
	"crypto/tls"
	"net/http"
	"strings"
	"testing"

	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
	"tracefold/internal/testenv"
)

// Y131: b and c answer as the nodes of 1672ed94 do.
func TestANodeAmongAnotherReleaseNamesThatAndBlamesNoDisk(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	g := newGroup(t, "a", "b", "c")
	for _, name := range []string{"b", "c"} {
		creds := g.credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: name})
		old := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			http.Error(w, "this node speaks peer protocol 5, not "+r.Header.Get("Tracefold-Peer"), http.StatusBadRequest)
		})}
		ln := must(g.network.Host(name).Listen(name + ":1"))
		go func() { _ = old.Serve(tls.NewListener(ln, creds.ServerTLS(creds.Identity().SameGroup))) }()
		t.Cleanup(func() { old.Close() })
	}
	g.launch("a", "d")
	for _, name := range []string{"a", "d"} {
		g.expectWaiting(name, "b runs another release of tracefold, with peer protocol 5")
		if g.says(name, "empty disk") {
			t.Errorf("%s advises an empty disk", name)
		}
	}
	operator := peer.New(g.network.Host("operator"), g.credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: "a"}))
	for _, remove := range [][]string{nil, {"b", "c"}} { // which would split the group in two
		_, err := StopWaiting(t.Context(), operator, "a:1", g.voters[:1], remove...)
		if err == nil || !strings.Contains(err.Error(), "another release") || strings.Contains(err.Error(), "empty disk") {
			t.Errorf("stop-waiting for %v gives %v", remove, err)
		}
	}
}
