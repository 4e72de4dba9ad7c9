package load

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"mime/multipart"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/pprof/profile"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/tools/load/sent"
	"tracefold/internal/tools/workload"
)

// gzipLevel gives 7% more bytes than the standard library's default, which real senders use, in a third of the time.
const gzipLevel = 3

// request is ready to send, and collects what is recorded of it.
type request struct {
	sent.Request
	body        []byte
	encoding    string // its Content-Encoding
	path        string // over HTTP; empty for gRPC
	contentType string
	sender      int // see workload.Batch.Sender
}

// encoder holds the buffers of one core.
type encoder struct {
	*Config
	otlp   workload.Encoder
	raw    []byte
	buffer bytes.Buffer
	zipped bytes.Buffer
	gzip   *gzip.Writer
	heap   *request // stands for every profile of a type that edges ignore
}

func newEncoder(cfg *Config) *encoder {
	w, _ := gzip.NewWriterLevel(nil, gzipLevel) // the level is valid
	return &encoder{Config: cfg, gzip: w}
}

// compress returns bytes that are valid until the next call.
func (e *encoder) compress(b []byte) ([]byte, error) {
	e.zipped.Reset()
	e.gzip.Reset(&e.zipped)
	if _, err := e.gzip.Write(b); err != nil {
		return nil, err
	}
	err := e.gzip.Close()
	return e.zipped.Bytes(), err
}

const uncompressed = "none"

var zstdEncoder, _ = zstd.NewWriter(nil) // it has no options to refuse

// compressors return bytes that are valid until the next call.
var compressors = map[string]func(*encoder, []byte) ([]byte, error){
	"gzip":       (*encoder).compress,
	"zstd":       func(_ *encoder, b []byte) ([]byte, error) { return zstdEncoder.EncodeAll(b, nil), nil },
	"snappy":     func(_ *encoder, b []byte) ([]byte, error) { return snappy.Encode(nil, b), nil },
	uncompressed: func(_ *encoder, b []byte) ([]byte, error) { return b, nil },
}

// spans makes a request from an OTLP protobuf.
func (e *encoder) spans(body []byte, spans []sent.Span) (req *request, err error) {
	req = &request{Request: sent.Request{Spans: spans}}
	switch e.Protocol {
	case HTTP:
		req.path, req.contentType = "/v1/traces", "application/x-protobuf"
	case JSON:
		req.path, req.contentType = "/v1/traces", "application/json"
		td, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(body)
		if err != nil {
			return nil, err
		}
		if body, err = new(ptrace.JSONMarshaler).MarshalTraces(td); err != nil {
			return nil, err
		}
	}
	if e.Compression != uncompressed {
		req.encoding = e.Compression
	}
	body, err = compressors[e.Compression](e, body)
	req.body = bytes.Clone(body)
	return req, err
}

// profile makes the request for a profile of any kind.
func (e *encoder) profile(p *profile.Profile, service, typeConfig string) (*request, error) {
	e.buffer.Reset()
	if err := p.WriteUncompressed(&e.buffer); err != nil {
		return nil, err
	}
	samples, nanos := sent.Totals(p)
	return e.upload(e.buffer.Bytes(), sent.Profile{Service: service, Samples: samples, Nanos: nanos}, nil, p.TimeNanos, p.TimeNanos+p.DurationNanos, typeConfig)
}

func (e *encoder) generatedProfile(p *workload.Profile) (*request, error) {
	totals := sent.Profile{Service: p.Service}
	e.raw, totals.Samples, totals.Nanos = p.Append(e.raw[:0])
	return e.upload(e.raw, totals, p.Labels, p.Start.UnixNano(), p.End.UnixNano(), "")
}

// heapProfile makes a request that must be acknowledged, and count for nothing.
func (e *encoder) heapProfile(p *workload.Profile) (_ *request, err error) {
	if e.heap == nil {
		heap := p.Build()
		heap.SampleType = []*profile.ValueType{{Type: "inuse_objects", Unit: "count"}, {Type: "inuse_space", Unit: "bytes"}}
		heap.PeriodType = &profile.ValueType{Type: "space", Unit: "bytes"}
		if e.heap, err = e.profile(heap, p.Service, `{"inuse_objects":{"units":"objects"},"inuse_space":{"units":"bytes"}}`); err != nil {
			return nil, err
		}
	}
	return &request{body: e.heap.body, path: e.heap.path, contentType: e.heap.contentType}, nil
}

// upload makes the request that Pyroscope's Go SDK makes. It adds a typeConfig to every type but CPU.
func (e *encoder) upload(pprof []byte, totals sent.Profile, labels map[string]string, start, end int64, typeConfig string) (*request, error) {
	zipped, err := e.compress(pprof)
	if err != nil {
		return nil, err
	}
	body := bytes.NewBuffer(make([]byte, 0, len(zipped)+512))
	form := multipart.NewWriter(body)
	if part, err := form.CreateFormFile("profile", "profile.pprof"); err != nil {
		return nil, err
	} else if _, err := part.Write(zipped); err != nil {
		return nil, err
	}
	if typeConfig != "" {
		_ = form.WriteField("sample_type_config", typeConfig) // a buffer takes all
	}
	if err := form.Close(); err != nil {
		return nil, err
	}
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, key+"="+labels[key])
	}
	query := url.Values{"name": {fmt.Sprintf("%s{%s}", totals.Service, strings.Join(pairs, ","))},
		"from": {strconv.FormatInt(start, 10)}, "until": {strconv.FormatInt(end, 10)}}
	totals.End = end / int64(time.Second)
	return &request{body: body.Bytes(), path: "/ingest?" + query.Encode(), contentType: form.FormDataContentType(),
		Request: sent.Request{Profiles: []sent.Profile{totals}}}, nil
}

// batchJobs names the region of a span's caller by its place in others, where its own has no name.
func batchJobs(batches iter.Seq[*workload.Batch], others []string) iter.Seq[job] {
	return func(yield func(job) bool) {
		for b := range batches {
			if !yield(job{b.Due, b.Resend, func(e *encoder) (*request, error) { return e.batch(b, others) }}) {
				return
			}
		}
	}
}

func (e *encoder) batch(b *workload.Batch, others []string) (*request, error) {
	spans := make([]sent.Span, b.Len())
	for i := range spans {
		name, start, end, failed := b.Span(i)
		spans[i] = sent.Span{Service: b.Service(), Name: name, End: end / int64(time.Second), Duration: sent.DurationOf(end - start), Error: failed}
		row := &spans[i].Row
		row.Environment, row.Version, row.HTTPStatus = b.Row(i)
		if service, region, lag := b.Caller(i); service != "" {
			spans[i].Caller = sent.Caller{Service: service, Region: others[region], Lag: int64(lag)}
			if lag == workload.LostCaller {
				spans[i].Caller.Lag = sent.Never
			}
		}
	}
	e.raw = e.otlp.Append(e.raw[:0], b)
	req, err := e.spans(e.raw, spans)
	if err == nil {
		req.sender = b.Sender
	}
	return req, err
}

func profileJobs(profiles iter.Seq[*workload.Profile]) iter.Seq[job] {
	return func(yield func(job) bool) {
		for p := range profiles {
			if !yield(job{due: p.End, encode: func(e *encoder) (*request, error) { return e.generatedProfile(p) }}) {
				return
			}
			for range p.Ignored {
				if !yield(job{due: p.End, encode: func(e *encoder) (*request, error) { return e.heapProfile(p) }}) {
					return
				}
			}
		}
	}
}
