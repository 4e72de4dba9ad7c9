package record

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// written is one frame, and what it holds.
type written struct {
	frame []byte
	spans []plainSpan
}

type writer struct {
	builder
	encoder *Encoder
	random  *rand.Rand
}

func newWriter(seed uint64) *writer {
	return &writer{encoder: NewEncoder(), random: rand.New(rand.NewPCG(seed, 0))}
}

func (w *writer) write(fresh bool) written {
	td := w.traces(fmt.Sprint("service", w.random.IntN(3)), 12, func(_ int, s ptrace.Span) {
		s.SetName(fmt.Sprint("op", w.random.IntN(20)))
		s.Attributes().PutStr("route", fmt.Sprint("/a/long/route/that/costs/bytes/", w.random.IntN(60)))
	})
	resourceOf(td).PutInt("pod", w.random.Int64N(9))
	return written{w.encoder.Append(nil, must(NewParser(nil).Traces(marshal(td))), fresh), oracle(td)}
}

func framesIn(ws []written) (frames [][]byte) {
	for _, w := range ws {
		frames = append(frames, w.frame)
	}
	return frames
}

// reader is a shard. It expands records only at the end, as a shard does much later.
type reader struct {
	*Decoder
	parts   PartitionSet
	pending []func(RunsFunc)
	want    []plainSpan
}

func (r *reader) decode(slice []byte) error {
	defer clear(slice)
	return r.Runs(slice, func(dict *Dict, runs []Run) {
		for _, run := range runs {
			run.Data = bytes.Clone(run.Data)
			r.pending = append(r.pending, func(fn RunsFunc) { fn(dict, []Run{run}) })
		}
	}, nil)
}

