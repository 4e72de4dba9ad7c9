package cluster

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"tracefold/internal/node/config"
)

func host(name string) Host {
	return Host{name + ":1", name + ":2", name + ":3", name + ":4", name + ":5"}
}

func site(window time.Duration, edges ...string) []config.Node {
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
		if err == nil {
			_, err = Introduce(dir, missing)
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

func TestAddedRegionsAndCentersAreIntroduced(t *testing.T) {
	dir := t.TempDir()
	path := func(name string) string { return filepath.Join(dir, name, ConfigFile) }
	first := site(10*time.Second, "a")
	first[1].TLS.Serve, first[1].DropKeys = true, []string{"password"}
	if err := Write(dir, first); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path("r-edge-1"))
	if err := os.WriteFile(path("r-edge-1"), append([]byte("# rack 7\n"), text...), 0o644); err != nil {
		t.Fatal(err)
	}

	grown := Layout{Centers: []Host{host("c"), host("d")}, Settings: config.Node{Window: time.Minute, DataDir: "/data"},
		Regions: []Region{{Name: "r", Edges: []Host{host("a")}}, {Name: "s", Edges: []Host{host("b")}}}}
	added, err := Missing(dir, grown.Nodes())
	if err = errors.Join(err, Write(dir, added)); err != nil {
		t.Fatal(err)
	}
	if changed, err := Introduce(dir, added); err != nil || !slices.Equal(changed, []string{"center-1", "r-edge-1"}) {
		t.Fatalf("changed %v, %v", changed, err)
	}
	for _, name := range []string{"r-edge-1", "s-edge-1"} {
		n, err := config.Load(path(name), "edge")
		if err != nil || n.Window != 10*time.Second || !n.TLS.Serve ||
			!slices.Equal(n.DropKeys, []string{"password"}) || !slices.Equal(n.Centers, []string{"c:5", "d:5"}) {
			t.Errorf("%+v, %v", n, err)
		}
	}
	for _, name := range []string{"center-1", "center-2"} {
		if n, err := config.Load(path(name), "center"); err != nil || !slices.Equal(n.Regions, []string{"r", "s"}) {
			t.Errorf("%+v, %v", n, err)
		}
	}
	if text, _ := os.ReadFile(path("r-edge-1")); !bytes.HasPrefix(text, []byte("# rack 7\n")) || bytes.Contains(text, []byte(dir)) {
		t.Errorf("the comment is gone, or paths are no longer relative:\n%s", text)
	}
}

// The key may be kept elsewhere. A new authority would sign nodes that the others refuse.
func TestAnAuthorityWithoutItsKeyIsNotReplaced(t *testing.T) {
	dir := t.TempDir()
	if err := Write(dir, site(time.Minute, "a")); err != nil {
		t.Fatal(err)
	}
	cert := filepath.Join(dir, "authority", "ca.crt")
	before, err := os.ReadFile(cert)
	if err := errors.Join(err, os.Remove(filepath.Join(dir, "authority", "ca.key"))); err != nil {
		t.Fatal(err)
	}
	missing, err := Missing(dir, site(time.Minute, "a", "b"))
	if err != nil {
		t.Fatal(err)
	}
	if err := Write(dir, missing); err == nil {
		t.Error("a node was added")
	}
	if after, _ := os.ReadFile(cert); !bytes.Equal(before, after) {
		t.Error("the authority's certificate was overwritten")
	}
}

func TestAnAddedNodeTakesNoTokenThatItsGroupRetired(t *testing.T) {
	for _, serves := range []bool{true, false} { // without either, a node beyond loopback would not start
		var like written
		like.TLS.Serve = serves
		if n := joining(config.Node{TokenFile: "token"}, like); (n.TokenFile == "") != serves {
			t.Errorf("with tls.serve %v, the token file is %q", serves, n.TokenFile)
		}
	}
}
