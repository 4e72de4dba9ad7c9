package sums

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/model/names"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

var tightLimits = limits{keys: 80, kept: 40, operations: 20, nodes: 30}

func compactTightly(t *testing.T, step time.Duration, write func(*compaction) ([]byte, error), files ...File) File {
	t.Helper()
	var sources []Source
	for _, f := range files {
		sources = append(sources, sourceOf(t, f, everyWindow))
	}
	var body bytes.Buffer
	c := newCompaction(sources, start, step, &body)
	c.limits = tightLimits
	index, err := write(c)
	if err != nil {
		t.Fatal(err)
	}
	return File{Data: append(index, body.Bytes()...), IndexBytes: len(index)}
}

// crowdedMinute has a busy operation, peer and service, and many of each that no other minute has.
func crowdedMinute(minute int) File {
	at := start.Add(time.Duration(minute) * time.Minute)
	w, scratch := newWriter(at), new(scratch)
	spans := func(n uint64) *Value {
		return &Value{Count: n, Errors: n / 2, Durations: hist.Histogram{{Index: hist.Index(1e6 * int64(1+minute)), Count: n}}}
	}
	serve := func(service, operation, version string, n uint64) {
		row := Key{Name: operation, Kind: span.KindServer, Dimensions: Dimensions("").With(span.DimVersion, version).With(span.DimSampling, "8")}
		for i, k := range spanKeys(row, Dimensions("").With(span.DimSampling, "8"), false) {
			w.add(spanTables[i], service, at, k, spans(n))
		}
	}
	called := calls{}
	call := func(from, to node, n uint64) { called.add(edge{window: at.UnixMilli(), from: from, to: to}, spans(n)) }
	shop := node{name: "shop"}
	serve("shop", "busy", "1", 1000)
	call(shop, node{name: "bank.example", kind: ToHost}, 1000)
	for i := range 25 {
		id := fmt.Sprintf("%d-%d", minute, i)
		serve("shop", "GET /"+id, "1", 2)
		serve("shop", "busy", id, 2)
		serve("job-"+id, "run", "1", 2)
		call(shop, node{name: id + ".example", kind: ToHost}, 2)
		call(shop, node{name: "reply-" + id, kind: ToTopic}, 2)
		call(node{name: "reply-" + id, kind: ToTopic}, node{name: "job-" + id}, 2)
	}
	for _, r := range called.appendRows(nil, scratch) {
		w.addCall(r)
		r.Status = Sent
		w.addCall(r)
	}
	return w.finish()
}

// totalsOf adds up each table by step, kind, status and sampling threshold.
func totalsOf(t *testing.T, files []File, step time.Duration) map[cell]*Value {
	totals := map[cell]*Value{}
	for at, v := range addUpNaively(t, files, step, Drops{}) {
		if total := (cell{at.table, "", Key{Kind: at.Kind, Status: at.Status, Dimensions: Dimensions(at.Dimensions.Value(span.DimSampling))}, at.step}); v.Count > 0 {
			totals[total] = cmp.Or(totals[total], new(Value))
			totals[total].Add(&Value{Count: v.Count, Errors: v.Errors, Durations: v.Durations})
		}
	}
	return totals
}

func TestABlockOfEverNewNamesIsBoundedAndLosesNoSpan(t *testing.T) {
	const step = 10 * time.Minute
	var minutes, blocks []File
	for minute := range 40 {
		minutes = append(minutes, crowdedMinute(minute))
	}
	for some := range slices.Chunk(minutes, 10) {
		blocks = append(blocks, compactTightly(t, 1, (*compaction).ofSums, some...))
	}
	hour := compactTightly(t, step, (*compaction).ofSums, blocks...)
	sameCells(t, "by window", totalsOf(t, blocks, 1), totalsOf(t, minutes, 1))
	sameCells(t, "by step", totalsOf(t, []File{hour}, step), totalsOf(t, minutes, step))

	s, got, want := sourceOf(t, hour, everyWindow), addUpNaively(t, []File{hour}, step, Drops{}), addUpNaively(t, minutes, step, Drops{})
	keys := map[cell]bool{}
	for at := range got {
		at.step = 0
		keys[at] = true
	}
	if s.Len() > tightLimits.nodes+len(catches) || len(keys) > 600 || len(want) < 10_000 {
		t.Errorf("the block has %d nodes and %d keys, for %d rows", s.Len(), len(keys), len(want))
	}
	folds, err := s.Folds(partsOf(t, hour, Operations, "shop"), everyWindow)
	gaveUp, _ := s.Unpack(GaveUp, s.section(loaded{0, hour.Data}, GaveUp, "shop"))
	if err != nil || !FoldsNames(gaveUp) || !folds.Own["busy"] || !s.Has("shop") {
		t.Fatalf("the block does not say what it folded, or does not vouch for what is busy: %v", err)
	}
	has := func(table Table, service string, step time.Duration, test func(Key) bool) bool {
		for at := range got {
			if at.table == table && at.service == service && at.step == step && test(at.Key) {
				return true
			}
		}
		return false
	}
	// Every row is exact, or has one of the signs by which a query marks it.
	for at, v := range want {
		if own := got[at]; own != nil && (own.Count == v.Count || own.MayBeLow) {
			continue
		}
		catch, peer := catchOf(at.table, at.Kind, !at.table.byCallee()), catchOf(at.table, at.Kind, at.table.byCallee())
		switch {
		case at.Name == "bank.example" || at.service == "shop" && (at.table == Totals || at.Name == "busy" && at.table == Operations):
			t.Fatalf("%+v is folded, though it is busy", at)
		case peer == names.OtherServices && !s.Has(at.service) && has(GaveUp, names.OtherServices, at.step, func(Key) bool { return true }):
		case at.table.hasCalls() && (has(at.table, at.service, at.step, func(k Key) bool { return k.Name == catch }) || has(at.table, peer, at.step, func(Key) bool { return true })):
		case at.Name != "" && !at.table.hasCalls() && !folds.Own[at.Name] && slices.ContainsFunc(folds.Catches, func(c Catch) bool { return c.Window.Equal(start.Add(at.step)) }):
		case (at.table == Rows || at.table == Brief) && has(at.table, at.service, at.step, func(k Key) bool { return k.Name == at.Name && k.Marks&Unknown != 0 }):
		default:
			t.Fatalf("%+v has %+v of %d spans, and no sign of it", at, got[at], v.Count)
		}
	}
}

