package ledger_test

import (
	"fmt"
	"testing"

	"github.com/google/pprof/profile"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
)

func TestTheProfileOfAFoldedVersionSaysWhyItIsEmpty(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		const versions = stacks.MaxVersions + 8
		f := model.NewFitter(model.Config{})
		for i := range versions {
			p, err := stacks.ParseFolded([]byte("main 10"), stacks.Meta{Labels: map[string]string{"service_name": "shop", "version": fmt.Sprint(i)}})
			must(t, err)
			must(t, f.AddProfile(p.Body, at(0).UnixNano()))
		}
		file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
		must(t, err)
		c.Deliver("r1", spool.Window{Start: at(0), Model: file})
		empty := 0
		for i := range versions {
			q := query.ProfileQuery{Filter: query.Filter{From: at(0), To: at(1), Service: "shop"}, Version: fmt.Sprint(i)}
			answer, err := c.Pprof(t.Context(), q, func(query.Coverage) []string { return nil })
			must(t, err)
			p, err := profile.ParseData(answer.File)
			if must(t, err); len(p.Sample) == 0 {
				if empty++; len(answer.Incomplete) == 0 {
					t.Errorf("version %d is empty, with no mark", i)
				}
			}
		}
		if empty == 0 {
			t.Error("no version was folded")
		}
	})
}
