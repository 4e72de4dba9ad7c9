package remotewrite

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"tracefold/internal/base/codec"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/model/names"
	"tracefold/internal/span/hist"
)

const (
	// idleTime is how long a series goes on after its last span, so that idle reads as zero.
	idleTime = time.Hour
	// maxTotals is how many sets of labels a region has before new ones overflow.
	maxTotals = 200_000
	// Those that overflow keep their service until there are more of them than one in overflowShare.
	overflowShare = 4
	// separator joins the values of labels. It is in no valid UTF-8.
	separator = "\xff"
)

var (
	totalsFormat = codec.Format{Name: "totals of remote write", Magic: "TFWT", Version: 1}
	stale        = math.Float64frombits(value.StaleNaN)
)

// totals is a region's counters, by the values of their labels.
type totals map[string]*total

// total is all the spans of one set of labels, since it last began from zero.
type total struct {
	counts
	sent   uint64 // the count in its last sample; 0 before its first
	active int64  // the end of the last window that added to it, in Unix seconds
	// A counter must not fall, so spans that have ceased to count are taken from those that come next. It is mostly nil.
	owed *counts
}

// counts is some spans.
type counts struct {
	count   uint64
	nanos   float64
	buckets []uint64 // each has the durations above the bound before it
}

func (s *schema) noCounts() *counts { return &counts{buckets: make([]uint64, len(s.buckets)+1)} }

func (c *counts) add(s *schema, spans query.Point) {
	c.count += spans.Count
	for _, b := range spans.Durations {
		duration := time.Duration(hist.Value(b.Index))
		i, _ := slices.BinarySearch(s.buckets, duration)
		c.buckets[i] += b.Count
		c.nanos += float64(float64(b.Count) * float64(duration)) // not fused, so that every machine rounds alike
	}
}

// take adds some spans, less what is owed.
func (t *total) take(s *schema, spans query.Point) {
	if t.owed == nil {
		t.add(s, spans)
		return
	}
	more := s.noCounts()
	more.add(s, spans)
	t.count += pay(&t.owed.count, more.count)
	t.nanos += pay(&t.owed.nanos, more.nanos)
	for i, n := range more.buckets {
		t.buckets[i] += pay(&t.owed.buckets[i], n)
	}
	if t.owed.count == 0 && slices.Max(t.owed.buckets) == 0 {
		t.owed = nil
	}
}

// pay lowers a debt by up to n, and returns the rest of that.
func pay[N uint64 | float64](debt *N, n N) N {
	paid := min(*debt, n)
	*debt -= paid
	return n - paid
}

// keyOf returns the key under which a series counts, and whether that has its service.
func (all totals) keyOf(s *schema, d *delivery, l query.Labels) (key string, named bool) {
	if key = strings.Join(s.values(d, l, false), separator); all[key] != nil || len(all) < s.most {
		return key, true
	}
	if key = strings.Join(s.values(d, l, true), separator); all[key] != nil || len(all) < s.most+s.most/overflowShare {
		return key, true
	}
	l.Service = names.OtherServices
	return strings.Join(s.values(d, l, true), separator), false
}

// add reports whether every service has found room.
func (all totals) add(s *schema, d *delivery) (whole bool) {
	whole = true
	added := make([]*total, len(d.series))
	for i, series := range d.series {
		if hasSpans(series) {
			key, named := all.keyOf(s, d, series.Labels)
			if whole = whole && named; all[key] == nil {
				all[key] = &total{counts: *s.noCounts()}
			}
			added[i] = all[key]
		}
	}
	for _, series := range d.withdrawn {
		if key, _ := all.keyOf(s, d, series.Labels); all[key] != nil && hasSpans(series) {
			t := all[key]
			t.owed = cmp.Or(t.owed, s.noCounts())
			t.owed.add(s, series.Points[0])
		}
	}
	for i, t := range added {
		if t != nil {
			t.take(s, d.series[i].Points[0])
			t.active = d.window.End.Unix()
		}
	}
	return whole
}

func hasSpans(s *query.Series) bool { return len(s.Points) > 0 && s.Points[0].Count > 0 }

// isOver reports whether a series ends with this window.
func (t *total) isOver(d *delivery) bool {
	return t.sent == t.count && d.window.End.Sub(time.Unix(t.active, 0)) > idleTime
}

