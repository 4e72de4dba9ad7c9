package values

import (
	"testing"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/span"
)

func TestAStoredValueIsJudgedAsIntakeJudgesIt(t *testing.T) {
	for text, isCredential := range map[string]bool{
		`kvlist_value{values{key:"a" value{string_value:"/login"}} values{key:"b" value{string_value:"-p 80"}}}`: false,
		`kvlist_value{values{key:"a" value{string_value:"--password"}} values{key:"b" value{string_value:"c"}}}`: false,
		`array_value{values{string_value:"--password"} values{string_value:"c"}}`:                                true,
		`kvlist_value{values{key:"secret" value{kvlist_value{values{key:"b" value{string_value:"c"}}}}}}`:        true,
	} {
		var v commonpb.AnyValue
		if err := prototext.Unmarshal([]byte(text), &v); err != nil {
			t.Fatal(err)
		}
		encoded, _ := proto.Marshal(&v)
		if got := withoutCredentials(span.NewPair("k", span.TypeOther, string(encoded))); got != nil != isCredential {
			t.Errorf("%s became %v", text, got)
		}
	}
	if got := withoutCredentials(span.NewPair("error.type", span.TypeString, "InvalidToken: some_long_reason")); got != nil {
		t.Errorf("an exception's type became %q", got.Value)
	}
}
