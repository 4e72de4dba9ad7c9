package model_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/tools/workload"
)

// The stages at which the model's bytes cross the network.
const (
	stagePart = iota
	stageOffer
	stagePlan
	stageBody
	stageFile
	stages
)

// tinyParts has a little of everything: fragments, anchors, claims and several windows.
func tinyParts() [model.Ranges][]byte {
	f, n := model.NewFitter(model.Config{CrossRegion: true}), 0
	for t := range workload.New(small(workload.Messy)).Traces(0, epoch.Add(-20*time.Millisecond), epoch.Add(time.Second)) {
		f.AddTrace(t.ID, t.Spans[:(len(t.Spans)+1)/2])
		f.AddTrace(t.ID, t.Spans[(len(t.Spans)+1)/2:])
		if n++; n == 25 {
			break
		}
	}
	return f.Seal()
}

// damage changes the longest of some messages, and gives it a valid checksum again.
func damage(messages [][]byte, at uint32, patch []byte) {
	i := 0
	for j := range messages {
		if len(messages[j]) > len(messages[i]) {
			i = j
		}
	}
	b := messages[i]
	body := slices.Clone(b[5 : len(b)-4])
	copy(body[int(at)%len(body):], patch)
	messages[i] = codec.Format{Magic: string(b[:4]), Version: b[4]}.Wrap(nil, body)
}

// runDamaged runs the whole path with the bytes of one stage changed. It may fail, but not crash or hang.
func runDamaged(parts [model.Ranges][]byte, stage uint8, hard uint16, at uint32, patch []byte) error {
	change := func(now uint8, messages [][]byte) {
		if stage%stages == now {
			damage(messages, at, patch)
		}
	}
	change(stagePart, parts[:])
	var mergers []*model.Merger
	var offers, reports [][]byte
	var bodies []model.Body
	for _, part := range parts {
		if part != nil {
			m := model.NewMerger(model.Config{})
			if err := m.Add(part); err != nil {
				return err
			}
			mergers, offers = append(mergers, m), append(offers, m.Offer())
		}
	}
	change(stageOffer, offers)
	plan, err := model.Plan(offers, model.Budget{Hard: int64(hard)})
	if err != nil {
		return err
	}
	plans := [][]byte{plan}
	change(stagePlan, plans)
	for _, m := range mergers {
		body, err := m.Encode(plans[0])
		if err != nil {
			return err
		}
		bodies, reports = append(bodies, body), append(reports, body.Report)
	}
	change(stageBody, reports)
	for i := range bodies {
		bodies[i].Report = reports[i]
	}
	file, _, err := model.Assemble(model.Config{}, bodies)
	if err != nil {
		return err
	}
	if stage%stages == stageFile {
		copy(file[int(at)%len(file):], patch)
		model.Reseal(file)
	}
	return readAll(file)
}

func readAll(file []byte) error {
	m, err := model.Open(file)
	if err != nil {
		return err
	}
	_, err = m.Usage()
	spans := 0
	return errors.Join(err, m.Sums(func(model.Sum) {}), m.Edges(func(model.Edge) {}),
		regen.Traces(context.Background(), []regen.Source{{Model: m}}, regen.Query{}, func(t *regen.Trace) error {
			if spans += len(t.Spans); spans > 100_000 {
				return errors.New("far more spans than were fitted")
			}
			return nil
		}))
}

func FuzzDamagedStages(f *testing.F) {
	parts, rng := tinyParts(), rand.New(rand.NewPCG(1, 2))
	if err := runDamaged(parts, 0, 0, 0, nil); err != nil {
		f.Fatal(err)
	}
	for i := range 50 {
		f.Add(uint8(i), uint16(i%2*rng.IntN(9000)), rng.Uint32(), []byte{byte(rng.Uint32())})
	}
	f.Fuzz(func(_ *testing.T, stage uint8, hard uint16, at uint32, patch []byte) {
		_ = runDamaged(parts, stage, hard, at, patch)
	})
}

func TestEveryDamagedByteIsNoticed(t *testing.T) {
	_, file := finish(t, model.Config{}, model.Budget{}, tinyParts())
	for at := 0; at < len(file); at += 1 + at/50 {
		changed := slices.Clone(file)
		changed[at] ^= 0x10
		for _, damaged := range [][]byte{changed, file[:at]} {
			if _, err := model.Open(damaged); !errors.Is(err, codec.ErrCorrupt) {
				t.Fatalf("damage at byte %d of %d: %v", at, len(file), err)
			}
		}
	}
}

func TestOpenAtReadsLittleAndRetries(t *testing.T) {
	parts, _ := shards(model.Config{}, small(workload.Reference), 2)
	_, file := finish(t, model.Config{}, model.Budget{}, parts...)
	var read atomic.Int64
	var away atomic.Bool
	failure := errors.New("the holders are away")
	m, err := model.OpenAt(int64(len(file)), func(offset, n int64) ([]byte, error) {
		if read.Add(n); away.Load() {
			return nil, failure
		}
		return file[offset : offset+n], nil
	})
	if err != nil || read.Load() > int64(len(file))/20 {
		t.Fatalf("read %d of %d bytes: %v", read.Load(), len(file), err)
	}
	away.Store(true)
	if err := m.Sums(func(model.Sum) {}); !errors.Is(err, failure) {
		t.Errorf("got %v", err)
	}
	if away.Store(false); len(sums(t, m)) == 0 {
		t.Error("no sums after the failure passed")
	}
}
