package otlpfile

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestTracesAsOtherProgramsSaveThem(t *testing.T) {
	const hexIDs, base64IDs = `"traceId":"5b8efff798038103d269b633813fc60c","spanId":"eee19b7ec3c1b174"`, `"traceId":"W47/95gDgQPSabYzgT/GDA==","spanId":"7uGbfsPBsXQ="`
	saved := func(top, scopes, ids string) string {
		span := `{` + ids + `,"kind":"SPAN_KIND_SERVER","endTimeUnixNano":"7"}`
		return `{"` + top + `":[{"` + scopes + `":[{"spans":[` + span + `,` + span + `]}]}]}`
	}
	plain := saved("resourceSpans", "scopeSpans", hexIDs)
	want, _ := rewrite(strings.NewReader(plain))
	binaryForm, _ := AppendProto(nil, []byte(plain))
	encoder, _ := zstd.NewWriter(nil)
	packed := func(s string) string { return string(encoder.EncodeAll([]byte(s), nil)) }
	framed := func(s string) string { return string(binary.BigEndian.AppendUint32(nil, uint32(len(s)))) + s }
	for name, text := range map[string]string{
		"Tempo":                saved("batches", "scopeSpans", base64IDs),
		"Tempo v2":             `{"trace":` + saved("resourceSpans", "scopeSpans", base64IDs) + `,"metrics":{"inspectedBytes":"1"}}`,
		"Grafana":              saved("batches", "instrumentationLibrarySpans", hexIDs),
		"Jaeger v3":            `{"result":` + plain + `}`,
		"one protobuf request": string(binaryForm),
		"Collector, with other signals": `{"resourceMetrics":[{}]}` + "\n" + plain + "\n" + `{"resourceLogs":[{"traceId":""}]}` + "\n" +
			`{"resourceProfiles":[{}],"dictionary":{"linkTable":[{"spanId":"01"}]}}`, // Y1036
		"Collector, protobuf":          framed(string(binaryForm)),
		"Collector, zstd":              framed(packed(plain)),
		"Collector, protobuf and zstd": framed(packed(string(binaryForm))),
		"a zstd file":                  packed(plain),
		"a zstd file of protobuf":      packed(framed(string(binaryForm))),
	} {
		if got, err := rewrite(strings.NewReader(text)); got != want || strings.Count(got, "eee19b7ec3c1b174") != 2 {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
	twice := framed(string(binaryForm)) + framed(string(binaryForm))
	if _, err := rewrite(strings.NewReader(twice[:len(twice)-1])); err == nil || err.Error() != "request 2: it is cut short" {
		t.Errorf("a file that is cut short: %v", err)
	}
}
