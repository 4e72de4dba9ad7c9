package main

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tracefold/internal/base/clock"
)

// The targets for overload.
const (
	leastGoodput = 1.5 // times the clean capacity, in every minute of a flood of twice that or more
	floodAge     = 150 * time.Second
	cleanAge     = 110 * time.Second
)

// floodResult is what a region did with one flood.
type floodResult struct {
	times   float64
	senders string

	spans, profiles []int64 // a second, in each minute of the flood
	windows         []window
	whole           float64       // the share of spans that were kept in whole traces, in the windows that lie within the flood
	age             time.Duration // from a window's start until it was applied, at worst
	flagged         int           // of the windows within the flood
	calm            bool          // the window after the time for recovery has no flag or mark
	peakMiB         int64
	checked         checked
}

func (r *floodResult) addMinutes(seconds []tally, from time.Time, length time.Duration) {
	minutes := int(length / time.Minute)
	r.spans, r.profiles = make([]int64, minutes), make([]int64, minutes)
	for _, s := range seconds {
		if minute := int(s.End.Sub(from) / time.Minute); s.End.After(from) && minute < minutes {
			r.spans[minute], r.profiles[minute] = r.spans[minute]+s.Spans, r.profiles[minute]+s.Profiles
		}
	}
	for minute := range minutes {
		r.spans[minute], r.profiles[minute] = r.spans[minute]/60, r.profiles[minute]/60
	}
}

func (r *floodResult) addWindows(w *watcher, from, to, calm time.Time) {
	var all, countedOnly int64
	for _, window := range w.applied {
		if window.Start.Before(from.Add(-time.Minute)) || window.Start.After(calm) {
			continue
		}
		flagged := window.Coarsened || len(window.Incomplete) > 0
		r.windows, r.age = append(r.windows, window), max(r.age, window.AppliedAt.Sub(window.Start))
		if r.calm = r.calm || window.Start.Equal(calm) && !flagged; window.Start.After(from) && window.Start.Add(time.Minute).Before(to) {
			if all, countedOnly = all+window.Spans, countedOnly+window.CountedOnly; flagged {
				r.flagged++
			}
		}
	}
	r.whole = 1 - float64(countedOnly)/float64(max(all, 1))
	slices.SortFunc(r.windows, func(a, b window) int { return a.Start.Compare(b.Start) })
}

func (r floodResult) String() string {
	var w strings.Builder
	fmt.Fprintf(&w, "%g times the clean capacity, by senders that %s\n%s", r.times, r.senders, r.checked)
	for _, window := range r.windows {
		fmt.Fprintf(&w, "window %s: %d spans, %d only counted, %.1f MB, applied after %.0f s, coarsened %t, marks %q\n", window.Start.Format(time.TimeOnly),
			window.Spans, window.CountedOnly, float64(window.Bytes)/1e6, window.AppliedAt.Sub(window.Start).Seconds(), window.Coarsened, window.Incomplete)
	}
	fmt.Fprintf(&w, "spans a second, by minute: %d\nprofiles a second, by minute: %d\n", r.spans, r.profiles)
	fmt.Fprintf(&w, "kept in whole traces: %.1f%%\nworst data age: %.0f s\npeak memory of an edge: %d MiB\n\n", 100*r.whole, r.age.Seconds(), r.peakMiB)
	return w.String()
}

// judge returns the targets that a run has missed.
func (c *floodCmd) judge(o *options, r floodResult) (missed []error) {
	miss := func(missing bool, format string, args ...any) {
		if missing {
			missed = append(missed, fmt.Errorf("at %g times, with senders that %s: %s", r.times, r.senders, fmt.Sprintf(format, args...)))
		}
	}
	miss(!r.checked.Passed, "the check failed")
	miss(r.age > floodAge, "data was %.0f s old", r.age.Seconds())
	miss(r.peakMiB > int64(c.MemoryMi), "an edge took %d MiB", r.peakMiB)
	miss(!r.calm, "the region had not recovered %d windows after the flood", calmWindows)
	miss(r.times <= 1 && (r.flagged > 0 || r.age > cleanAge), "the clean capacity is less: %d windows were flagged, and data was %.0f s old", r.flagged, r.age.Seconds())
	if r.times >= 2 && len(r.spans) > 0 {
		spans, profiles := float64(slices.Min(r.spans))/float64(o.Rate), float64(slices.Min(r.profiles))/(float64(o.Services*c.Profiled)/10)
		miss(slices.Contains(c.Of, "spans") && spans < leastGoodput, "a minute took only %.2f times the capacity in spans", spans)
		miss(slices.Contains(c.Of, "profiles") && profiles < leastGoodput, "a minute took only %.2f times the capacity in profiles", profiles)
	}
	return missed
}

