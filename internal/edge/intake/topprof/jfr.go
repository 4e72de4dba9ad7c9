package topprof

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"

	"tracefold/internal/model/stacks"
)

// IsJFR reports whether data starts as a JFR recording does.
func IsJFR(data []byte) bool { return bytes.HasPrefix(data, []byte(jfrMagic)) }

// JFR converts the samples of CPU and wall time in a recording by the JDK or by async-profiler. labels is what Pyroscope's
// agent sends beside it, or nil. period is the time of a sample if the recording does not say, or 0 for the default.
// A recording without such samples gives stacks.ErrNotCPU.
func JFR(data, labels []byte, period time.Duration) ([]byte, error) {
	r := newRecording(labels, period)
	for first := true; (first || len(data) > 0) && r.err == nil; first = false {
		data = data[len(r.readNext(data)):]
	}
	switch {
	case r.err != nil:
		return nil, r.err
	case len(r.samples) == 0 && r.unread != "":
		return nil, fmt.Errorf("the recording's only samples are %s, which tracefold cannot read: record jdk.ExecutionSample", r.unread)
	case len(r.samples) == 0:
		return nil, stacks.ErrNotCPU
	}
	return r.finish(), r.err
}

// JFRChunks is JFR for each chunk by itself. It calls fn with the chunk and its pprof, which is nil if it has no samples of time, until fn fails.
func JFRChunks(data, labels []byte, period time.Duration, fn func(chunk, pprof []byte) error) error {
	r := newRecording(labels, period)
	for room := 2 * MaxBytes; len(data) > 0 && r.err == nil; {
		chunk := r.readNext(data)
		var pprof []byte
		if len(r.samples) > 0 {
			pprof = r.finish()
		}
		if room -= len(pprof); room < 0 { // each may repeat the labels
			r.fail(errTooLarge)
		}
		if r.err == nil {
			r.fail(fn(chunk, pprof))
		}
		data, r.writer, r.read = data[len(chunk):], newWriter(r.failure, r.buf), read{}
	}
	return r.err
}

// CountChunks returns the number of chunks in a recording that JFR has taken.
func CountChunks(data []byte) (n int) {
	for r := newRecording(nil, 0); len(data) > 0 && r.err == nil; n++ {
		data = data[len(r.cutChunk(data).data):]
	}
	return n
}

func newRecording(labels []byte, period time.Duration) *recording {
	r := &recording{writer: newWriter(new(failure), nil), period: cmp.Or(period, stacks.DefaultPeriod)}
	r.readLabels(labels)
	return r
}

// readNext reads the chunk at the start of data, and returns it.
func (r *recording) readNext(data []byte) []byte {
	c := r.cutChunk(data)
	if r.err == nil {
		began := binary.BigEndian.Uint64(data[32:])
		r.start, r.end = min(cmp.Or(r.start, began), began), max(r.end, began+binary.BigEndian.Uint64(data[40:]))
		r.readChunk(c)
	}
	return c.data
}

// finish returns the pprof of what has been read.
func (r *recording) finish() []byte {
	r.writeSamples()
	return appendNumbers(r.buf, pprofTime, r.start, r.end-r.start)
}

// The types of time.
const (
	cpu = iota
	wall
)

type recording struct {
	*writer
	period time.Duration
	settings

	labelTexts map[uint64][]byte
	contexts   map[uint64]uint64 // the text of each one's operation

	read
}

// read is what some chunks have.
type read struct {
	start, end uint64
	samples    []jfrSample
	frames     int
	has        [2]bool // by type of time
	unread     string  // a class of samples that was passed over
}

// settings is how the profiler was set up. It holds until a chunk says otherwise.
type settings struct {
	event   string           // async-profiler's, or "" for the JDK
	periods [2]time.Duration // of the event and of a second, wall-clock sampler; 0 if not stated
	hasWall bool             // there is such a second sampler
}

type jfrSample struct {
	locations     []byte
	operation     uint64
	counts, nanos [2]uint64 // by type of time
}

