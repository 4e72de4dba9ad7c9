package querytest

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
)

// Flow is requests of one kind, with the calls that each makes in turn.
type Flow struct {
	Service, Operation string
	Kind               span.Kind     // a server by default
	PerSecond          float64       // at the top
	Takes              time.Duration // by itself, give or take a tenth
	Failing            float64       // a share
	Attrs              map[string]string
	Calls              []Flow
	Region             string // in which it and its calls run, for MinuteIn
	// A flow with a Stack is no spans, but so many Cores of profile. Frames have semicolons between them.
	Stack, Version string
	Cores          float64
}

// Script gives the flows at a time, in minutes from its start.
type Script func(minute float64) []Flow

// Minute returns a window of a script that began at start. The name seeds its chance.
func (script Script) Minute(t testing.TB, name string, start time.Time, minute int) spool.Window {
	t.Helper()
	return script.MinuteIn(t, "", name, start, minute)
}

// MinuteIn is Minute for the flows of one region. With the same name, all regions' parts of a trace fit together.
func (script Script) MinuteIn(t testing.TB, region, name string, start time.Time, minute int) spool.Window {
	t.Helper()
	cfg := model.Config{Window: time.Minute, CrossRegion: true}
	p := player{region: region, Rand: rand.New(rand.NewPCG(xxh3.HashString(name), uint64(minute))), Fitter: model.NewFitter(cfg)}
	start = start.Add(time.Duration(minute) * time.Minute)
	for second := range 60 {
		end := start.Add(time.Duration(second)*time.Second + time.Second/2).UnixNano()
		for _, f := range script(float64(minute) + float64(second)/60) {
			if err := p.play(f, end); err != nil {
				t.Fatal(err)
			}
		}
	}
	file, err := model.Finish(cfg, model.Budget{}, p.Seal())
	if err != nil {
		t.Fatal(err)
	}
	return spool.Window{Start: start, Model: file}
}

// Play delivers the minutes [from, to) of a script that began at start.
func (c *Center) Play(region string, start time.Time, from, to int, script Script) {
	c.t.Helper()
	for minute := from; minute < to; minute++ {
		c.Deliver(region, script.Minute(c.t, region, start, minute))
	}
}

// Outage delivers the minutes [from, to) as a region does that was down for them.
func (c *Center) Outage(region string, start time.Time, from, to int) {
	c.t.Helper()
	for minute := from; minute < to; minute++ {
		w := Script(func(float64) []Flow { return nil }).Minute(c.t, region, start, minute)
		w.Notes = []spool.Note{{Reason: "the region was down for 60 s", From: w.Start, To: w.Start.Add(time.Minute)}}
		c.Deliver(region, w)
	}
}

type player struct {
	*rand.Rand
	*model.Fitter
	region string
	spans  []span.Span
}

var noResource = span.NewResource(nil)

// play adds a second of a flow.
func (p *player) play(f Flow, end int64) error {
	if f.Stack != "" {
		folded := fmt.Sprintf("%s %d", strings.TrimSpace(f.Stack), int(100*f.Cores+p.Float64()))
		c, err := stacks.ParseFolded([]byte(folded), stacks.Meta{Labels: map[string]string{"service_name": f.Service, "version": f.Version}})
		if err != nil {
			return err
		}
		return p.AddProfile(c.Body, end)
	}
	for range int(f.PerSecond + p.Float64()) {
		p.spans = nil
		p.add(f, 0, end)
		var id span.TraceID
		binary.BigEndian.PutUint64(id[8:], p.Uint64())
		if len(p.spans) > 0 {
			p.AddTrace(id, p.spans)
		}
	}
	return nil
}

// add adds a span and those below it, from the end backwards, and returns its start.
func (p *player) add(f Flow, parent uint64, end int64) int64 {
	s := span.Span{ID: p.Uint64(), Parent: parent, Start: end, End: end, Op: span.NewOp(f.Service, f.Operation, cmp.Or(f.Kind, span.KindServer)), Resource: noResource}
	for i := range f.Calls {
		call := f.Calls[len(f.Calls)-1-i]
		call.Region = cmp.Or(call.Region, f.Region)
		s.Start = p.add(call, s.ID, s.Start)
	}
	s.Start -= int64(float64(f.Takes) * math.Exp(p.NormFloat64()/10))
	if p.Float64() < f.Failing {
		s.Status = span.StatusError
	}
	for key, value := range f.Attrs {
		s.Attrs = append(s.Attrs, span.Attr{Pair: span.NewPair(key, span.TypeString, value)})
	}
	if f.Region == p.region {
		s.Derive()
		p.spans = append(p.spans, s)
	}
	return s.Start
}
