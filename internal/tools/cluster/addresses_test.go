package cluster

import (
	"errors"
	"maps"
	"testing"
	"time"
)

// Y90: any of them may be replaced when only the others are left.
func TestEachNodeKnowsTheNodesThatAreNoVoters(t *testing.T) {
	dir := t.TempDir()
	if err := Write(dir, site(time.Minute, "a", "b")); err != nil {
		t.Fatal(err)
	}
	added, err := Missing(dir, site(time.Minute, "a", "b", "d"))
	if err = errors.Join(err, Write(dir, added)); err != nil {
		t.Fatal(err)
	}
	if restart, err := Introduce(dir, added); err != nil || len(restart) > 0 {
		t.Fatalf("%v are to restart, or %v", restart, err)
	}
	nodes, err := existing(dir)
	second, third := host("b").Peer, host("d").Peer
	want := map[string]map[string]string{"r-edge-1": {"r-edge-2": second, "r-edge-3": third}, "r-edge-2": {"r-edge-3": third}, "r-edge-3": {"r-edge-2": second}}
	for _, n := range nodes {
		if maps.Equal(n.Peers, want[n.Name]) {
			delete(want, n.Name)
		}
	}
	if err != nil || len(want) > 0 {
		t.Errorf("these are not so: %v, %v", want, err)
	}
}

func TestTheFirstEdgeTakesTheGivenAddressesThatAreFree(t *testing.T) {
	var claims Claims
	defer claims.Release()
	free, err := claims.Free()
	if err != nil {
		t.Fatal(err)
	}
	taken := claims.held[0].Addr().String()
	p, err := Local{Regions: 1, Edges: 1, Centers: 1, Ingest: Host{HTTP: free, OTLPGRPC: taken}}.choosePorts(&claims)
	if edge := p.Regions[0].Edges[0]; err != nil || edge.HTTP != free || edge.OTLPGRPC == taken || edge.OTLPGRPC == "" {
		t.Errorf("%+v, %v", edge, err)
	}
}
