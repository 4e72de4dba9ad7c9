package intake

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/pprof/profile"

	"tracefold/internal/model/stacks"
)

// D35+: the sender gives up just as the decoding of its request begins.
func TestCostlyDecodingEndsOnceItsSenderHasGivenUp(t *testing.T) {
	p := must(profile.ParseData(cpuProfile(1e9)))
	p.Location[0].Line = slices.Repeat(p.Location[0].Line, 512)
	p.Sample[0].Location = slices.Repeat(p.Location, 511)
	var deep bytes.Buffer
	must(0, p.Write(&deep))
	s := New(Config{}, newMemorySink())
	for name, decode := range map[string]func(*call) error{
		"a profile": func(c *call) error {
			return (&gathered{call: c}).add(upload{data: deep.Bytes(), compact: stacks.Compact, scopes: []uint64{1}})
		},
		"JSON": func(c *call) error {
			c.turn.since = time.Now().Add(-2 * longTurn)
			_, err := s.jsonTraces(c, []byte(`{"resourceSpans":[`+strings.Repeat(`{"schemaUrl":"a"},`, 20_000)+`{}]}`))
			return err
		},
	} {
		ctx, giveUp := context.WithCancel(t.Context())
		c := must(s.open(0))
		err := s.spans.run(ctx, func(turn *turn) error {
			giveUp()
			c.turn, turn.since = turn, time.Now().Add(time.Hour)
			return decode(c)
		})
		if r, ok := errors.AsType[*refusal](err); !ok || r.reason != unavailable {
			t.Errorf("%s ended with %v", name, err)
		}
		giveUp()
		c.release()
	}
}
