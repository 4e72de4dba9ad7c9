package cluster

import (
	"testing"

	"tracefold/internal/testenv"
)

func TestLoopbackNodesGetTokensOnlyIfTheyServeTLS(t *testing.T) {
	testenv.KnownBug(t, "U15", `with tls.serve true, .* has the token files "" and ""`)
	host := Host{Peer: "127.0.0.1:7401", Raft: "127.0.0.1:7402", HTTP: "127.0.0.1:4318"}
	layout := Layout{Centers: []Host{host}, Regions: []Region{{Name: "oslo", Edges: []Host{host}}}}
	for _, serve := range []bool{false, true} {
		layout.Settings.TLS.Serve = serve
		for _, n := range layout.Nodes() {
			if (n.TokenFile != "") != serve || (n.MonitorTokenFile != "") != serve {
				t.Errorf("with tls.serve %v, %s has the token files %q and %q", serve, n.Name, n.TokenFile, n.MonitorTokenFile)
			}
		}
	}
}
