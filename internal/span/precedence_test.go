package span

import "testing"

func TestASpansAttributeBeatsItsResourcesUnderAnyName(t *testing.T) {
	for _, c := range []struct {
		kind                  Kind
		ofResource, ofSpan    string
		sent, dimension, want string
	}{
		{KindServer, DimEnvironment, "deployment.environment", "own", DimEnvironment, "own"},
		{KindServer, DimRoute, "url.path", "/own", DimRoute, "/own"},
		{KindServer, "url.path", "http.url", "http://h/own", DimRoute, "/own"},
		{KindClient, "server.address", "net.peer.name", "own", DimPeer, "own"},
		{KindClient, DimDatabase, "db.name", "own", DimDatabase, "own"},
		{KindClient, "server.address", "url.full", "http://own/x", DimPeer, "own"},
		{KindProducer, DimTopic, "messaging.destination", "own", DimTopic, "own"},
		{KindServer, "deployment.environment", "other", "own", DimEnvironment, "resource's"},
	} {
		resource := NewResource([]*Pair{NewPair(c.ofResource, TypeString, "resource's")})
		row, _ := DeriveRow(NewOp("s", "op", c.kind), resource, []*Pair{NewPair(c.ofSpan, TypeString, c.sent)})
		if len(row.Dimensions) != 1 || row.Dimensions[0].Key != c.dimension || row.Dimensions[0].Value != c.want {
			t.Errorf("%+v: got %+v", c, row.Dimensions[0])
		}
	}
}