var residentMetric = regexp.MustCompile(`(?m)^process_resident_memory_bytes (.+)$`)

// watchMemory asks each edge for its resident size every two seconds. peak ends that, and returns the largest.
func watchMemory(ctx context.Context, edges []string) (peak func() int64) {
	ctx, stop := context.WithCancel(ctx)
	var asking sync.WaitGroup
	peaks := make([]float64, len(edges))
	for i, addr := range edges {
		asking.Go(func() {
			for clock.Sleep(ctx, 2*time.Second) {
				body, _ := get(ctx, "http://"+addr+"/metrics") // an edge that stays away fails the run in other ways
				if found := residentMetric.FindSubmatch(body); found != nil {
					bytes, _ := strconv.ParseFloat(string(found[1]), 64)
					peaks[i] = max(peaks[i], bytes)
				}
			}
		})
	}
	return func() int64 { stop(); asking.Wait(); return int64(slices.Max(peaks)) }
}

// drawFloods draws the worst minute of each run, and its share of whole traces, against the offered load.
func drawFloods(results []floodResult, capacity int) string {
	const width, height, left, top, foot = 360, 200, 44, 56, 44
	var b strings.Builder
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="11" fill="#24292f"><rect width="100%%" height="100%%" fill="#fff"/>`+"\n", 2*(width+left)+20, top+height+foot)
	colors, most := map[string]string{"retry": "#1f6feb", "give-up": "#d9730d"}, 1.0
	fmt.Fprintf(&b, `<text x="14" y="20" font-size="13">Senders that <tspan fill="%s">retry</tspan>, and that <tspan fill="%s">give up</tspan></text>`+"\n", colors["retry"], colors["give-up"])
	for _, r := range results {
		most = max(most, r.times)
	}
	for i, p := range []struct {
		title string
		top   float64
		value func(floodResult) float64
	}{
		{"Taken in the worst minute, times the clean capacity", 3, func(r floodResult) float64 { return float64(slices.Min(r.spans)) / float64(capacity) }},
		{"Spans kept in whole traces, %", 100, func(r floodResult) float64 { return 100 * r.whole }},
	} {
		x := func(times float64) float64 { return float64(left+i*(width+left)) + times/most*(width-10) }
		y := func(v float64) float64 { return top + height*(1-v/p.top) }
		fmt.Fprintf(&b, `<text x="%.0f" y="%d" font-weight="bold">%s</text><text x="%.0f" y="%d" text-anchor="middle">Offered, times the clean capacity</text>`+"\n", x(0), top-12, p.title, x(most/2), top+height+34)
		for _, v := range []float64{0, p.top / 2, p.top} {
			fmt.Fprintf(&b, `<path d="M%.0f %.0fH%.0f" stroke="#d8dee4"/><text x="%.0f" y="%.0f" text-anchor="end">%g</text>`+"\n", x(0), y(v), x(most), x(0)-5, y(v)+4, v)
		}
		last := map[string]floodResult{}
		for _, r := range results {
			if before, ok := last[r.senders]; ok {
				fmt.Fprintf(&b, `<path d="M%.0f %.0fL%.0f %.0f" stroke="%s" stroke-width="2"/>`, x(before.times), y(p.value(before)), x(r.times), y(p.value(r)), colors[r.senders])
			}
			last[r.senders] = r
			fmt.Fprintf(&b, `<circle cx="%.0f" cy="%.0f" r="3" fill="%s"/><text x="%[1]f" y="%[4]d" text-anchor="middle">%[5]g</text>`+"\n", x(r.times), y(p.value(r)), colors[r.senders], top+height+16, r.times)
		}
	}
	return b.String() + "</svg>\n"
}
