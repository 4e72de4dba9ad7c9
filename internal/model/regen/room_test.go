package regen_test

import (
	"slices"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

func TestFiltersOfKeysKeepToTheRoomAndChangeNoTrace(t *testing.T) {
	sources := fit(t, workload.Reference, model.Budget{}, true).sources
	// export also returns the most that the filters took between two traces.
	export := func(room int64) (ids []span.TraceID, most int64) {
		for _, s := range sources {
			s.Model.DropFilters()
			s.Model.DropSpare()
		}
		err := regen.Traces(t.Context(), sources, regen.Query{Room: func(int64) int64 { return room }}, func(tr *regen.Trace) error {
			var held int64
			for _, s := range sources {
				held += s.Model.FilterBytes()
			}
			ids, most = append(ids, tr.ID), max(most, held)
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return ids, most
	}
	want, ample := export(1 << 40)
	room := ample * 3 / 4
	got, tight := export(room)
	if !slices.Equal(got, want) {
		t.Errorf("with little room there are %d traces, and with much there are %d others", len(got), len(want))
	}
	if t.Log(tight, ample); tight == 0 || tight > room {
		t.Errorf("the filters took %d bytes of a room of %d, and %d with no limit", tight, room, ample)
	}
}