func TestDetailsOfEverNewAttributesAreBoundedAndInexact(t *testing.T) {
	var minutes []File
	for minute := range 10 {
		counts := new(valueCounts)
		count := func(attribute string, role ValueRole, text string, spans uint64) {
			counts.count(Key{Name: valueName(attribute, role, text)}, spans, true)
		}
		count("", AllSpans, "", 120)
		count("plan", WithKey, "", 120)
		count("plan", WithValue, "gold", 100)
		for i := range 20 {
			id := fmt.Sprint(minute, "-", i)
			count("plan", WithValue, id, 1)
			count("cart."+id, WithKey, "", 1)
			count("cart."+id, WithValue, "full", 1)
		}
		w := newWriter(start)
		w.rowsOf("shop")[Values] = counts.rows
		minutes = append(minutes, w.finish())
	}
	block := compactTightly(t, math.MaxInt64, (*compaction).ofDetails, minutes...)
	shown, ofPlans := shownValues(t, block, nil), uint64(0)
	for name, spans := range shown {
		if strings.HasPrefix(name, "plan=") && name != "plan=" {
			ofPlans += spans
		}
	}
	s, inexact := sourceOf(t, block, everyWindow), false
	err := s.each(Values, func(_ string, r *Row) {
		if _, role, _ := ValueOf(r.Name); role == AllSpans {
			inexact = r.Value(false).MayBeLow && r.Value(false).Count == 1200
		}
	})
	if err != nil || len(shown) > tightLimits.keys || shown["plan=gold"] != 1000 || ofPlans != 1200 || !inexact {
		t.Errorf("the block has %v, and says that it is inexact: %v; %v", shown, inexact, err)
	}
}

func TestALargeSectionIsReadInParts(t *testing.T) {
	const operations, windows = 300, 60
	w := newWriter(start)
	for i := range operations * windows {
		w.add(Operations, "shop", start.Add(time.Duration(i%windows)*time.Second), Key{Name: fmt.Sprint(strings.Repeat("x", 1000), i/windows)}, &Value{Count: 1})
	}
	block := compactAll(t, 1, []File{w.finish()})
	if spans, largest := countParts(t, block, Operations); spans != operations*windows || largest > partBytes/4 {
		t.Errorf("the block has %d spans, and a part of %d bytes", spans, largest)
	}
}

// BenchmarkEverNewNames makes a day's block for a service that has 100 new operations and calls 100 new hosts each second.
func BenchmarkEverNewNames(b *testing.B) {
	const perHour = 100 * 3600
	hourOf := func(hour int) Source {
		at, scratch := start.Add(time.Duration(hour)*time.Hour), new(scratch)
		w, called, one := newWriter(at), calls{}, &Value{Count: 1, Durations: hist.Histogram{{Index: hist.Index(1e6), Count: 1}}}
		for i := range perHour {
			slug := fmt.Sprintf("%x", stitch.Mix(uint64(hour*perHour+i)))
			for i, k := range spanKeys(Key{Name: "GET /articles/" + slug, Kind: span.KindServer}, "", false) {
				w.add(spanTables[i], "shop", at, k, one)
			}
			called.add(edge{window: at.UnixMilli(), from: node{name: "shop"}, to: node{name: slug + ".example", kind: ToHost}}, one)
		}
		for _, r := range called.appendRows(nil, scratch) {
			w.addCall(r)
		}
		return sourceOf(b, compacted(b, 10*time.Minute, sourceOf(b, w.finish(), everyWindow)), everyWindow)
	}
	var hours []Source
	for hour := range 24 {
		hours = append(hours, hourOf(hour))
	}
	for b.Loop() {
		day := compacted(b, time.Hour, hours...)
		b.ReportMetric(float64(len(day.Data))/1e6, "MB")
		b.ReportMetric(float64(day.IndexBytes)/1e6, "MB-of-index")
	}
}
