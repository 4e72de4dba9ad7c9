package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
)

// profiled returns window i, with a number of samples of its own.
func (c center) profiled(i int) spool.Window {
	return c.withProfiles(i, folded{"back", i, fmt.Appendf(nil, "main;f%d %d\n", i%4, 1000+i*i)})
}

type folded struct {
	service string
	window  int
	stacks  []byte
}

func (c center) withProfiles(i int, profiles ...folded) spool.Window {
	f := model.NewFitter(model.Config{})
	for _, one := range profiles {
		p, err := stacks.ParseFolded(one.stacks, stacks.Meta{Labels: map[string]string{"service_name": one.service}})
		if err != nil || f.AddProfile(p.Body, at(one.window).UnixNano()) != nil {
			c.t.Fatal(err)
		}
	}
	file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
	if err != nil {
		c.t.Fatal(err)
	}
	return spool.Window{Start: at(i), Model: file}
}

// expectProfile checks that the profile of the first n windows has exactly those that are not gaps, from so many files.
func (c center) expectProfile(n, files int) {
	c.t.Helper()
	time.Sleep(time.Minute) // for the keeper
	p, err := c.Profile(c.t.Context(), query.ProfileQuery{Filter: query.Filter{From: at(0), To: at(n), Service: "back"}})
	if err != nil {
		c.t.Fatal(err)
	}
	var got, want uint64
	p.Stacks(func(s stacks.Stack) { got += s.Samples })
	for i := range n {
		if !slices.ContainsFunc(p.Gaps, func(gap ledger.Range) bool { return !at(i).Before(gap.Start) && at(i).Before(gap.End) }) {
			want += uint64(1000 + i*i)
		}
	}
	if read := len(c.Ledger.Cached().Region("r1").DetailPieces(at(0), at(n), 0)); got != want || read != files {
		c.t.Errorf("%d samples from %d files, want %d from %d", got, read, want, files)
	}
}

func TestRollUpsOfProfilesGoWithTheirModels(t *testing.T) {
	run(t, querytest.Within(ledger.Limits{RetainModels: 25 * time.Minute}), func(t *testing.T, c center) {
		time.Sleep(time.Hour)
		for i := range 23 {
			c.Deliver("r1", c.profiled(i))
		}
		c.expectProfile(23, 2+3)
		if err := c.Ledger.Repair(t.Context(), "r1", c.Ledger.Cached().Region("r1").Record(at(15)).Model.Name); err != nil {
			t.Fatal(err)
		}
		c.expectProfile(23, 2+3) // the second is made again, without the model that was lost
		for i := 23; i < 28; i++ {
			c.Deliver("r1", c.profiled(i))
		}
		c.expectProfile(28, 7+1+8) // 3 windows have expired
	})
}

func TestLateProfilesThatMakeAFoldedServiceBusyFlagItsWindow(t *testing.T) {
	// The ballast makes the region too large to keep every stack.
	var thin, ballast []byte
	for i := range 3000 {
		thin = fmt.Appendf(thin, "main;f%d 1\n", i)
	}
	for i := range 10_000 {
		ballast = fmt.Appendf(ballast, "main;%x 10\n", sha256.Sum256(fmt.Append(nil, i)))
	}
	for _, together := range []bool{false, true} {
		t.Run(fmt.Sprint("in one delivery=", together), func(t *testing.T) {
			run(t, ledger.Config{}, func(t *testing.T, c center) {
				onTime := []folded{{"lifted", 0, thin}, {"light", 0, thin}, {"swamped", 0, thin}}
				for i := range 10 {
					onTime = append(onTime, folded{fmt.Sprint("busy", i), 0, ballast})
				}
				late := c.withProfiles(1, folded{"lifted", 0, []byte("main 12000")}, folded{"light", 0, []byte("main 1")}, folded{"swamped", 0, []byte("main 90000")})
				parcels := c.chain(0, "a", c.withProfiles(0, onTime...), late)
				if !together {
					c.send(parcels[0])
				}
				c.send(parcels...)
				if got := c.windows(0, 1)[0].CoarsenedServices; len(got) != 1 || got[0].Service != "lifted" || got[0].GaveUp[0] != model.GaveUpStacks {
					t.Errorf("flagged: %+v", got)
				}
				for service, want := range map[string]int{"lifted": 1, "": 1, "light": 0} {
					p, err := c.Pprof(t.Context(), query.ProfileQuery{Filter: query.Filter{From: at(0), To: at(2), Service: service}}, func(query.Coverage) []string { return nil })
					if err != nil || len(p.Incomplete) != want || want > 0 && p.Incomplete[0].Reason != mark.CoarseStacks.Reason() {
						t.Errorf("the profile of %q: %v, %v", service, p, err)
					}
				}
			})
		})
	}
}
