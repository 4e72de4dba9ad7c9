// Package tempotest asks Tempo's API as Grafana does. Its types have only fields that Tempo's answers have, and any other fails the test.
package tempotest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Client asks one center.
type Client struct {
	T   testing.TB
	URL string // of the center, without /tempo
	// Handler, if set, is asked in place of the network.
	Handler http.Handler
}

// Ask sends a request for a route under /tempo/api/, with parameters as names and values in turn.
func (c Client) Ask(route, accept string, parameters ...any) (int, []byte) {
	c.T.Helper()
	v := url.Values{}
	for pair := range slices.Chunk(parameters, 2) {
		v.Add(fmt.Sprint(pair[0]), fmt.Sprint(pair[1]))
	}
	request, err := http.NewRequestWithContext(c.T.Context(), http.MethodGet, c.URL+"/tempo/api/"+route+"?"+v.Encode(), nil)
	c.must(err)
	request.Header.Set("Accept", accept)
	if c.Handler != nil {
		w := httptest.NewRecorder()
		c.Handler.ServeHTTP(w, request)
		return w.Code, w.Body.Bytes()
	}
	answer, err := http.DefaultClient.Do(request)
	c.must(err)
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	c.must(err)
	return answer.StatusCode, body
}

func (c Client) must(err error) {
	c.T.Helper()
	if err != nil {
		c.T.Fatal(err)
	}
}

// Get decodes an answer strictly.
func Get[T any](c Client, route string, parameters ...any) (answer T) {
	c.T.Helper()
	status, body := c.Ask(route, "application/json", parameters...)
	in := json.NewDecoder(bytes.NewReader(body))
	in.DisallowUnknownFields()
	if err := in.Decode(&answer); err != nil || status != http.StatusOK {
		c.T.Fatalf("%s %q: %v: %d %.1000s", route, parameters, err, status, body)
	}
	return answer
}

// Trace asks the v2 route for a trace as protobuf. The message is prefixed by "partial: " if the status says so.
func (c Client) Trace(id string) (td ptrace.Traces, message string) {
	c.T.Helper()
	status, body := c.Ask("v2/traces/"+id, "application/protobuf", "start", 0, "end", 0)
	for len(body) > 0 {
		num, typ, n := protowire.ConsumeField(body)
		if status != http.StatusOK || n < 0 {
			c.T.Fatalf("trace %s: %d %.1000q", id, status, body)
		}
		var err error
		switch content, _ := protowire.ConsumeBytes(body[1:n]); {
		case num == 1 && typ == protowire.BytesType:
			td, err = new(ptrace.ProtoUnmarshaler).UnmarshalTraces(content)
		case num == 3 && typ == protowire.VarintType && body[1] == 1:
			message = "partial: "
		case num == 4 && typ == protowire.BytesType:
			message += string(content)
		default:
			err = fmt.Errorf("the answer has the field %d", num)
		}
		c.must(err)
		body = body[n:]
	}
	return td, message
}

// Pairs are OTLP's key-value pairs, written like `a="x" b=1`.
type Pairs string

// UnmarshalJSON reads them with protobuf's own strict decoder.
func (p *Pairs) UnmarshalJSON(text []byte) error {
	var list commonpb.KeyValueList
	err := protojson.Unmarshal(fmt.Appendf(nil, `{"values":%s}`, text), &list)
	var all []string
	for _, pair := range list.GetValues() {
		pair.GetValue().ProtoReflect().Range(func(_ protoreflect.FieldDescriptor, v protoreflect.Value) bool {
			all = append(all, fmt.Sprintf("%s=%#v", pair.GetKey(), v.Interface()))
			return true
		})
	}
	*p = Pairs(strings.Join(all, " "))
	return err
}

// SpanSet is the spans of one trace that match.
type SpanSet struct {
	Matched    uint32
	Attributes Pairs
	Spans      []struct {
		SpanID, Name                     string
		StartTimeUnixNano, DurationNanos uint64 `json:",string"`
		Attributes                       Pairs
	}
}

// Search is the answer of the route search.
type Search struct {
	Traces []struct {
		TraceID, RootServiceName, RootTraceName string
		StartTimeUnixNano                       uint64 `json:",string"`
		DurationMs                              uint32
		SpanSet                                 SpanSet
		SpanSets                                []SpanSet
		ServiceStats                            map[string]struct{ SpanCount, ErrorCount uint32 }
	}
	Metrics struct{ InspectedTraces, CompletedJobs, TotalJobs uint32 }
}

// IDs returns those of the traces, sorted.
func (s Search) IDs() (ids []string) {
	for _, t := range s.Traces {
		ids = append(ids, t.TraceID)
	}
	slices.Sort(ids)
	return ids
}

// Sample is a point of a series.
type Sample struct {
	TimestampMs int64 `json:",string"`
	Value       float64
}

// Range is the answer of metrics/query_range.
type Range struct {
	Series []struct {
		Labels    Pairs
		Samples   []Sample
		Exemplars []struct {
			Labels Pairs
			Sample
		}
	}
	Step            time.Duration `json:",string"`
	Status, Message string
}

// Instant is the answer of metrics/query.
type Instant struct {
	Series []struct {
		Labels Pairs
		Value  float64
	}
	Status, Message string
}

// Tags is the answer of v2/search/tags.
type Tags struct {
	Scopes []struct {
		Name string
		Tags []string
	}
}

// Values is the answer of v2/search/tag/TAG/values.
type Values struct {
	TagValues []struct{ Type, Value string }
}
