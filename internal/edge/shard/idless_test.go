package shard

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// idless is a request with one span from each of some hosts. The spans have no ids, and equal times.
func idless(t *testing.T, end int64, hosts int) []byte {
	td := ptrace.NewTraces()
	for i := range hosts {
		resource := td.ResourceSpans().AppendEmpty()
		resource.Resource().Attributes().PutStr("host.name", fmt.Sprint("h", i))
		s := resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		s.SetStartTimestamp(pcommon.Timestamp(epoch + end*second - 1000))
		s.SetEndTimestamp(pcommon.Timestamp(epoch + end*second))
	}
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	if err != nil {
		t.Fatal(err)
	}
	return request
}

func (r *rig) addRequest(request []byte) {
	b, err := record.NewParser(nil).Traces(request)
	if err != nil {
		r.t.Fatal(err)
	}
	r.add(b)
}

// addAsOfRelease reads a request's spans as they are in a frame of 732badbd, with no hash of their content.
func (r *rig) addAsOfRelease(request []byte) {
	var old record.Loose
	err := record.NewExpander(nil).Spans(request, func(id span.TraceID, s *span.Span) {
		s.Content = 0
		old.AddSpan(id, s)
	})
	var slice []byte
	if err == nil {
		slice, err = record.AppendSlice(nil, func(yield func([]byte, error) bool) { yield(old.Frame(0), nil) }, record.AllPartitions(), nil)
	}
	if err == nil {
		err = r.a.read(record.NewDecoder(), slice)
	}
	if err != nil {
		r.t.Fatal(err)
	}
}

func TestSpansWithoutIDsFromManyHostsEachCountOnce(t *testing.T) {
	r := newRig(t)
	r.at(3)
	r.addRequest(idless(t, 1, 60))
	r.addRequest(idless(t, 1, 60))
	r.at(100)
	r.encoder = record.NewEncoder() // another edge
	r.addRequest(idless(t, 1, 100))
	if r.at(200); len(r.spans) != 100 {
		t.Errorf("%d of 100 spans count", len(r.spans))
	}
}

func TestASpanWithoutIDsAndItsResendAcrossAnUpgradeCountOnce(t *testing.T) {
	for _, pause := range []int64{0, 100} {
		for _, resendFirst := range []bool{false, true} {
			r := newRig(t)
			copies := []func([]byte){r.addAsOfRelease, r.addRequest}
			if resendFirst {
				slices.Reverse(copies)
			}
			r.at(3)
			copies[0](idless(t, 1, 1))
			r.at(3 + pause)
			copies[1](idless(t, 1, 1))
			if r.at(300); len(r.spans) != 1 {
				t.Errorf("%d s apart, with the resend first %v: it counts %d times", pause, resendFirst, len(r.spans))
			}
		}
	}
}

func TestASpanWithoutIDsInAFingerprintFileOf732badbdIsADuplicate(t *testing.T) {
	end, op := epoch+second, span.NewOp(record.UnknownService, record.UnnamedSpan, span.KindUnspecified)
	key := make([]byte, 24) // no ids
	for _, field := range []uint64{uint64(end - 1000), uint64(end), op.ServiceHash} {
		key = binary.LittleEndian.AppendUint64(key, field)
	}
	key = append(key, 0)
	release := dedup.NewIndex(nil)
	release.Add(dedup.SpanKey(end, span.Fingerprint{Hash: xxh3.HashSeed(key, op.Hash), Check: uint16(xxh3.HashSeed(key, ^op.Hash))}), 0)
	data, file := encoded(release.Seal(epoch-60*second), "file")
	file.Until = time.Hour

	r := newRig(t)
	r.a.index = dedup.NewIndex(func(_ string, offset int64, size int) ([]byte, error) { return data[offset:][:size], nil })
	r.a.index.SetFiles(epoch, []dedup.File{file})
	r.at(3)
	r.addRequest(idless(t, 1, 1))
	r.addRequest(idless(t, 2, 5))
	r.at(80)
	r.want("w0:t0:5")
}
