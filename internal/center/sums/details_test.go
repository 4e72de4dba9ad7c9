package sums

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// detailsOf returns a block of the details of some spans, each of which has one attribute.
func detailsOf(t *testing.T, attributes ...*span.Pair) File {
	t.Helper()
	f, op := model.NewFitter(model.Config{}), span.NewOp("shop", "get", span.KindServer)
	for i := range 50 * len(attributes) {
		end := start.Add(time.Second).UnixNano()
		f.AddTrace(span.TraceID{1, byte(i)}, []span.Span{{ID: 1, Start: end - 1e6, End: end, Op: op, Resource: span.NewResource(nil), Attrs: []span.Attr{{Pair: attributes[i%len(attributes)]}}}})
	}
	fitted, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	m, err := model.Open(fitted)
	if err != nil {
		t.Fatal(err)
	}
	file, _, err := FromModel(m, start)
	if err != nil {
		t.Fatal(err)
	}
	details, err := Details(m, sourceOf(t, file, everyWindow))
	if err != nil {
		t.Fatal(err)
	}
	var body bytes.Buffer
	index, err := CompactDetails([]Source{details}, start, &body)
	if err != nil {
		t.Fatal(err)
	}
	return File{Data: append(index, body.Bytes()...), IndexBytes: len(index)}
}

// shownValues returns the spans of each value in a block of details, as a query may show them.
func shownValues(t *testing.T, f File, dropped span.Dropped) map[string]uint64 {
	t.Helper()
	s, spans := sourceOf(t, f, everyWindow), map[string]uint64{}
	rows, err := s.Unpack(Values, f.Data[s.Offset(Values, 0):s.Offset(Values, 1)])
	blocks := []Block{{"shop", rows}}
	if err == nil && s.MayShow(Values, Drops{Own: dropped}) {
		blocks, err = s.Without(Values, blocks[0], Drops{Own: dropped})
	}
	err = cmp.Or(err, s.Scan(blocks[0].Rows, new(Row), everyWindow, func(r *Row) {
		if attribute, role, text := ValueOf(r.Name); role != AllSpans {
			spans[fmt.Sprintf("%s=%s", attribute, text)] += r.Value(false).Count
		}
	}))
	if err != nil {
		t.Fatal(err)
	}
	return spans
}

func TestDetailsKeepNoCredentialOfAnEarlierRelease(t *testing.T) {
	got := shownValues(t, detailsOf(t, span.NewPair("link", span.TypeString, "/a?token=s3cr3t")), nil)
	if want := map[string]uint64{"link=": 50, "link=/a?token=REDACTED": 50}; !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestDetailsShowNothingOfAKeyThatIsDroppedLater(t *testing.T) {
	buyer, err := proto.Marshal(&commonpb.AnyValue{Value: &commonpb.AnyValue_KvlistValue{KvlistValue: &commonpb.KeyValueList{Values: []*commonpb.KeyValue{
		{Key: "e<mail", Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: "bob"}}},
	}}}})
	if err != nil {
		t.Fatal(err)
	}
	block := detailsOf(t, span.NewPair("e<mail", span.TypeString, "ann"), span.NewPair(span.ScopePrefix+"e<mail", span.TypeString, "eve"),
		span.NewPair("buyer", span.TypeOther, string(buyer)), span.NewPair("plan", span.TypeString, "gold"))
	before, after := fmt.Sprint(shownValues(t, block, nil)), shownValues(t, block, span.Dropped{"e<mail": start.Add(time.Hour)})
	for _, text := range []string{"ann", "eve", "bob", "e<mail"} {
		if !strings.Contains(before, text) || strings.Contains(fmt.Sprint(after), text) {
			t.Errorf("%q: the block has %s, and shows %v", text, before, after)
		}
	}
	if after["plan=gold"] != 50 || after["buyer="] != 50 || after["tracefold.dropped.1="] != 100 {
		t.Errorf("the spans no longer count: %v", after)
	}
}
