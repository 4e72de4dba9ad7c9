package intake

import (
	"os"
	"testing"

	"go.yaml.in/yaml/v3"

	"tracefold/internal/span/record"
)

// The Collector merges many services' spans, and drops them all if an edge refuses the request for good.
func TestTheShippedCollectorsBatchesPassNoLimit(t *testing.T) {
	var file struct {
		Exporters map[string]struct {
			Queue struct {
				Batch struct {
					Sizer string
					Least *int `yaml:"min_size"`
					Most  int  `yaml:"max_size"`
				}
			} `yaml:"sending_queue"`
		}
	}
	must(0, yaml.Unmarshal(must(os.ReadFile("../../../deploy/collector.yaml")), &file))
	// Merged spans have no bound in bytes, and a bound in bytes drops a span that is larger.
	const each = 2*record.MaxSpanAttributes + 17 // a span may have a resource and a scope of its own
	b := file.Exporters["otlp_grpc"].Queue.Batch
	if b.Sizer != "items" || b.Least == nil || *b.Least > 0 || b.Most == 0 || b.Most > min(record.MaxSpans, record.MaxAttributes/each) {
		t.Errorf("%+v", b)
	}
}
