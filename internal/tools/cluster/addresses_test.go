package cluster

import (
	"maps"
	"testing"
	"time"
)

func TestAnAddedNodeKnowsTheNodesThatAreNoVoters(t *testing.T) {
	dir := t.TempDir()
	if err := Write(dir, site(time.Minute, "a", "b")); err != nil {
		t.Fatal(err)
	}
	added, err := Missing(dir, site(time.Minute, "a", "b", "d"))
	if err != nil || !maps.Equal(added[0].Peers, map[string]string{"r-edge-2": host("b").Peer}) {
		t.Errorf("%+v, %v", added, err)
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
