package stacks

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// ParseFolded reduces a profile in folded text: one stack a line, as frames
// from the root with semicolons between them, then a space and a count of samples.
func ParseFolded(folded []byte, meta Meta) (Compacted, error) {
	return compactBlanked(readFolded, folded, meta)
}

func readFolded(folded []byte, meta Meta, blanker *blanker) (Compacted, error) {
	if bytes.HasPrefix(folded, []byte("\xff\xfe")) || bytes.HasPrefix(folded, []byte("\xfe\xff")) {
		return Compacted{}, fmt.Errorf("folded stacks must be UTF-8, and these are UTF-16")
	}
	typ := timeType(cmp.Or(meta.Type, CPU))
	if typ < 0 || isOtherUnit(meta.Units) {
		return Compacted{}, ErrNotCPU
	}
	unit := nanosPer[meta.Units]
	b := newBuilder()
	defer b.release()
	var frames []uint32
	numbers, commands := map[string]uint32{}, map[string]string{}
	number, stacks, framesLeft := 0, 0, MaxFrames
	for line := range strings.Lines(strings.TrimPrefix(string(folded), "\uFEFF")) {
		number++
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		space := strings.LastIndexAny(line, " \t")
		count, err := strconv.ParseUint(line[space+1:], 10, 64)
		if err != nil {
			return Compacted{}, fmt.Errorf("line %d of the folded stacks does not end in a count of samples", number)
		}
		if stacks++; stacks > MaxStacks {
			return Compacted{}, errTooManyStacks
		}
		frames = frames[:0]
		stack := blankCommandLines(strings.TrimSpace(line[:space+1]), blanker, commands)
		for name := range strings.SplitSeq(stack, ";") {
			if name == "" {
				continue
			}
			if framesLeft--; framesLeft < 0 {
				return Compacted{}, errTooManyFrames
			}
			fn, known := numbers[name]
			if !known {
				fn = b.name(Normalize(blanker.blank(name)))
				numbers[name] = fn
			}
			frames = append(frames, fn)
		}
		slices.Reverse(frames)
		nanos := product(count, cmp.Or(unit, meta.period()))
		if unit > 0 {
			count = samplesTaken(nanos, meta.period())
		}
		if err := b.addStack(frames, count, nanos); err != nil {
			return Compacted{}, err
		}
	}
	var rec record
	rec.begin(meta, 0)
	rec.add(typeNames[typ], Both, b)
	return rec.finish(), nil
}

// blankCommandLines blanks the frames of processes at the root of a stack. A semicolon in a command line parts it into
// frames, in which a credential may no longer look like one, so they are read together. known has the earlier results.
func blankCommandLines(stack string, b *blanker, known map[string]string) string {
	if !strings.HasPrefix(stack, processFrame) {
		return stack
	}
	commands := stack[:strings.LastIndexByte(stack, '"')+1]
	clean, ok := known[commands]
	if !ok {
		const between = `";` + processFrame
		each := strings.Split(commands, between)
		for i, frame := range each {
			if i > 0 {
				frame = processFrame + frame
			}
			each[i] = b.blank(frame)
		}
		clean = strings.Join(each, `";`)
		known[commands] = clean
	}
	if clean == commands {
		return stack
	}
	return clean + stack[len(commands):]
}
