package span

import "testing"

// The pairs are the renames in the semantic conventions' schema 1.45 that touch a default dimension.
func TestEveryNameOfAnAttributeGivesTheSameRow(t *testing.T) {
	for _, c := range []struct{ earlier, later, dimension string }{
		{"rpc.response.status_code", "rpc.status_code", DimRPCStatus},
		{"rpc.connect_rpc.error_code", "rpc.status_code", DimRPCStatus},
		{"messaging.system", "messaging.system.name", DimTopic},
		{"messaging.destination", "messaging.destination.name", DimTopic},
		{"peer.service", "service.peer.name", DimPeer},
		{"tls.client.server_name", "server.address", DimPeer},
		{"db.system", "db.system.name", DimDBSystem},
		{"db.name", "db.namespace", DimDatabase},
		{"db.redis.database_index", "db.namespace", DimDatabase},
		{"db.elasticsearch.cluster.name", "db.namespace", DimDatabase},
		{"db.cassandra.keyspace", "db.namespace", DimDatabase},
		{"db.hbase.namespace", "db.namespace", DimDatabase},
		{"deployment.environment", "deployment.environment.name", DimEnvironment},
		{"http.method", "http.request.method", DimMethod},
		{"http.status_code", "http.response.status_code", DimHTTPStatus},
	} {
		for _, key := range []string{c.earlier, c.later} {
			row, _ := DeriveRow(NewOp("s", "op", KindClient), nil, []*Pair{NewPair(key, TypeString, "X")})
			if got := row.Value(c.dimension); got != "X" {
				t.Errorf("%s gives %s the value %q", key, c.dimension, got)
			}
			if !MayFeed(key, c.dimension) {
				t.Errorf("dropping %s would leave its value in %s", key, c.dimension)
			}
		}
	}
}

func TestAFilterMayUseTheStableNameOfTheRPCStatus(t *testing.T) {
	if dimension, value := AsDimension("rpc.status_code", "UNAVAILABLE"); dimension != DimRPCStatus || value != "UNAVAILABLE" {
		t.Errorf("it reads %s=%s", dimension, value)
	}
}
