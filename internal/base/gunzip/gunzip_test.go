package gunzip

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	fastgzip "github.com/klauspost/compress/gzip"

	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

func gzipped(data []byte, level int, header gzip.Header) []byte {
	var out bytes.Buffer
	w, _ := gzip.NewWriterLevel(&out, level)
	w.Header = header
	_, _ = w.Write(data)
	_ = w.Close()
	return out.Bytes()
}

func someRequests(variant workload.Variant, n int) (out [][]byte) {
	from := time.Unix(1_800_000_000, 0)
	var enc workload.Encoder
	for b := range workload.New(workload.Config{Seed: 1, Variant: variant, Services: workload.SmallServices}).Batches(0, from, from.Add(time.Minute)) {
		if out = append(out, enc.Append(nil, b)); len(out) == n {
			break
		}
	}
	return out
}

// gzipSamples have long and short codes, near and far matches, and every kind of block.
func gzipSamples() [][]byte {
	r := rand.New(rand.NewPCG(1, 2))
	noise, skewed, periodic := make([]byte, 100_000), make([]byte, 200_000), []byte{}
	for i := range noise {
		noise[i] = byte(r.Uint32())
	}
	for i := range skewed {
		skewed[i] = byte(r.ExpFloat64() * 12)
	}
	for period := 1; period < 80; period++ {
		periodic = append(periodic, bytes.Repeat(noise[period*80:][:period], 2+r.IntN(40))...)
	}
	return append(someRequests(workload.Reference, 3), nil, []byte("a"), make([]byte, 1<<20), noise, skewed, periodic, bytes.Repeat(noise[:32768], 3))
}

func TestGzipOfEveryLevelAndBufferSize(t *testing.T) { bothWays(t, gzipOfEveryLevelAndBufferSize) }

func gzipOfEveryLevelAndBufferSize(t *testing.T) {
	for i, data := range gzipSamples() {
		for _, level := range []int{gzip.HuffmanOnly, 0, 1, 6, 9} {
			var fast bytes.Buffer
			w, _ := fastgzip.NewWriterLevel(&fast, level)
			_, _ = w.Write(data)
			_ = w.Flush()
			_ = w.Close()
			for _, src := range [][]byte{fast.Bytes(), gzipped(data, level, gzip.Header{}), gzipped(data, level, gzip.Header{Name: "n", Comment: "c", Extra: []byte("x")})} {
				for _, spare := range []int{0, 1, 1000} {
					dst := make([]byte, len(data)+spare)
					if n, err := Into(dst, src); err != nil || !bytes.Equal(dst[:n], data) {
						t.Fatalf("sample %d, level %d, %d spare: %d of %d bytes, %v", i, level, spare, n, len(data), err)
					}
				}
				if _, err := Into(make([]byte, max(len(data)-1, 0)), src); len(data) > 0 && !errors.Is(err, io.ErrShortBuffer) {
					t.Fatalf("sample %d, level %d, one byte short: %v", i, level, err)
				}
			}
		}
	}
}

func TestGzipMembersAreJoined(t *testing.T) {
	dst := make([]byte, 6)
	n, err := Into(dst, append(gzipped([]byte("one"), 6, gzip.Header{}), gzipped([]byte("two"), 6, gzip.Header{})...))
	if string(dst[:n]) != "onetwo" || err != nil {
		t.Errorf("got %q, %v", dst[:n], err)
	}
}

const fuzzLimit = 1 << 16

// bothWays runs a check with lanes, and with vectors if the processor has them.
func bothWays(t *testing.T, check func(*testing.T)) {
	if check(t); useVectors {
		useVectors = false
		defer func() { useVectors = true }()
		check(t)
	}
}

func agreeWithStandardLibrary(t *testing.T, src []byte) {
	t.Helper()
	bothWays(t, func(t *testing.T) { agreeOneWay(t, src) })
}

