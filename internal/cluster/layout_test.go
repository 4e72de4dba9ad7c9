package cluster

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"tracefold/internal/config"
)

func site(window time.Duration, edges ...string) []config.Node {
	host := func(name string) Host { return Host{name + ":1", name + ":2", name + ":3", name + ":4", name + ":5"} }
	l := Layout{Centers: []Host{host("c")}, Regions: []Region{{Name: "r"}}, Settings: config.Node{Window: window, DataDir: "/data"}}
	for _, name := range edges {
		l.Regions[0].Edges = append(l.Regions[0].Edges, host(name))
	}
	return l.Nodes()
}

func TestAddedNodesJoinTheGroupAsItIs(t *testing.T) {
	dir := t.TempDir()
	add := func(nodes []config.Node) int {
		missing, err := Missing(dir, nodes)
		if err == nil {
			err = Write(dir, missing)
		}
		if err != nil {
			t.Fatal(err)
		}
		return len(missing)
	}
	add(site(10*time.Second, "a"))
	if n := add(site(time.Minute, "a", "b", "d")); n != 2 {
		t.Fatalf("%d nodes were added", n)
	}
	first, _ := config.Load(filepath.Join(dir, "r-edge-1", ConfigFile), "edge")
	third, err := config.Load(filepath.Join(dir, "r-edge-3", ConfigFile), "edge")
	if err != nil || third.Peer != "d:1" || third.Window != 10*time.Second || third.Token == "" || third.Token != first.Token ||
		!reflect.DeepEqual(third.Voters, first.Voters) {
		t.Fatalf("%+v, %v", third, err)
	}
	if _, err := Missing(dir, site(time.Minute, "b", "a")); err == nil {
		t.Error("hosts in another order were accepted")
	}

	before, _ := os.ReadFile(third.TLS.Cert)
	n, err := Renew(dir)
	if after, _ := os.ReadFile(third.TLS.Cert); n != 4 || err != nil || bytes.Equal(before, after) {
		t.Errorf("renewed %d nodes: %v", n, err)
	}
}
