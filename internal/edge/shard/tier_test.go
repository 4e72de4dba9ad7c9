package shard

import (
	"encoding/binary"
	"fmt"
	"testing"

	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// byRank returns a trace whose rank is in the lower half, and one in the upper.
func byRank() (low, high uint64) {
	for n := uint64(1); low == 0 || high == 0; n++ {
		var id span.TraceID
		if binary.BigEndian.PutUint64(id[8:], n); record.Rank(id) < record.Ranks/2 {
			low = n
		} else {
			high = n
		}
	}
	return low, high
}

func TestAChangeOfTheShareCutsNoTrace(t *testing.T) {
	low, high := byRank()
	for _, shares := range [][2]int{{0, record.Ranks / 2}, {record.Ranks, record.Ranks / 2}} {
		r := newRig(t)
		r.countedOnly = shares[0]
		r.at(1, sent{low, 2, 1, 1}, sent{high, 2, 1, 1})
		r.countedOnly = shares[1]
		r.at(5, sent{low, 1, 0, 5}, sent{high, 1, 0, 5})
		r.at(30)
		r.want(fmt.Sprintf("w0:t%d:2", high), fmt.Sprintf("w0:t%d:2 counted", low))
	}
}

func TestAResendIsFoundAcrossTheTiers(t *testing.T) {
	for first, then := range map[int]int{0: record.Ranks, record.Ranks: 0} {
		r := newRig(t)
		r.countedOnly = first
		r.at(1, sent{1, 1, 0, 1})
		r.at(20)
		r.countedOnly, r.passed = then, nil
		r.at(21, sent{1, 1, 0, 1})
		r.at(100, sent{1, 1, 0, 1}) // after the seal
		r.at(200)
		r.want()
	}
}

// W504: a wrapper may end long after the attempts that are nested in it.
func TestACountedTraceWaitsForAParentAsAWholeOneDoes(t *testing.T) {
	r := newRig(t)
	r.countedOnly = record.Ranks
	r.at(1, sent{1, 2, 1, 1})
	r.at(13)
	r.at(20, sent{1, 1, 0, 20})
	r.at(32)
	r.want("w0:t1:2 counted")
}

func TestCountedTracesGiveWayBeforeAWholeOneIsCut(t *testing.T) {
	low, high := byRank()
	r := newRig(t)
	r.countedOnly = record.Ranks / 2
	r.at(1, sent{high, 2, 1, 1})
	r.a.budget = 3 * r.a.pending.bytes() / 2
	r.at(2, sent{low, 2, 1, 2})
	r.at(3, sent{high, 1, 0, 3})
	r.at(30)
	r.want(fmt.Sprintf("w0:t%d:1 counted", low), fmt.Sprintf("w0:t%d:2", high))
}

// Intake learns of a change a moment after the log position that has it, and a range may be read again long after.
func TestATraceWithASlimSpanIsNeverTakenForWhole(t *testing.T) {
	r := newRig(t)
	r.slim = true
	r.at(1, sent{1, 2, 1, 1}, sent{2, 2, 1, 1})
	r.slim = false
	r.at(2, sent{1, 1, 0, 2}, sent{3, 1, 0, 2})
	r.at(30)
	r.want("w0:t3:1", "w0:t1:2 counted")
	r.at(81)
	r.want("w0:t2:1 counted")
}
