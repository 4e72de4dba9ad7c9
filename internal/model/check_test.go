package model_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

func TestCheckFindsWhatAModelLacks(t *testing.T) {
	f, taken := model.NewFitter(model.Config{}), model.Totals{}
	for trace := range workload.New(workload.Config{Seed: 1, Regions: 1, Services: 12, SpansPerSecond: 2000}).Traces(0, epoch, epoch.Add(time.Second)) {
		f.AddTrace(trace.ID, trace.Spans)
		for _, s := range trace.Spans {
			if taken.Spans++; s.Status == span.StatusError {
				taken.Errors++
			}
		}
	}
	profile, err := stacks.ParseFolded([]byte("main;work 7\nmain;rest 5\n"), stacks.Meta{})
	if err == nil {
		taken.Samples, err = stacks.SamplesOf(profile.Body)
	}
	if err != nil || taken.Samples != 12 || f.AddProfile(profile.Body, epoch.UnixNano()) != nil {
		t.Fatal(taken, err)
	}
	parts := f.Seal()
	for _, budget := range []model.Budget{{}, {Hard: 1}} {
		file, err := model.Finish(model.Config{}, budget, parts)
		if err == nil {
			err = model.Check(file, taken, model.Whole)
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, more := range []model.Totals{{Spans: 1}, {Errors: 1}, {Samples: 1}} {
			more.Add(taken)
			if err := model.Check(file, more, model.Whole); err == nil || !strings.Contains(err.Error(), "went in") {
				t.Errorf("%+v: %v", more, err)
			}
		}
		for more, sound := range map[model.Totals]bool{{}: true, {Spans: 1}: false, {Samples: 1}: false} {
			if more.Add(taken); (model.Check(file, more, model.Shallow) == nil) != sound {
				t.Errorf("shallowly, against %+v: %v", more, model.Check(file, more, model.Shallow))
			}
		}
		if err := model.CheckMiscoded(slices.Clone(file), stacks.UnknownService, taken); err == nil || !strings.Contains(err.Error(), "call tree") {
			t.Errorf("stacks that do not add up: %v", err)
		}
		damaged := slices.Clone(file)
		damaged[len(damaged)/2]++
		if model.Check(damaged, taken, model.Whole) == nil {
			t.Error("a damaged model passes")
		}
	}
}
