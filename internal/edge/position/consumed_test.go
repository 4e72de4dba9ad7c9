package position

import (
	"testing"

	"tracefold/internal/base/codec"
	"tracefold/internal/link/coverage"
	"tracefold/internal/span/record"
)

// The first commit could read only partition 0 of a range, and the second took the rest.
func TestAModelThatDoesNotCountHidesNothingThroughTheNext(t *testing.T) {
	all, frame := record.AllPartitions(), ByteRange{"a", 0, 10}
	var zero record.PartitionSet
	zero.Add(0)
	for name, c := range map[string]struct {
		firstVoid, secondVoid, vague bool
		want                         [2]bool
	}{
		"both count":                     {want: [2]bool{true, true}},
		"the first does not":             {firstVoid: true, want: [2]bool{false, true}},
		"the second does not":            {secondVoid: true, want: [2]bool{true, false}},
		"the first may have taken more":  {vague: true, want: [2]bool{true, true}},
		"it may have and does not count": {vague: true, firstVoid: true},
	} {
		first := &Consumed{ID: "first", Void: c.firstVoid, Whole: []ByteRange{frame}, Tenures: []ConsumedBy{
			{Partitions: zero}, {Partitions: all.Without(zero), Unread: []ByteRange{frame}, Vague: c.vague},
		}}
		second := &Consumed{ID: "second", Void: c.secondVoid, Skipped: []coverage.ID{"first"}, Whole: []ByteRange{frame}, Tenures: []ConsumedBy{{Partitions: all}}}
		counted := Counted([]*Consumed{first, second}, frame, Schedule{})
		if got := [2]bool{counted(0, record.Label{}), counted(1, record.Label{})}; got != c.want {
			t.Errorf("%s: the two partitions are passed over: %v", name, got)
		}
	}
}

func TestARecordOfVersion5KeepsItsKey(t *testing.T) {
	var c, void Consumed
	if err := c.decode(codec.Format{Magic: "TFRR", Version: 5}.Wrap(nil, []byte(`{"window":60,"tenures":[{}]}`))); err != nil {
		t.Fatal(err)
	}
	if err := void.decode(format.WrapJSON(c)); err != nil || void.key() != "region/consumed/00000000000000000060" || !void.Tenures[0].Vague {
		t.Errorf("%+v is under %s: %v", void, void.key(), err)
	}
}
