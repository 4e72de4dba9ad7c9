package cluster

import (
	"path/filepath"
	"testing"
	"time"

	"tracefold/internal/node/config"
)

func TestLoopbackNodesGetTokensOnlyIfTheyServeTLS(t *testing.T) {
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

func TestNodesThatBeginToServeTLSGetTokens(t *testing.T) {
	dir, layout := t.TempDir(), Layout{Centers: []Host{host("127.0.0.1")}, Regions: []Region{{Name: "r", Edges: []Host{host("127.0.0.2")}}}}
	for _, serve := range []bool{false, true} {
		layout.Settings = config.Node{Window: time.Minute, DataDir: "data", TLS: config.TLS{Serve: serve}}
		if _, err := layout.Update(dir, []string{"serve-tls"}); err != nil {
			t.Fatal(err)
		}
	}
	want, _ := config.ReadTokens(filepath.Join(dir, "clients", "ingest-r.token"))
	if n, err := config.Load(filepath.Join(dir, "r-edge-1", ConfigFile), ""); err != nil || want == "" || n.Token != want || n.MonitorToken == "" {
		t.Errorf("clients have %q, and the edge %+v, %v", want, n, err)
	}
}
