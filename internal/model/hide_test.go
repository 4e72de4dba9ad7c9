package model_test

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

func TestAModelOfAnyVersionHidesSomeKeysAndKeepsAllElse(t *testing.T) {
	parts, _ := shards(model.Config{}, small(workload.Fleet), 2)
	_, today := finish(t, model.Config{}, model.Budget{}, parts...)
	m, err := model.Open(today)
	if err != nil {
		t.Fatal(err)
	}
	queryIndex, err := m.QueryIndex()
	if err != nil {
		t.Fatal(err)
	}
	files := map[string][]byte{"today's, as the center stores it": slices.Concat(today, queryIndex)}
	for _, release := range []string{"frozen", "frozen-2416ff7", "frozen-732badbd"} {
		if files[release], err = os.ReadFile("../../test/testdata/" + release + "/file.model"); err != nil {
			t.Fatal(err)
		}
	}
	dropped := span.Dropped{"tenant.id": {}, "k8s.pod.name": {}, "service.version": time.Unix(1, 0)}
	for name, file := range files {
		want, got := census(t, file), censusHiding(t, file, dropped)
		before := len(want)
		maps.DeleteFunc(want, func(k [2]string, _ uint64) bool { _, ok := dropped[k[0]]; return ok })
		hadNone := len(want) == before
		maps.DeleteFunc(got, func(k [2]string, _ uint64) bool {
			return strings.HasPrefix(k[0], "tracefold.dropped.") || k[0] == "service.version" && (k[1] == stacks.DroppedVersion || k[1] == "")
		})
		if name == "frozen" { // it assigns a service's values out to its operations, so only the set of them is fixed
			want, got = byValue(want), byValue(got)
		}
		if hadNone || !maps.Equal(got, want) {
			t.Errorf("%s: of %d counts, %d are of other keys, and %d are shown", name, before, len(want), len(got))
		}
	}
}

// byValue returns the values in a census, whatever their operations. It keeps the counts of spans. The values of this workload have no spaces.
func byValue(counts map[[2]string]uint64) map[[2]string]uint64 {
	values := map[[2]string]uint64{}
	for k, n := range counts {
		if k[0] != "spans" {
			k[1], n = k[1][strings.LastIndexByte(k[1], ' ')+1:], 1
		}
		values[k] = n
	}
	return values
}