// openings returns the samples that lie just inside the start of a delivery. A new series has a zero there, or
// `increase` would miss its first spans. One that stops is marked stale there, or its last value would stand for five minutes.
func (all totals) openings(s *schema, d *delivery, gap, afterGap bool) samples {
	return all.each(s, d, d.from.Add(time.Millisecond), func(t *total) (func(float64) float64, bool) {
		if t.sent == 0 {
			return func(float64) float64 { return 0 }, !gap
		}
		return func(float64) float64 { return stale }, !afterGap && (gap || t.isOver(d))
	})
}

// samples returns those at the end of a delivery. A gap has none.
func (all totals) samples(s *schema, d *delivery, gap bool) samples {
	return all.each(s, d, d.window.End, func(t *total) (func(float64) float64, bool) {
		return func(v float64) float64 { return v }, !gap && !t.isOver(d)
	})
}

// each returns a sample of every series of the totals that choose takes, with the value that it makes of the true one.
// The order is fixed, so that a window which is sent again falls into the same requests.
func (all totals) each(s *schema, d *delivery, at time.Time, choose func(*total) (func(float64) float64, bool)) samples {
	return func(yield func(prompb.TimeSeries) bool) {
		common, bounds, bucket := s.common(d.window.Region), s.bounds(), s.durations+"_bucket"
		put := func(set labelSet, name string, v float64) bool { return yield(set.sample(name, at, v)) }
		for _, key := range slices.Sorted(maps.Keys(all)) {
			t, set := all[key], common
			shown, taken := choose(t)
			if !taken {
				continue
			}
			for i, text := range strings.Split(key, separator) {
				set = set.with(s.labels[i], text)
			}
			if !put(set, s.calls, shown(float64(t.count))) {
				return
			} else if s.durations == "" {
				continue
			}
			var timed uint64
			for i, n := range t.buckets {
				if timed += n; !put(set.with("le", bounds[i]), bucket, shown(float64(timed))) {
					return
				}
			}
			if !put(set, s.durations+"_count", shown(float64(timed))) || !put(set, s.durations+"_sum", shown(t.nanos/float64(s.unit))) {
				return
			}
		}
	}
}

// settle notes that a delivery has been sent.
func (all totals) settle(d *delivery, gap bool) {
	for key, t := range all {
		if t.isOver(d) {
			delete(all, key)
		} else if !gap {
			t.sent = t.count
		}
	}
}

func (c *counts) encode(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(binary.AppendUvarint(b, c.count), math.Float64bits(c.nanos))
	b = binary.AppendUvarint(b, uint64(len(c.buckets)))
	for _, n := range c.buckets {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func decodeCounts(r *codec.Reader) counts {
	c := counts{count: r.Uvarint(), nanos: math.Float64frombits(r.Uint64())}
	c.buckets = make([]uint64, r.Count())
	for i := range c.buckets {
		c.buckets[i] = r.Uvarint()
	}
	return c
}

func (all totals) encode(leftOut ledger.LeftOut) []byte {
	list, _ := json.Marshal(leftOut) // it cannot fail
	b := binary.AppendUvarint(codec.AppendBytes(nil, list), uint64(len(all)))
	for key, t := range all {
		b = binary.AppendVarint(binary.AppendUvarint(codec.AppendBytes(b, key), t.sent), t.active)
		if b = t.encode(b); t.owed == nil {
			b = append(b, 0)
		} else {
			b = t.owed.encode(append(b, 1))
		}
	}
	return totalsFormat.Wrap(nil, b)
}

func decodeTotals(file []byte) (_ totals, leftOut ledger.LeftOut, _ error) {
	body, err := totalsFormat.Unwrap(file)
	if err != nil {
		return nil, nil, err
	}
	all, r := totals{}, codec.NewReader(body)
	err = json.Unmarshal(r.Bytes(), &leftOut)
	for range r.Count() {
		key := r.Text()
		t := &total{sent: r.Uvarint(), active: r.Varint(), counts: decodeCounts(r)}
		if all[key] = t; r.Uvarint() == 1 {
			t.owed = new(decodeCounts(r))
		}
	}
	return all, leftOut, cmp.Or(r.Err(), err)
}