// readLabels finds the operations in a LabelsSnapshot:
//
//	LabelsSnapshot { map<int64, Context> contexts = 1; map<int64, string> strings = 2 }
//	Context        { map<int64, int64> labels = 1 }
func (r *recording) readLabels(snapshot []byte) {
	p := protobuf{r.failure, "labels of a JFR recording"}
	r.labelTexts, r.contexts = map[uint64][]byte{}, map[uint64]uint64{}
	for entry := range p.messages(snapshot, 2) {
		f := p.firstFields(entry)
		if r.labelTexts[f[1].number] = f[2].bytes; len(r.labelTexts) > stacks.MaxStacks {
			r.fail(errTooMany)
		}
	}
	for entry := range p.messages(snapshot, 1) {
		context := p.firstFields(entry)
		for label := range p.messages(context[2].bytes, 1) {
			if f := p.firstFields(label); namesOperation(r.labelTexts[f[1].number]) {
				r.contexts[context[1].number] = f[2].number
			}
		}
	}
}

func (r *recording) cutChunk(data []byte) *chunk {
	c := &chunk{failure: r.failure}
	switch {
	case !IsJFR(data):
		c.malformed(`a chunk does not start with "FLR"`)
	case len(data) < chunkHeaderSize || binary.BigEndian.Uint64(data[8:]) > uint64(len(data)):
		c.malformed("it is cut short")
	case binary.BigEndian.Uint16(data[4:]) != 2:
		c.fail(errors.New("the JFR recording is not of format 2, which OpenJDK and async-profiler write"))
	default:
		c.data = data[:max(binary.BigEndian.Uint64(data[8:]), chunkHeaderSize)]
		c.steps = 32 * len(c.data)
	}
	return c
}

// readChunk takes three passes, since constants and settings may come after the events that need them.
func (r *recording) readChunk(c *chunk) {
	c.readMetadata()
	c.events(func(typ uint64) {
		if typ == checkpointEvent {
			c.readCheckpoint()
		}
	})
	eventsOf := func(fn func(value), names ...string) {
		wanted := map[uint64]*member{}
		for id, class := range c.classes {
			if slices.Contains(names, class.name) {
				wanted[id] = &member{class: class}
			}
		}
		c.events(func(typ uint64) {
			if m := wanted[typ]; m != nil {
				fn(value{m, c.at})
			}
		})
	}
	eventsOf(func(v value) { r.readSetting(c, v) }, "jdk.ActiveSetting")
	s := sampler{r, c, map[uint64]string{}, map[uint64]uint64{}, map[uint64][]byte{}, map[[2]uint64]int{}}
	eventsOf(s.read, executionSample, wallClockSample, "jdk.CPUTimeSample", "datadog.ExecutionSample", "datadog.MethodSample")
}

const (
	executionSample = "jdk.ExecutionSample"
	wallClockSample = "profiler.WallClockSample"
)

func (s *settings) readSetting(c *chunk, setting value) {
	name := c.text(c.get(setting, "name"))
	if name == "event" {
		s.event = c.text(c.get(setting, "value"))
	}
	if of := c.classes[c.number(c.get(setting, "id"))]; of == nil || of.name != executionSample {
		return
	}
	text := c.text(c.get(setting, "value"))
	nanos, _ := strconv.ParseUint(text, 10, 63)
	switch name {
	case "period": // the JDK's, such as "20 ms"
		if d, _ := time.ParseDuration(strings.ReplaceAll(text, " ", "")); d > 0 {
			s.periods[cpu] = d
		}
	case "interval":
		s.periods[cpu] = time.Duration(nanos)
	case "wall":
		s.periods[wall], s.hasWall = time.Duration(nanos), true
	}
}

// cpuEvents are async-profiler's names for CPU time. It can also sample cache misses and the like.
var cpuEvents = []string{"", "cpu", "itimer", "ctimer", "cpu-clock"}

// weigh returns how much CPU and wall time one sample stands for, given its thread's state.
func (r *recording) weigh(class, state string) (times [2]time.Duration) {
	const secondSamplersDefault = 50 * time.Millisecond
	period := cmp.Or(r.periods[cpu], r.period)
	switch {
	case r.event == "wall": // as in Pyroscope, the threads that were running give the CPU time
		if times[wall] = cmp.Or(r.periods[wall], period); state != "STATE_SLEEPING" {
			times[cpu] = times[wall]
		}
	case class == wallClockSample || r.hasWall && state != "STATE_DEFAULT":
		times[wall] = cmp.Or(r.periods[wall], secondSamplersDefault)
	case state != "STATE_SLEEPING" && slices.Contains(cpuEvents, r.event):
		times[cpu] = period
	}
	return times
}

