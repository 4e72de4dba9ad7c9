package shard

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"tracefold/internal/edge/position"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// label spells out that of a run with only s, since stored choices depend on it.
func (s sent) label() record.Label {
	trace, end := xxh3.Hash(binary.BigEndian.AppendUint64(make([]byte, 8), s.trace)), epoch+s.end*second
	own, _ := binary.Append(nil, binary.LittleEndian, []uint64{trace, s.id, uint64(end)})
	return record.Label{Trace: trace, Own: xxh3.Hash(own), End: end}
}

// Traces straddle the window's end, come late, have bad clocks, get more spans after they were passed on, or go early for lack of memory.
// With little room for the choice, the window must take all of them.
func TestAChoiceSaysExactlyWhatAWindowTook(t *testing.T) {
	const little = 16
	for _, c := range []struct{ budget, room int }{{1 << 30, mostChoiceBytes}, {150_000, mostChoiceBytes}, {40_000, mostChoiceBytes}, {1 << 30, little}, {40_000, little}} {
		budget := c.budget
		r, random := newRig(t), rand.New(rand.NewPCG(1, uint64(budget)))
		r.a.budget = budget
		var inGrace []sent
		profiles := map[uint64]int64{}
		for now := int64(40); now < 80; now++ {
			var spans []sent
			for _, n := range random.Perm(300)[:40] {
				s := sent{trace: uint64(now)*20 + uint64(n), id: random.Uint64(), end: now + []int64{0, 0, 0, -1, -3, 3, -25, 4000, -100_000}[random.IntN(9)]}
				if n < 30 {
					s.trace = uint64(1 + n)
				}
				spans = append(spans, s)
			}
			if r.at(now, spans...); now >= 60 {
				inGrace, profiles[uint64(now)] = append(inGrace, spans...), now-random.Int64N(15)
				r.addProfile(uint64(now), epoch+profiles[uint64(now)]*second, fmt.Append(nil, "p", now))
			}
		}
		r.a.finish()
		choice := r.a.takeChoice(c.room)
		end, taken := epoch+60*second, 0
		for _, s := range inGrace {
			passed := slices.ContainsFunc(r.spans, func(p span.Skeleton) bool { return p.ID == s.id })
			if choice.Has(s.label(), end) != passed {
				t.Fatalf("budget %d: %+v was passed on: %v, but the choice says otherwise", budget, s, passed)
			}
			if passed {
				taken++
			}
		}
		if taken == 0 || (taken == len(inGrace)) != (c.room == little) || choice.Bytes() > c.room {
			t.Errorf("%+v: the window took %d of %d, and says so in %d bytes", c, taken, len(inGrace), choice.Bytes())
		}
		for identity, ends := range profiles {
			if choice.Has(record.ProfileLabel(identity, epoch+ends*second), end) != slices.Contains(r.passed, fmt.Sprintf("w0:p%d@%d", identity, ends)) {
				t.Errorf("budget %d: the choice is wrong about profile %d", budget, identity)
			}
		}
	}
}

// The second copies come after the window's deadline, and the run's has a further span. Trace 2 and profile 2 are for the next window.
func TestAWindowTakesBothCopiesOfWhatWasResentInItsGrace(t *testing.T) {
	r, resent, later := newRig(t), sent{1, 1, 0, 59}, sent{2, 1, 0, 70}
	r.at(61, resent)
	r.addProfile(1, epoch+59*second, []byte("p1"))
	r.at(75, resent, sent{1, 2, 1, 60}, later)
	r.addProfile(1, epoch+59*second, []byte("p1"))
	r.addProfile(2, epoch+70*second, []byte("p2"))
	r.a.finish()
	choice, end := r.a.takeChoice(mostChoiceBytes), epoch+60*second
	r.want("w0:p1@59", "w0:t1:1", "w0:t1:1")
	got := [...]bool{
		choice.Has(resent.label(), end), choice.Has(record.ProfileLabel(1, epoch+59*second), end),
		choice.Has(later.label(), end), choice.Has(record.ProfileLabel(2, epoch+70*second), end),
	}
	if got != [...]bool{true, true, false, false} {
		t.Errorf("the choice has the resent run and profile, and the later ones: %v", got)
	}
	r.at(100)
	r.want("w1:p2@70", "w1:t2:1")
}

// One tenure could not read part of a segment, so all read it again. Only that tenure's partitions are left to count there.
func TestOnlyWhatACommitReadIsPassedOver(t *testing.T) {
	var first, second record.PartitionSet
	first.Add(0)
	second.Add(1)
	records := []*position.Consumed{{
		Whole: []position.ByteRange{{Segment: "a", From: 10, To: 50}}, Partly: []position.ByteRange{{Segment: "a", From: 50, To: 60}},
		Tenures: []position.ConsumedBy{{Partitions: first}, {Partitions: second, Unread: []position.ByteRange{{Segment: "a", From: 20, To: 30}}}},
	}}
	var got []string
	for _, piece := range divide([]position.Range{{Segment: "a", To: 70}, {Segment: "b", To: 70}}, records) {
		text := fmt.Sprint(piece.Segment, piece.From, "-", piece.To)
		if omit := position.Counted(records, piece.Stretch(), position.Schedule{}); omit != nil {
			text += fmt.Sprint(" ", omit(0, record.Label{}), omit(1, record.Label{}), omit(2, record.Label{}))
		}
		got = append(got, text)
	}
	want := []string{"a0-10", "a10-20 true true false", "a20-30 true false false", "a30-50 true true false", "a50-60 false false false", "a60-70", "b0-70"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
