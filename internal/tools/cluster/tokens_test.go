package cluster

import (
	"errors"
	"os"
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

// Y1076.
func TestAnAddedNodeHasTheTokensOfItsGroup(t *testing.T) {
	for _, tokens := range []string{"first\nsecond", ""} {
		dir, layout := t.TempDir(), Layout{Centers: []Host{host("192.0.2.1")}, Regions: []Region{{Name: "r", Edges: []Host{host("192.0.2.2")}}}}
		layout.Settings = config.Node{Window: time.Minute, DataDir: "data"}
		_, err := layout.Update(dir, nil)
		for _, file := range []string{"center-1/" + tokenFile, "r-edge-1/" + tokenFile, "r-edge-1/" + monitorTokenFile} {
			err = errors.Join(err, os.WriteFile(filepath.Join(dir, file), []byte(tokens), 0o600))
		}
		layout.Centers, layout.Regions[0].Edges = append(layout.Centers, host("192.0.2.3")), append(layout.Regions[0].Edges, host("192.0.2.4"))
		if _, failed := layout.Update(dir, nil); err != nil || failed != nil {
			t.Fatal(err, failed)
		}
		center, err := config.Load(filepath.Join(dir, "center-2", ConfigFile), "")
		edge, failed := config.Load(filepath.Join(dir, "r-edge-2", ConfigFile), "")
		if err != nil || failed != nil || center.Token != tokens || edge.Token != tokens || edge.MonitorToken != tokens {
			t.Errorf("the group has %q, and its new nodes %q, %q and %q: %v", tokens, center.Token, edge.Token, edge.MonitorToken, errors.Join(err, failed))
		}
	}
}

// X1321.
func TestANodeThatJoinsAGroupOnLoopbackGetsItsTokensToo(t *testing.T) {
	dir, layout := t.TempDir(), Layout{Centers: []Host{host("127.0.0.1")}, Settings: config.Node{Window: time.Minute, DataDir: "data"}}
	layout.Regions = []Region{{Name: "r", Edges: []Host{host("127.0.0.2")}}}
	_, err := layout.Update(dir, nil)
	err = errors.Join(err, os.WriteFile(filepath.Join(dir, "center-1", "own"), []byte("secret"), 0o600), config.Set(filepath.Join(dir, "center-1", ConfigFile), "token_file", "own"))
	layout.Centers = append(layout.Centers, host("127.0.0.3"))
	if _, failed := layout.Update(dir, nil); err != nil || failed != nil {
		t.Fatal(err, failed)
	}
	if n, err := config.Load(filepath.Join(dir, "center-2", ConfigFile), ""); err != nil || n.Token != "secret" {
		t.Errorf("the new node has the tokens %q: %v", n.Token, err)
	}
}

// Y1195.
func TestALocalClusterKeepsWhoMayComeIn(t *testing.T) {
	local := Local{Dir: t.TempDir(), Regions: 1, Edges: 1, Centers: 1, Settings: config.Node{Window: time.Minute}}
	home, claims := filepath.Join(local.Dir, "center-1"), new(Claims)
	defer claims.Release()
	_, err := local.prepare(t.Context(), claims)
	path, signIn := filepath.Join(home, ConfigFile), config.SignIn{Proxy: &config.Proxy{TokenFile: "proxy.token", UserHeader: "X-User"}, Viewers: []string{"*"}}
	err = errors.Join(err, os.WriteFile(filepath.Join(home, "proxy.token"), []byte("of-the-proxy"), 0o600), os.WriteFile(filepath.Join(home, "own"), []byte("of-a-script"), 0o600),
		config.Set(path, "sign_in", signIn), config.Set(path, "token_file", "own"))
	if _, failed := local.prepare(t.Context(), claims); err != nil || failed != nil {
		t.Fatal(err, failed)
	}
	moved := filepath.Join(local.Dir, "moved") // D1322
	if err := os.Rename(home, moved); err != nil {
		t.Fatal(err)
	}
	if n, err := config.Load(filepath.Join(moved, ConfigFile), ""); err != nil || n.SignIn.Proxy == nil || n.SignIn.Proxy.Token != "of-the-proxy" || n.Token != "of-a-script" {
		t.Errorf("after a second start, the center has %+v and the token %q: %v", n.SignIn, n.Token, err)
	}
}
