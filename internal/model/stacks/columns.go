package stacks

import (
	"cmp"
	"fmt"
	"strings"
)

// columns says how to read a sample's values.
type columns struct {
	count  [2]int    // by typeIndex, the column of sample counts, or -1
	time   [2]int    // by typeIndex, the column that gives time
	scale  [2]uint64 // nanoseconds per unit of that column; 0 if the profile lacks the type
	period uint64    // nanoseconds per sample
}

// nanosPer has the spellings that the pprof tool knows.
var nanosPer = map[string]uint64{
	"nanoseconds": 1, "nanosecond": 1, "ns": 1, "microseconds": 1e3, "microsecond": 1e3, "us": 1e3, "μs": 1e3,
	"milliseconds": 1e6, "millisecond": 1e6, "ms": 1e6, "seconds": 1e9, "second": 1e9, "sec": 1e9, "s": 1e9,
}

// timeType returns the typeIndex for a sample or period type, or -1.
func timeType(name string) int {
	switch {
	case strings.HasPrefix(name, "cpu"), name == "process_cpu", name == "itimer":
		return typeIndex(CPU)
	case strings.HasPrefix(name, "wall"), name == "j9_wall": // async-profiler's, on OpenJ9
		return typeIndex(Wall)
	}
	return -1
}

func (p *parser) valueType(message extent) (name, unit string) {
	return strings.ToLower(p.shortText(p.number(message, 1))), strings.ToLower(p.shortText(p.number(message, 2)))
}

func (p *parser) columns(meta Meta) columns {
	c := columns{count: [2]int{-1, -1}, period: meta.period()}
	periodName, periodUnit := p.valueType(p.periodType)
	if int64(p.numbers[fieldPeriod]) > 0 && nanosPer[periodUnit] > 0 {
		c.period = product(p.numbers[fieldPeriod], nanosPer[periodUnit])
	}
	periodName = meta.SampleTypes.standardName(periodName)
	unstated := periodName == "" || periodName == "samples"
	if unstated {
		periodName = cmp.Or(meta.Type, meta.SampleTypes.timeType(), CPU)
	}
	countType := timeType(periodName)
	// What the pprof and its config say comes before the units that the sender gives for all of it.
	units, timed := meta.Units, !unstated && countType >= 0 && nanosPer[periodUnit] > 0
	if timed {
		units = "samples"
	}
	preferred := strings.ToLower(p.shortText(p.numbers[fieldDefaultType]))
	shared := -1 // the column of counts that names no type
	for i, message := range p.tables[fieldSampleType] {
		sent, unit := p.valueType(message)
		name := meta.SampleTypes.standardName(sent)
		t := timeType(name)
		if given := meta.SampleTypes[sent].Units; given != "" && name != "other" {
			units = "samples"
		}
		switch {
		case name == "time" && unstated: // as fgprof writes wall time
			t = typeIndex(Wall)
		case name == "time" || (name == "samples" || name == "sample") && nanosPer[unit] > 0:
			t = timeType(periodName)
		case unstated && t < 0 && (unit == "bytes" || nanosPer[unit] > 0):
			countType = -1 // the samples are of something else
		}
		isCount := (unit == "count" || unit == "samples") && !countsOther(name)
		switch {
		case t >= 0 && nanosPer[unit] > 0:
			if c.scale[t] == 0 || sent == preferred {
				c.time[t], c.scale[t] = i, nanosPer[unit]
			}
		case t >= 0 && isCount:
			if c.count[t] < 0 {
				c.count[t] = i
			}
		case shared < 0 && (name == "samples" || name == "sample"):
			shared = i
		case isCount && timed && c.period > 1 && len(p.tables[fieldSampleType]) == 1: // the period is that of these counts
			shared = i
		}
	}
	if c.scale == [2]uint64{} && isOtherUnit(units) {
		p.fail(fmt.Errorf("%w: its units are %.32q", ErrNotCPU, meta.Units))
	}
	perCount, areTimes := c.period, c.scale == [2]uint64{} && nanosPer[units] > 0
	if areTimes {
		perCount = nanosPer[units]
	}
	for t, count := range c.count {
		if c.scale[t] == 0 && count >= 0 {
			c.time[t], c.scale[t] = count, perCount
		}
	}
	if c.scale == [2]uint64{} {
		if shared < 0 || countType < 0 {
			p.unusualColumns(&c, meta, periodName, timed)
		} else {
			c.time[countType], c.scale[countType] = shared, perCount
		}
	}
	for t := range c.count {
		if areTimes {
			c.count[t] = -1
		} else if c.count[t] < 0 {
			c.count[t] = shared
		}
	}
	return c
}

// read returns a sample's count, and its time of one type. A negative value comes out huge.
func (c *columns) read(values []uint64, typ int) (samples, nanos uint64) {
	time := func(t int) uint64 { return product(values[c.time[t]], c.scale[t]) }
	if c.count[typ] >= 0 {
		return values[c.count[typ]], time(typ)
	}
	return samplesTaken(max(time(0), time(1)), c.period), time(typ)
}

// samplesTaken returns the count that stands for a time.
func samplesTaken(nanos, period uint64) uint64 {
	if period <= 1 { // it stands for none, so the number of samples is not known
		return 0
	}
	return max((nanos+period/2)/period, min(nanos, 1))
}