// read takes segment[from:to], and returns how many times it had to ask.
func (r *reader) read(t *testing.T, segment []written, from, to int) int {
	var have Have
	must(0, json.Unmarshal(must(json.Marshal(r.Have())), &have))
	split, asked := must(Split(framesOf(framesIn(segment[from:to])...))), 1
	err := r.decode(split.Append(nil, r.parts, have))
	if errors.Is(err, ErrNeedDefinitions) {
		asked++
		err = r.decode(split.Append(must(AppendDefinitions(nil, framesOf(framesIn(segment[:from])...), have)), r.parts, have))
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, w := range segment[from:to] {
		for _, s := range w.spans {
			if r.parts.Has(partitionOf(must(hex.DecodeString(s.head[:32])))) {
				r.want = append(r.want, s)
			}
		}
	}
	return asked
}

func (r *reader) check(t *testing.T) {
	var got []plainSpan
	var spans Spans
	for _, expand := range r.pending {
		expand(func(dict *Dict, runs []Run) {
			earliest := int64(math.MaxInt64)
			spans.Each(func(trace span.TraceID, s *span.Span) {
				got, earliest = append(got, plainOf(trace, s)), min(earliest, s.End)
			})(dict, runs)
			if earliest != runs[0].Earliest {
				t.Fatal("the ends differ")
			}
		})
	}
	compare(t, got, r.want)
}

// Segments lose their tails, dictionaries are replaced, and readers start late,
// skip ranges and read them out of order.
func TestAnyReaderGetsExactlyItsSpans(t *testing.T) {
	for seed := range uint64(60) {
		w := newWriter(seed)
		var segments [][]written
		for range 8 {
			var segment []written
			for i := range 3 + w.random.IntN(8) {
				if w.random.IntN(25) == 0 {
					w.encoder.newGeneration(time.Now())
				}
				segment = append(segment, w.write(i == 0))
			}
			segments = append(segments, segment[:len(segment)-w.random.IntN(3)])
		}
		steady, erratic := &reader{Decoder: NewDecoder(), parts: AllPartitions()}, &reader{Decoder: NewDecoder()}
		for p := range Partitions / 3 {
			erratic.parts.Add(3 * p)
			steady.parts.Remove(3 * p)
		}
		for _, segment := range segments {
			cut := w.random.IntN(len(segment) + 1)
			if steady.read(t, segment, 0, cut)+steady.read(t, segment, cut, len(segment)) != 2 {
				t.Fatalf("seed %d: a reader that read everything lacked definitions", seed)
			}
		}
		for range 20 {
			segment := segments[w.random.IntN(len(segments))]
			from := w.random.IntN(len(segment))
			erratic.read(t, segment, from, from+1+w.random.IntN(len(segment)-from))
		}
		steady.check(t)
		erratic.check(t)
	}
}

func TestADefinitionIsSentToAReaderOnce(t *testing.T) {
	w, r := newWriter(1), &reader{Decoder: NewDecoder(), parts: AllPartitions()}
	var segments [2][]written
	for s := range segments {
		for i := range 200 {
			segments[s] = append(segments[s], w.write(i == 0))
		}
	}
	r.read(t, segments[0], 0, 200)
	second := must(Split(framesOf(framesIn(segments[1])...)))
	if known, unknown := len(second.Append(nil, PartitionSet{}, r.Have())), len(second.Append(nil, PartitionSet{}, nil)); known > 48 || unknown < 3000 {
		t.Errorf("the second segment's definitions take %d bytes for a reader of the first, and %d for a new one", known, unknown)
	}
}

func TestASliceMadeForAnotherDecoderIsRefusedWhole(t *testing.T) {
	w, r := newWriter(1), &reader{Decoder: NewDecoder(), parts: AllPartitions()}
	first, second := []written{w.write(true), w.write(false)}, w.write(true)
	r.read(t, first, 0, 2)
	other := &reader{Decoder: NewDecoder()}
	if err := other.decode(must(Split(framesOf(second.frame))).Append(nil, AllPartitions(), r.Have())); !errors.Is(err, ErrNeedDefinitions) || len(other.pending) > 0 {
		t.Errorf("got %v and %d spans", err, len(other.pending))
	}
}

func TestOldDictionariesAreForgotten(t *testing.T) {
	w, r := newWriter(1), &reader{Decoder: NewDecoder(), parts: AllPartitions()}
	for i := range 200 {
		if i < 10 {
			w.encoder.newGeneration(time.Now())
		}
		if r.read(t, []written{w.write(true)}, 0, 1); len(r.dicts) > 2 {
			t.Fatalf("%d dictionaries", len(r.dicts))
		}
	}
	if r.check(t); len(r.dicts) != 1 || len(r.have) != 1 {
		t.Errorf("%d dictionaries, have %v", len(r.dicts), r.have)
	}
}

func TestAServicesProfilesGoToOnePartition(t *testing.T) {
	frame := NewEncoder().Append(nil, ProfileBatch(Profile{Service: "a", Identity: 1, End: 10, Body: []byte("one")}, Profile{Service: "a", Identity: 1 << 63, End: 0, Body: nil}, Profile{Service: "b", Identity: 3, End: -1, Body: []byte("three")}), true)
	split := must(Split(framesOf(frame)))
	got := map[string]bool{}
	for p := range Partitions {
		var parts PartitionSet
		parts.Add(p)
		text := ""
		must(0, NewDecoder().Runs(split.Append(nil, parts, nil), nil, func(identity uint64, end int64, body []byte) {
			text += fmt.Sprintf("%x %d %s;", identity, end, body)
		}))
		got[text] = true
	}
	if len(got) != 3 || !got["1 10 one;8000000000000000 0 ;"] || !got["3 -1 three;"] {
		t.Errorf("got %v", got)
	}
}

func TestDamageAndNewVersionsAreReported(t *testing.T) {
	frame := newWriter(1).write(true).frame
	slice := must(Split(framesOf(frame))).Append(nil, AllPartitions(), nil)
	for i := range slice {
		damaged, r := bytes.Clone(slice), &reader{Decoder: NewDecoder()}
		damaged[i] ^= 4
		if err := r.decode(damaged); !errors.Is(err, codec.ErrCorrupt) || len(r.pending) > 0 {
			t.Fatalf("byte %d: %v", i, err)
		}
	}
	frame[0]++
	if _, err := Split(framesOf(frame)); !errors.Is(err, codec.ErrVersion) {
		t.Errorf("got %v", err)
	}
}

var oldFrame = must(hex.DecodeString("0100000000ac012cbe0cdf107ecb459b010181004601002c4122000064a7b3b6e00d01001500014006000173026f7001000503016b01011d020d2300030d0000100907140002040101021d38050a081e1d010d2f00021500078401020101020007090800047a6f6e650161000606000173026f7000040503016b0101"))

// A segment on disk outlives the program that wrote it.
func TestAFrameOfVersion1(t *testing.T) {
	td := new(builder).traces("s", 3, func(i int, s ptrace.Span) {
		s.SetTraceID([16]byte{byte(i % 2)})
		s.SetParentSpanID([8]byte{byte(i)})
		s.Attributes().PutBool("k", true)
	})
	resourceOf(td).PutStr("zone", "a")
	r := &reader{Decoder: NewDecoder(), parts: AllPartitions()}
	r.read(t, []written{{oldFrame, oracle(td)}}, 0, 1)
	r.check(t)
	if p := partitionOf([]byte{15: 1}); p != 65 {
		t.Errorf("the partition changed to %d", p)
	}
}

func TestDigestsOfVersion1TellValuesApart(t *testing.T) {
	frame := must(hex.DecodeString("0100000000f6012c8cea2a2ada4db7400101c40042010030012f2e000064a7b3b6e00d01000d0054030006000173026f700103d7575c29000c01016e08010d1d3a06000c021b1a010d4000021100040101093915110d180c031b1a020d2c000311001c00010103b04347791500080c041b1a030d000004110000021500013007000005068004626f647900060dad04000432a800"))
	var got []span.Span
	must(0, NewDecoder().Runs(must(AppendSlice(nil, framesOf(frame), AllPartitions(), nil)), new(Spans).Each(func(_ span.TraceID, s *span.Span) { got = append(got, *s) }), nil))
	for i, s := range got {
		if body := s.Attrs[0]; !body.Opaque || body.Digest != got[i^1].Attrs[0].Digest || body.Digest == got[i^2].Attrs[0].Digest || s.Attrs[1].Text() != "1" || s.End-s.Start != int64(i-2) {
			t.Errorf("span %d of %d is %+v", i, len(got), s)
		}
	}
	if len(got) != 4 {
		t.Errorf("%d spans", len(got))
	}
}

// FuzzFrame puts its input inside the compression and the checksum, which would stop almost all of it.
func FuzzFrame(f *testing.F) {
	w := newWriter(1)
	for _, frame := range [][]byte{
		w.write(true).frame, w.write(true).frame, oldFrame,
		w.encoder.Append(nil, must(NewParser(nil).Traces(marshal(everything()))), true),
		w.encoder.Append(nil, ProfileBatch(Profile{Service: "a", Identity: 1, End: 10, Body: []byte("one")}), true),
	} {
		// Split does not read records, so a damaged frame may fail later. An intact one must not.
		slice := must(Split(framesOf(frame))).Append(nil, AllPartitions(), nil)
		if err := NewDecoder().Runs(slice, func(*Dict, []Run) {}, func(uint64, int64, []byte) {}); err != nil {
			f.Fatal(err)
		}
		f.Add(frame)
		f.Add(must(sliceFormat.Unwrap(slice[4:])))
	}
	f.Add(must(codec.ReadS2(nil, oldFrame[5:], 1<<20)))
	f.Fuzz(func(t *testing.T, data []byte) {
		decode := func(slice []byte) error {
			return NewDecoder().Runs(slice, new(Spans).Each(func(_ span.TraceID, s *span.Span) {
				if s.Op == nil || s.Resource == nil || slices.ContainsFunc(s.Attrs, func(a span.Attr) bool { return a.Pair == nil }) {
					t.Fatalf("got %+v", s)
				}
			}), func(uint64, int64, []byte) {})
		}
		size := len(data) + codec.Overhead
		_ = decode(sliceFormat.Wrap([]byte{byte(size), byte(size >> 8), byte(size >> 16), 0}, data))
		for _, frame := range [][]byte{data, codec.AppendS2(appendProfiles([]byte{1}, nil), data)} {
			r, err := Split(framesOf(frame))
			if err != nil {
				continue
			}
			if err := decode(r.Append(nil, AllPartitions(), nil)); err != nil && !errors.Is(err, ErrNeedDefinitions) && !errors.Is(err, errBadRecord) {
				t.Fatalf("a frame that was split does not decode: %v", err)
			}
		}
	})
}
