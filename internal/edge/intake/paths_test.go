package intake

import (
	"net/http"
	"strings"
	"testing"

	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

func TestAWrongPathGetsAStatusThatNamesTheRightOne(t *testing.T) {
	e := start(t, Config{}, newMemorySink())
	for _, path := range []string{"/", "/v1/trace", "/v1/traces/", "/v1/traces/v1/traces", "/otlp/v1/traces"} {
		for contentType, unmarshal := range map[string]func([]byte, proto.Message) error{typeProtobuf: proto.Unmarshal, typeJSON: protojson.Unmarshal} {
			r := e.post(path, contentType, []byte("{}"))
			var s spb.Status
			if err := unmarshal([]byte(r.body), &s); err != nil || r.code != http.StatusNotFound || !strings.Contains(s.GetMessage(), "send spans to /v1/traces") {
				t.Errorf("%s as %s: answered %+v (%v)", path, contentType, r, err)
			}
		}
	}
}
