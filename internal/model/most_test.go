package model_test

import (
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/tools/workload"
)

// L1410: the plan's estimate can be low for a backlog's model, as it is made to be here.
func TestAModelThatPassesItsBoundIsBuiltAgain(t *testing.T) {
	parts, _ := shards(model.Config{}, small(workload.Reference), 2)
	whole, file := finish(t, model.Config{}, model.Budget{}, parts...)
	if whole.Summary().Bytes["attributes"] >= len(file)/2 {
		t.Fatal("its attributes alone would have it built again")
	}
	most, size := int64(len(file))*9/10, 0
	err := new(model.Link).Fit(model.Budget{Room: most, Most: most}, func(b model.Budget) (*model.Model, error) {
		b.Room += b.Room / 2
		m, file := finish(t, model.Config{}, b, parts...)
		size = len(file)
		return m, nil
	})
	if err != nil || int64(size) > most {
		t.Errorf("it has %d bytes, and may have %d: %v", size, most, err)
	}
}
