package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/base/codec"
	"tracefold/internal/edge/intake"
	"tracefold/internal/span/record"
)

// frameSink keeps the frames of all that intake takes.
type frameSink struct {
	*record.Encoder
	frames []byte // each after its length
}

func (*frameSink) Admit(*intake.Ticket) error { return nil }

func (s *frameSink) Append(_ context.Context, _ *intake.Ticket, b *record.Batch) error {
	s.frames = codec.AppendBytes(s.frames, s.Encoder.Append(nil, b, true))
	return nil
}

// newFrameSink also returns a function that sends a request to it.
func newFrameSink(t *testing.T) (*frameSink, func(path string, body []byte)) {
	sink := &frameSink{Encoder: record.NewEncoder()}
	handler := intake.New(intake.Config{}, sink).Handler()
	return sink, func(path string, body []byte) {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, bytes.NewReader(body))
		r.Header.Set("Content-Type", "application/x-protobuf")
		if handler.ServeHTTP(w, r); w.Code != http.StatusOK {
			t.Fatal(w.Body)
		}
	}
}

// withCredentials returns the frames of a span without ids and a profile for each secret, in each of three forms:
// one that c298602d blanked and today's rules do not, one that only those do, and one that both do.
func withCredentials(t *testing.T, secrets ...string) []byte {
	sink, post := newFrameSink(t)
	for _, secret := range secrets {
		for _, text := range []string{"token:refresh_v2 " + secret, "/a?b=%3Fsig%3D" + secret, "/pay?token=" + secret} {
			td := ptrace.NewTraces()
			s := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
			s.SetName(text)
			s.SetStartTimestamp(pcommon.Timestamp(epoch))
			s.SetEndTimestamp(pcommon.Timestamp(epoch + second))
			request, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
			if err != nil {
				t.Fatal(err)
			}
			post("/v1/traces", request)
			post(fmt.Sprint("/ingest?until=", epoch/second+1, "&name=", url.QueryEscape("a{b="+text+"}")), []byte("main;a 1\n"))
		}
	}
	return sink.frames
}

// countsOf returns the spans and the profiles that count, if some lists of frames are read with a pause between them.
func countsOf(t *testing.T, pause int64, all ...[]byte) [2]int {
	r := newRig(t)
	for i, frames := range all {
		r.at(3 + int64(i)*pause)
		for in := codec.NewReader(frames); in.Len() > 0; {
			slice, err := record.AppendSlice(nil, func(yield func([]byte, error) bool) { yield(in.Bytes(), nil) }, record.AllPartitions(), nil)
			if err = errors.Join(err, r.a.read(record.NewDecoder(), slice)); err != nil {
				t.Fatal(err)
			}
		}
	}
	r.at(400)
	return [2]int{len(r.spans), len(slices.DeleteFunc(r.passed, func(s string) bool { return s[2:6] == ":t0:" }))}
}

func TestWhatDiffersOnlyInACredentialCountsApartAndOnce(t *testing.T) {
	for _, secrets := range [][]string{{"one", "two", "REDACTED"}, {"REDACTED", "one", "two"}} {
		if got := countsOf(t, 100, withCredentials(t, secrets...), withCredentials(t, secrets...)); got != [2]int{9, 9} {
			t.Errorf("%v: of 9 spans and 9 profiles, %v count", secrets, got)
		}
	}
}

// Each file is what withCredentials returned in that release, for the secret "one".
func TestWhatHasACredentialAndIsResentAcrossAnUpgradeCountsOnce(t *testing.T) {
	for _, release := range []string{"732badbd", "c298602d"} {
		old, err := os.ReadFile("testdata/credentials-" + release)
		if err != nil {
			t.Fatal(err)
		}
		resend := withCredentials(t, "one")
		for _, pause := range []int64{0, 100} {
			if first, last := countsOf(t, pause, resend, old), countsOf(t, pause, old, resend); first != [2]int{3, 3} || last != first {
				t.Errorf("%s, %d s apart: of 3 spans and 3 profiles, %v count if the resend is read first, and else %v", release, pause, first, last)
			}
		}
	}
}

// ofHosts returns the frames of equal profiles from some hosts.
func ofHosts(t *testing.T, hosts ...string) []byte {
	sink, post := newFrameSink(t)
	for _, host := range hosts {
		post(fmt.Sprint("/ingest?until=", epoch/second+1, "&name=", url.QueryEscape("a{host="+host+"}")), []byte("main;a 1\n"))
	}
	return sink.frames
}

func TestProfilesThatDifferOnlyAfterACommaCountApartAndOnce(t *testing.T) {
	for _, hosts := range [][]string{{"b,1", "b,2", "b"}, {"b", "b,1", "b,2"}} {
		if got := countsOf(t, 100, ofHosts(t, hosts...), ofHosts(t, hosts...))[1]; got != 3 {
			t.Errorf("%q: %d profiles count", hosts, got)
		}
	}
}
