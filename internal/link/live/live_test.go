package live

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/names"
	"tracefold/internal/span"
)

const now = 360_000_000

func TestABucketIsOneOfANativeHistogramOfSeconds(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		ns := int64(math.Exp2(10 + 35*rng.Float64()))
		bucket, native := BucketOf(ns), math.Log2(float64(ns)/1e9)*(1<<Scale)
		if math.Abs(native-math.Round(native)) > 0.02 && bucket-BucketOfSecond != int(math.Ceil(native)) || math.Abs(float64(Value(bucket))/float64(ns)-1) > 0.044 {
			t.Fatalf("%d ns is in bucket %d, whose value is %d", ns, bucket, Value(bucket))
		}
	}
	if BucketOf(0) != 0 || BucketOf(int64(time.Second)) != BucketOfSecond || BucketOf(math.MaxInt64) >= Buckets {
		t.Error("the buckets of 0, of a second or of the longest duration are wrong")
	}
}

// someTable has fewer requests for each further service. Only the last one fails.
func someTable(services int) (*Table, map[string]uint64) {
	table, want, rng := new(Table), map[string]uint64{}, rand.New(rand.NewPCG(2, 2))
	for i := range services {
		name, status := fmt.Sprint("service-", i), span.StatusUnset
		if i == services-1 {
			status = span.StatusError
		}
		for range 1 + 20_000/(i+1) {
			tick, bucket := now-rng.Int64N(2), 200+int(10*rng.NormFloat64())
			table.Add(table.Service([]byte(name)), tick, status, bucket, 1)
			want[fmt.Sprint(name, status, tick, bucket)]++
		}
	}
	return table, want
}

func decoded(t *testing.T, b []byte) (_ *Report, cells, services map[string]uint64) {
	r, err := Decode(b)
	if err != nil {
		t.Fatal(err)
	}
	cells, services = map[string]uint64{}, map[string]uint64{}
	for name, all := range r.Services {
		for c := range all.All {
			services[string(name)] += c.Count
			services[""] += c.Count
			for bucket, n := range c.Buckets {
				cells[fmt.Sprint(string(name), c.Status, c.Tick, bucket)] += n
			}
		}
	}
	return r, cells, services
}

func TestAReportGivesUpPrecisionAndThenNamesButNeverACount(t *testing.T) {
	table, want := someTable(500)
	whole := table.Fit(Heading{Tick: now}, 1<<20)
	r, cells, all := decoded(t, whole)
	if diff := cmp.Diff(want, cells); diff != "" || !r.Complete() || r.Coarser != 0 {
		t.Fatalf("%+v: %s", r.Heading, diff)
	}
	if table.Reset(); !table.Empty() {
		t.Error("a table is not empty after Reset")
	}
	table.Add(table.Service([]byte("service-7")), now, span.StatusOK, 5, 1)
	if _, cells, _ := decoded(t, table.Report(Heading{Tick: now}).Encode()); len(cells) != 1 {
		t.Errorf("a table that is used again has %v", cells)
	}
	for _, room := range []int{len(whole) - 1, len(whole) / 2, len(whole) / 10, 400, 0} {
		table, _ := someTable(500)
		b := table.Fit(Heading{Tick: now}, room)
		r, _, services := decoded(t, b)
		if room > 0 && (len(b) > room || services["service-499"] != all["service-499"]) || services[""] != all[""] || r.Coarser == 0 ||
			r.Folded != (services[names.OtherServices] > 0) || r.Folded != (room < len(whole)/2) {
			t.Errorf("in %d bytes: %d bytes, %d of %d requests, %d services, %+v", room, len(b), services[""], all[""], len(services), r.Heading)
		}
	}
}

func TestMemoryIsBoundedWhateverIsCounted(t *testing.T) {
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	const requests = 150_000
	before, table, rng := heap(), new(Table), rand.New(rand.NewPCG(3, 3))
	for range requests {
		table.Add(table.Service(fmt.Append(nil, rng.IntN(2000))), now+rng.Int64N(20), span.Status(rng.IntN(3)), rng.IntN(2)*(Buckets-1), 1)
	}
	if grown := heap() - before; grown > tableBytes*5/4 {
		t.Errorf("the table takes %d MiB", grown>>20)
	}
	if r, _, services := decoded(t, table.Report(Heading{Tick: now}).Encode()); services[""] != requests || !r.Folded {
		t.Errorf("%d requests under %+v", services[""], r.Heading)
	}
}

func FuzzDecode(f *testing.F) {
	table, _ := someTable(3)
	f.Add(table.Report(Heading{Tick: now}).body, int64(now), 0)
	f.Add(codec.AppendBytes(codec.AppendBytes(nil, "a"), []byte{6, 1, 1, 9}), int64(now), 3)
	f.Fuzz(func(t *testing.T, body []byte, tick int64, coarser int) {
		r, err := Decode((&Report{Heading: Heading{Tick: tick, Coarser: coarser}, body: body}).Encode())
		if err != nil {
			return
		}
		table := new(Table)
		table.Merge(r)
		new(Totals).Add(r)
		if _, err := Decode(table.Report(r.Heading).Encode()); err != nil {
			t.Error(err)
		}
	})
}
