package model_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"runtime"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
)

func TestPreparedProfilesLeaveTheSealLittleAndChangeNoByte(t *testing.T) {
	var folded []byte
	for i := range 400 {
		folded = fmt.Appendf(folded, "main;%x %d\n", sha256.Sum256(fmt.Append(nil, i)), 1+i%7)
	}
	// The seal's allocations stand for its work.
	fit := func(calls int, late bool) (file []byte, allocations uint64) {
		f := model.NewFitter(model.Config{})
		add := func(service int) {
			p, err := stacks.ParseFolded(folded, stacks.Meta{Labels: map[string]string{"service_name": fmt.Sprint(service)}})
			if err != nil || f.AddProfile(p.Body, 1e18) != nil {
				t.Fatal(err)
			}
		}
		for service := range 300 {
			add(service)
		}
		for call := range calls {
			f.PrepareProfiles(float64(call) / 2)
		}
		if late {
			add(7)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		parts := f.Seal()
		runtime.ReadMemStats(&after)
		file, err := model.Finish(model.Config{}, model.Budget{}, parts)
		if err != nil {
			t.Fatal(err)
		}
		return file, after.Mallocs - before.Mallocs
	}
	for _, late := range []bool{false, true} {
		want, all := fit(0, late)
		if got, left := fit(3, late); !bytes.Equal(got, want) || left > all/2 {
			t.Errorf("late %v: equal files %v; the seal made %d allocations, and %d unprepared", late, bytes.Equal(got, want), left, all)
		}
	}
}
