package attrs_test

import (
	"os"
	"strings"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
)

// 2a0b32d fitted the model from 200 spans each of "pay" and "list". Both had seven users, and 20 spans of "pay" had users that start with "only".
func TestAnOldModelGivesAnOperationOnlyItsOwnValues(t *testing.T) {
	file, err := os.ReadFile("testdata/two-operations.model")
	if err != nil {
		t.Fatal(err)
	}
	m, err := model.Open(file)
	if err != nil {
		t.Fatal(err)
	}
	invented := 0
	err = regen.Traces(t.Context(), []regen.Source{{Model: m}}, regen.Query{Operation: "list"}, func(tr *regen.Trace) error {
		if s := tr.Spans[0]; strings.HasPrefix(s.Attrs[0].Value, "only") {
			invented++
		}
		return nil
	})
	if err != nil || invented > 0 {
		t.Errorf("%d spans of list have a user that only pay had; error: %v", invented, err)
	}
}
