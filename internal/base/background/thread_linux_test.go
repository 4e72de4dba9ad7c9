package background

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyTheWorkItselfIsLowered(t *testing.T) {
	policy := func() uint32 {
		attr, err := unix.SchedGetAttr(0, 0)
		if err != nil {
			t.Error(err)
			return 0
		}
		return attr.Policy
	}
	usual := policy()
	Enable(2)
	for range 50 {
		Do(func() {
			child := make(chan uint32)
			go func() { child <- policy() }()
			if own, other := policy(), <-child; own != unix.SCHED_BATCH || other != usual {
				t.Errorf("the work has policy %d, and a goroutine that it started has %d", own, other)
			}
		})
		if after := policy(); after != usual {
			t.Fatalf("the caller is left with policy %d", after)
		}
	}
}

func TestWorkedLeavesOutWaiting(t *testing.T) {
	Enable(2)
	Do(func() {
		before, _ := Worked()
		time.Sleep(200 * time.Millisecond)
		if after, ok := Worked(); !ok || after < before || after-before > 100*time.Millisecond {
			t.Errorf("from %v to %v, %v", before, after, ok)
		}
	})
}

// D563: queries had ten times the weight of the models that a center was applying.
func TestFavoredWorkHasTheUsualWeightUnlessItIsUnderLast(t *testing.T) {
	if usualNice == 19 {
		t.Skip("the process has the lowest priority already")
	}
	Enable(2)
	expect := func(what string, low bool) func() {
		return func() {
			if threadIsLow() != low {
				t.Errorf("%s has the nice value %d", what, threadNice())
			}
		}
	}
	Do(expect("work at an edge", true))
	Favor()
	defer favored.Store(false)
	Do(func() { Do(expect("favored work", false)) })
	Last(expect("work under Last", true))
	Last(func() { Do(expect("work that it starts", true)) })
}
