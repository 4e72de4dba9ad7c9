package main

import (
	"strings"
	"testing"
	"time"
)

func TestAPhaseBeginsWhenItsRegionHasFinishedTheLast(t *testing.T) {
	const window = "window=2027-01-10T07:00:00.000Z"
	start := time.Date(2027, 1, 10, 7, 0, 0, 0, time.UTC)
	// A machine computes for the given share of every second.
	node := func(name string, computing float64, log ...string) *machine {
		m := &machine{name: name}
		for s := range 200 {
			m.samples = append(m.samples, sample{At: start.Add(time.Duration(s) * time.Second), use: use{User: computing * float64(s), Idle: (1 - computing) * float64(s)}})
		}
		for _, line := range log {
			e, ok := parseEvent("2027/01/10 07:01:30 INFO " + line)
			if !ok {
				t.Fatal("not read:", line)
			}
			m.events = append(m.events, e)
		}
		return m
	}
	c := tableCommand{From: start.Unix(), Windows: 1, Window: time.Minute, Grace: 20 * time.Second}
	var out strings.Builder
	c.printPhases(&out, []*machine{
		node("r1-edge-1", 1, "Sealed a shard "+window+" tenure=1 age=1m21s", "Sealed a shard "+window+" tenure=2 age=1m22s"),
		node("r1-edge-2", 0.5, "Sealed a shard "+window+" tenure=3 age=1m24s", "Committed a window "+window+" age=1m30s"),
		node("center-1", 0.25, "Took a delivery region=r1 "+window+" apply=2s age=1m42s", "Took a delivery region=r1 window=2027-01-10T07:01:00.000Z apply=9s age=2m"),
	})
	for _, want := range []string{
		"| Shards seal | 2 | 82.0, 84.0, 84.0 | 2.0, 4.0, 4.0 | 67% |",
		"| The leader checks and commits | 1 | 90.0, 90.0, 90.0 | 6.0, 6.0, 6.0 | 50% |",
		"prepares it | 1 | 100.0, 100.0, 100.0 | 10.0, 10.0, 10.0 | 25% |",
		"| That node applies it | 1 | 102.0, 102.0, 102.0 | 2.0, 2.0, 2.0 | 25% |",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in\n%s", want, out.String())
		}
	}
}