func agreeOneWay(t *testing.T, src []byte) {
	t.Helper()
	var want []byte
	r, wantErr := gzip.NewReader(bytes.NewReader(src))
	if wantErr == nil {
		want, wantErr = io.ReadAll(io.LimitReader(r, fuzzLimit+1))
	}
	dst := bytes.Repeat([]byte{1}, fuzzLimit+Slack)
	n, err := Into(dst[:fuzzLimit], src)
	if bytes.Count(dst[fuzzLimit:], []byte{1}) != Slack {
		t.Fatal("it wrote past the buffer")
	}
	switch {
	case len(want) > fuzzLimit:
		if err == nil {
			t.Fatalf("%d bytes fitted in %d", len(want), n)
		}
	case len(src) == 0: // an empty body never gets here
	case errors.Is(err, gzip.ErrHeader) && len(src) > 3 && src[3]>>5 != 0: // reserved flags, which RFC 1952 says to refuse
	case (err == nil) != (wantErr == nil) || err == nil && !bytes.Equal(dst[:n], want):
		t.Fatalf("got %d bytes and %v; the library gives %d and %v", n, err, len(want), wantErr)
	}
}

func TestDamageIsJudgedAsTheStandardLibraryDoes(t *testing.T) {
	testenv.Long(t)
	src := gzipped(someRequests(workload.SmallBatches, 1)[0][:12000], 6, gzip.Header{})
	for i := range src {
		agreeWithStandardLibrary(t, src[:i])
		for bit := range 8 {
			src[i] ^= 1 << bit
			agreeWithStandardLibrary(t, src)
			src[i] ^= 1 << bit
		}
	}
}

// FuzzGunzip also wraps its input with the right checksum, so that damaged streams
// that are still valid must come out the same.
func FuzzGunzip(f *testing.F) {
	for _, data := range gzipSamples() {
		for _, level := range []int{0, 1, 9} {
			src := gzipped(data[:min(len(data), 2000+2000*level)], level, gzip.Header{})
			f.Add(src)
			f.Add(src[10 : len(src)-8])
		}
	}
	f.Fuzz(func(t *testing.T, src []byte) {
		agreeWithStandardLibrary(t, src)
		in := bytes.NewReader(src)
		data, _ := io.ReadAll(io.LimitReader(flate.NewReader(in), fuzzLimit))
		wrapped := append([]byte("\x1f\x8b\x08"+strings.Repeat("\x00", 7)), src[:len(src)-in.Len()]...)
		wrapped = binary.LittleEndian.AppendUint32(wrapped, crc32.ChecksumIEEE(data))
		agreeWithStandardLibrary(t, binary.LittleEndian.AppendUint32(wrapped, uint32(len(data))))
	})
}

// The library would hide a fast path that takes nothing.
func TestTheFastPathTakesRequestsAndLeavesFloods(t *testing.T) {
	bothWays(t, theFastPathTakesRequestsAndLeavesFloods)
}

func theFastPathTakesRequestsAndLeavesFloods(t *testing.T) {
	f, dst := new(inflater), make([]byte, 8<<20)
	for _, variant := range []workload.Variant{workload.Reference, workload.SmallBatches, workload.Fat} {
		for _, request := range someRequests(variant, 10) {
			for _, level := range []int{1, 6} {
				if n, ok := f.member(dst, gzipped(request, level, gzip.Header{})); !ok || !bytes.Equal(dst[:n], request) {
					t.Fatalf("%s, level %d: %d of %d bytes, %v", variant, level, n, len(request), ok)
				}
			}
		}
	}
	var flood bytes.Buffer
	w := fastgzip.NewWriter(&flood)
	for range 10_000 {
		_, _ = w.Write([]byte(strings.Repeat("tiny block", 20)))
		_ = w.Flush()
	}
	_ = w.Close()
	if _, ok := f.member(dst, flood.Bytes()); ok || f.efforts > 20 {
		t.Errorf("a flood of tiny blocks took %d efforts", f.efforts)
	}
}

func BenchmarkInto(b *testing.B) {
	dst := make([]byte, 8<<20)
	for _, variant := range []workload.Variant{workload.Reference, workload.SmallBatches, workload.Fat, workload.Direct} {
		requests := someRequests(variant, 200)
		for i, request := range requests {
			requests[i] = gzipped(request, gzip.DefaultCompression, gzip.Header{})
		}
		b.Run(string(variant), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var size, spent [2]float64
			for b.Loop() {
				for i, into := range []func(dst, src []byte) (int, error){Into, byLibrary} {
					began := testenv.ThreadTime()
					for _, src := range requests {
						n, _ := into(dst, src)
						size[i] += float64(n)
					}
					spent[i] += (testenv.ThreadTime() - began).Seconds()
				}
			}
			b.ReportMetric(size[0]/spent[0]/1e6, "MB/CPU-s")
			b.ReportMetric(size[1]/spent[1]/1e6, "library-MB/CPU-s")
		})
	}
}
