package intake

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

func TestAnEdgeThatIsNotServingRefusesInEachProtocol(t *testing.T) {
	ask := func(path, contentType, wantType string) []byte {
		r, w := httptest.NewRequest(http.MethodPost, path, strings.NewReader("{}")), httptest.NewRecorder()
		r.Header.Set("Content-Type", contentType)
		Unavailable(w, r, errors.New("no quorum"))
		if w.Code != http.StatusServiceUnavailable || w.Header().Get("Retry-After") == "" || !strings.HasPrefix(w.Header().Get("Content-Type"), wantType) {
			t.Errorf("%s in %s: answered %d with %v", path, contentType, w.Code, w.Header())
		}
		return w.Body.Bytes()
	}
	for contentType, unmarshal := range map[string]func([]byte, proto.Message) error{typeProtobuf: proto.Unmarshal, typeJSON: protojson.Unmarshal} {
		var s status.Status
		if err := unmarshal(ask(tracesPath, contentType, contentType), &s); err != nil || s.GetCode() != int32(codes.Unavailable) || s.GetMessage() != "no quorum" {
			t.Errorf("%s: got %v and %v", contentType, &s, err)
		}
	}
	if got := string(ask(pushMethod, typeConnect, typeJSON)); got != `{"code":"unavailable","message":"no quorum"}` {
		t.Errorf("a push got %s", got)
	}
	if got := string(ask("/ingest", "", "text/plain")); got != "no quorum\n" {
		t.Errorf("/ingest got %q", got)
	}
}
