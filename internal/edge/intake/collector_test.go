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
					Most  int `yaml:"max_size"`
				}
			} `yaml:"sending_queue"`
		}
	}
	must(0, yaml.Unmarshal(must(os.ReadFile("../../../deploy/collector.yaml")), &file))
	const leastSpan, leastAttribute, largestAttribute = 48, 7, 16 << 20 // bytes, with ids and times, and with a key and a value
	b := file.Exporters["otlp_grpc"].Queue.Batch
	if b.Sizer != "bytes" || b.Most == 0 || b.Most > min(MaxRequestBytes, largestAttribute, record.MaxSpans*leastSpan, record.MaxAttributes*leastAttribute) {
		t.Errorf("%+v", b)
	}
}