// sampler adds a chunk's samples to a recording. Its maps go by the chunk's keys, which the next chunk may use for other things.
type sampler struct {
	*recording
	c         *chunk
	states    map[uint64]string
	locations map[uint64]uint64 // by method
	stacks    map[uint64][]byte
	places    map[[2]uint64]int // in samples, by stack and operation
}

func (s *sampler) read(event value) {
	c, count := s.c, uint64(1)
	switch event.class.name {
	case executionSample:
	case wallClockSample:
		count = c.number(c.get(event, "samples"))
	default:
		s.unread = event.class.name
		return
	}
	state := c.get(event, "state")
	times := s.weigh(event.class.name, once(s.states, c.number(state), func() string { return c.text(c.get(state, "name")) }))
	if times == [2]time.Duration{} {
		return
	}
	var operation uint64
	if len(s.labelTexts) > 0 {
		operation = cmp.Or(c.number(c.get(event, "spanName")), s.contexts[c.number(c.get(event, "contextId"))])
	}
	stack := c.get(event, "stackTrace")
	place := once(s.places, [2]uint64{c.number(stack), operation}, func() int {
		sample := jfrSample{locations: once(s.stacks, c.number(stack), func() []byte { return s.readStack(stack) })}
		if operation != 0 {
			sample.operation = s.operation(s.labelTexts[operation])
		}
		if s.samples = append(s.samples, sample); len(s.samples) > stacks.MaxStacks {
			s.fail(errTooMany)
		}
		return len(s.samples) - 1
	})
	for typ, each := range times {
		if each > 0 {
			sample := &s.samples[place]
			over, nanos := bits.Mul64(count, uint64(each))
			if over > 0 {
				nanos = stacks.Full // which is refused
			}
			sample.counts[typ], sample.nanos[typ], s.has[typ] = stacks.Plus(sample.counts[typ], count), stacks.Plus(sample.nanos[typ], nanos), true
		}
	}
}

func (s *sampler) readStack(stack value) (locations []byte) {
	s.c.each(s.c.get(stack, "frames"), func(frame value) {
		method := s.c.get(frame, "method")
		locations = binary.AppendUvarint(locations, once(s.locations, s.c.number(method), func() uint64 {
			function := s.entry(pprofFunction, nil, s.text(s.c.methodName(method)))
			return s.entry(pprofLocation, appendLine(nil, function, 0))
		}))
	})
	if s.frames += len(locations); s.frames > MaxBytes {
		s.fail(errTooLarge)
	}
	return locations
}

// methodName is as Pyroscope and async-profiler write it: java/lang/Thread.run.
func (c *chunk) methodName(method value) string {
	name, class := c.text(c.get(method, "name")), c.text(c.get(c.get(method, "type"), "name"))
	if class == "" {
		return cmp.Or(name, "[unknown]")
	}
	if base, _, isHidden := strings.Cut(class, "+0x"); isHidden { // the JDK adds an address and a hash, which differ in each process
		class = base + "/0x0"
	}
	return class + "." + name
}

// writeSamples gives each type of time that occurs a column of counts and one of nanoseconds.
func (r *recording) writeSamples() {
	for typ, name := range [2]string{stacks.CPU, stacks.Wall} {
		if r.has[typ] {
			r.valueType(pprofSampleType, r.text(name), r.text("count"))
			r.valueType(pprofSampleType, r.text(name), r.text("nanoseconds"))
		}
	}
	for i := 0; i < len(r.samples) && r.err == nil; i++ {
		s, values := &r.samples[i], make([]uint64, 0, 4)
		for typ, has := range r.has {
			if has {
				values = append(values, s.counts[typ], s.nanos[typ])
			}
		}
		r.sample(s.locations, s.operation, values...)
	}
}
