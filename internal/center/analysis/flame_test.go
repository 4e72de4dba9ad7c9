package analysis

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/pprof/profile"

	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
)

// deliverStacks delivers a window in which each operation of a service spent a second in a function of its own name.
func (s *site) deliverStacks(minute int, service string, operations ...string) {
	f := model.NewFitter(model.Config{})
	for _, operation := range operations {
		function := &profile.Function{ID: 1, Name: "in" + operation}
		location := &profile.Location{ID: 1, Line: []profile.Line{{Function: function}}}
		p := &profile.Profile{
			SampleType: []*profile.ValueType{{Type: "cpu", Unit: "nanoseconds"}}, Function: []*profile.Function{function}, Location: []*profile.Location{location},
			Sample: []*profile.Sample{{Location: []*profile.Location{location}, Value: []int64{1e9}, Label: map[string][]string{"span_name": {operation}}}},
		}
		var pprof bytes.Buffer
		_ = p.WriteUncompressed(&pprof) // Compact reports a failure
		c, err := stacks.Compact(pprof.Bytes(), stacks.Meta{Labels: map[string]string{"service_name": service}})
		if err == nil {
			err = f.AddProfile(c.Body, at(minute).UnixNano()+1)
		}
		if err != nil {
			s.t.Fatal(err)
		}
	}
	file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
	if err != nil {
		s.t.Fatal(err)
	}
	s.Deliver("r1", spool.Window{Start: at(minute), Model: file})
}

func TestAProfileIsOfTheOperationThatWasAskedFor(t *testing.T) {
	s := newSite(t)
	for minute := range 4 {
		s.deliverStacks(minute, "shop", "cart", "pay")
	}
	s.deliverStacks(4, "plain", "")
	all, pay := get[flame](s, against("profile", 3, 4)), get[flame](s, against("profile", 3, 4, "operation", "pay"))
	if pay.Operation != "pay" || !slices.Equal(pay.Operations, []string{"cart", "pay"}) || 2*pay.Root.Value != all.Root.Value || 2*pay.Root.Before != all.Root.Before {
		t.Errorf("the operation has %+v, of the service's %+v", pay, all)
	}
	if !near(2*pay.Cores, all.Cores, 1e-9) {
		t.Errorf("it takes %v of %v cores", pay.Cores, all.Cores)
	}
	if got := get[flame](s, route("profile", 4, 5, "service", "plain", "operation", "pay")); got.Operation != "" || got.Root.Value == 0 {
		t.Errorf("a service whose samples name no operation has %+v", got)
	}
}

// Q77
func TestABaselineWithoutDataIsNotReplacedByTheRange(t *testing.T) {
	s := newSite(t)
	s.play("r1", 2, func(float64) []flow {
		return []flow{{Service: "shop", Stack: "main;old", Version: "1", Cores: 1}, {Service: "shop", Stack: "main;new", Version: "2", Cores: 1}}
	})
	versions := []any{"service", "shop", "version", 2, "base_version", 1}
	if got := get[flame](s, route("profile", 0, 2, versions...)); got.Root.Before == 0 {
		t.Error("the versions are not compared within the range")
	}
	if got := get[flame](s, route("profile", 0, 2, append(versions, "base_from", at(-60).Unix(), "base_to", at(-58).Unix())...)); got.Root.Before != 0 {
		t.Errorf("an hour before the first window, there are %d ns", got.Root.Before)
	}
}

// Q81
func TestAListThatIsCutSaysSo(t *testing.T) {
	const routes = maxChoices + 20
	s := newSite(t)
	s.playWindows(1, func(int) (flows []flow) {
		for i := range routes {
			name := fmt.Sprintf("/%c%c", 'a'+i/26, 'a'+i%26)
			flows = append(flows, flow{Service: "shop", Operation: name, PerSecond: 2, Takes: ms, Attrs: map[string]string{"http.route": name}})
		}
		return append(flows, flow{Service: "shop", Stack: strings.Repeat("f;g;", maxFrameDepth/2) + "h", Cores: 1})
	})
	if got := get[trees](s, route("trees", 0, 1, "service", "shop")); got.OmittedEntries != routes-maxPaths || got.OmittedOperations != routes-maxSpots || got.OmittedServices != 0 {
		t.Errorf("the call trees omit %d entries, %d operations and %d services", got.OmittedEntries, got.OmittedOperations, got.OmittedServices)
	}
	if got := get[struct{ Dimensions []dimension }](s, route("keys", 0, 1, "service", "shop")).Dimensions; len(got) != 1 || len(got[0].Values)+got[0].Omitted != routes || got[0].Omitted == 0 {
		t.Errorf("the dimensions are %.200v", got)
	}
	if !get[flame](s, route("profile", 0, 1, "service", "shop")).Deeper {
		t.Error("the flame graph does not say that it is cut")
	}
}
