package span

import "strings"

// families has, for each kind of database or broker, the names that the semantic conventions and common libraries have for it.
// Products that one driver can reach are one family, as its spans may name either.
var families = map[string][]string{
	"postgresql":    {"postgres", "cockroachdb", "redshift", "aws.redshift", "edb"},
	"mysql":         {"mariadb", "tidb"},
	"mssql":         {"microsoft.sql_server", "sqlserver"},
	"oracle":        {"oracle.db"},
	"db2":           {"ibm.db2"},
	"hana":          {"hanadb", "sap.hana"},
	"sqlite":        {"sqlite3"},
	"h2":            {"h2database"},
	"redis":         {"valkey"},
	"mongodb":       {"mongo"},
	"cassandra":     {"scylladb"},
	"elasticsearch": {"opensearch"},
	"dynamodb":      {"aws.dynamodb"},
	"spanner":       {"gcp.spanner"},
	"clickhouse":    nil, "couchbase": nil, "couchdb": nil, "hbase": nil, "influxdb": nil, "memcached": nil, "neo4j": nil,

	"kafka":      {"eventhubs", "redpanda"},
	"sqs":        {"aws_sqs", "aws.sqs", "amazonsqs"},
	"sns":        {"aws_sns", "aws.sns", "amazonsns"},
	"pubsub":     {"gcp_pubsub", "gcp.pubsub"},
	"servicebus": {"azureservicebus"},
	"activemq":   nil, "nats": nil, "pulsar": nil, "rabbitmq": nil, "rocketmq": nil,
}

var familyOf = func() map[string]string {
	of := map[string]string{}
	for family, names := range families {
		for _, name := range append(names, family) {
			of[name] = family
		}
	}
	return of
}()

// Family returns the kind of database or broker that a system's name means. It is "" for any other name,
// which may be that of a protocol or a framework, such as "jms" or "celery", and so stand for any.
func Family(system string) string { return familyOf[strings.ToLower(system)] }
