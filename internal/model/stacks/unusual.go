package stacks

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tracefold/internal/span"
)

// Most profilers name their sample types "cpu", "wall" or "samples". This file decides on a pprof that has none of those.

// ErrUnknownTypes is returned for a profile that may be of CPU time, but does not show it. Passing over it would hide the fault from its sender.
var ErrUnknownTypes = errors.New("the profile's sample types are not known")

// ErrNoSignOfTime is the ErrUnknownTypes of a profile in which nothing names CPU time, wall time or samples, such as one of a GPU.
var ErrNoSignOfTime = fmt.Errorf("%w", ErrUnknownTypes)

var (
	// cpuClock matches the events by which perf, simpleperf and async-profiler sample a running thread.
	cpuClock = regexp.MustCompile(`^(?:event_)?(?:task[-_]clock|cpu[-_]clock|ctimer|on[-_]?cpu|(?:(?:cpu|ref)[-_])?cycles(?::\w+)?_samples?$)`)
	// otherMeasure matches what else profilers are known to measure, beside otherWord.
	otherMeasure = regexp.MustCompile(`^other$|off[-_]?cpu|(^|[^a-z])(space|size|delay|wait|sleep|timeline|request|live|goroutine|thread|gc([^a-z]|$))`)
)

// sampleType is one column of a pprof, under its SampleTypes.standardName.
type sampleType struct{ sent, name, unit string }

func (t sampleType) isCount() bool { return t.unit == "count" || t.unit == "samples" }

func (t sampleType) hintsAtTime() bool {
	return timeType(t.name) >= 0 || cpuClock.MatchString(t.name) || t.name == "time" || t.name == "samples" || t.name == "sample"
}

// isOther reports whether its name or its unit shows that it is neither CPU nor wall time.
func (t sampleType) isOther() bool {
	return !cpuClock.MatchString(t.name) && (countsOther(t.name) || otherMeasure.MatchString(t.name) || slices.Contains(OtherTypes, t.name)) ||
		strings.HasSuffix(t.unit, "bytes") || t.unit == "objects"
}

// unusualColumns looks for time in such a pprof, and fails the parser if there is none.
// timed says that its period is one of CPU or wall time.
func (p *parser) unusualColumns(c *columns, meta Meta, periodName string, timed bool) {
	var types []sampleType
	var counts []int // the columns that may count samples
	preferred := strings.ToLower(p.shortText(p.numbers[fieldDefaultType]))
	for i, message := range p.tables[fieldSampleType] {
		sent, unit := p.valueType(message)
		t := sampleType{sent, meta.SampleTypes.standardName(sent), unit}
		// async-profiler names a type after its engine. This one can sample by any event, and has a unit of time only for the CPU's clock.
		if _, periodUnit := p.valueType(p.periodType); t.name == "perf_events" && nanosPer[unit]+nanosPer[periodUnit] > 0 {
			t.name = "cpu-clock"
		}
		if types = append(types, t); t.isCount() && !t.isOther() && !strings.Contains(t.name, "depth") {
			counts = append(counts, i)
		}
	}
	if i := slices.IndexFunc(counts, func(i int) bool { return types[i].sent == preferred }); i >= 0 && timed {
		counts = counts[i : i+1]
	}
	cpu := typeIndex(CPU)
	for _, i := range counts {
		t, shownAs := types[i], timeType(meta.SampleTypes[types[i].sent].DisplayName)
		switch {
		case cpuClock.MatchString(t.name) && !strings.HasSuffix(t.name, "_event") && !strings.HasSuffix(t.name, "_count"): // those add up the samples' periods
			c.count[cpu] = i
		case len(counts) == 1 && timed && c.period > 1:
			c.count[timeType(periodName)] = i
		case shownAs >= 0:
			c.count[shownAs] = i
		}
	}
	for i, t := range types {
		if cpuClock.MatchString(t.name) && nanosPer[t.unit] > 0 {
			c.time[cpu], c.scale[cpu] = i, nanosPer[t.unit]
		}
	}
	for t, count := range c.count {
		if c.scale[t] == 0 && count >= 0 {
			c.time[t], c.scale[t] = count, c.period
		}
	}
	if c.scale == [2]uint64{} {
		p.fail(p.whyNoTime(types, periodName, meta.Type))
	}
}

// whyNoTime returns ErrNotCPU for a profile that is known to measure something else, and otherwise ErrUnknownTypes. sentAs is Meta.Type.
func (p *parser) whyNoTime(types []sampleType, periodName, sentAs string) error {
	var names []string
	for _, t := range types[:min(len(types), 8)] {
		names = append(names, span.Shorten(t.sent+"/"+t.unit, 64))
	}
	statedPeriod, unit := p.valueType(p.periodType)
	period := sampleType{name: periodName, unit: unit}
	countsEvents := period.isCount() && timeType(periodName) < 0          // as a profile that a Go program defines itself does
	isProbe := unit == "" && len(types) == 1 && types[0].name == "events" // the eBPF profiler's
	if len(p.tables[fieldSample]) == 0 || countsEvents || isProbe || period.isOther() || slices.ContainsFunc(types, sampleType.isOther) {
		return fmt.Errorf("%w: its sample types are %q", ErrNotCPU, names)
	}
	unknown := ErrNoSignOfTime
	if timeType(statedPeriod) >= 0 || timeType(sentAs) >= 0 || slices.ContainsFunc(types, sampleType.hintsAtTime) {
		unknown = ErrUnknownTypes
	}
	return fmt.Errorf("%w: they are %q. If it is of CPU or wall time, name a type cpu or wall, or give it a period of that type", unknown, names)
}
