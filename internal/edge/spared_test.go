package edge

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/node/coord"
)

// thirdOfACore has used what the test says.
type thirdOfACore struct{ used time.Duration }

func (p *thirdOfACore) Used() time.Duration { return p.used }

func (p *thirdOfACore) Speed() background.Speed {
	time.Sleep(600 * time.Millisecond)
	p.used += 200 * time.Millisecond
	return background.Speed{Cores: 1.0 / 3, Steps: 1}
}

var (
	sound, slow = coord.Member{Name: "a", Session: "1"}, coord.Member{Name: "a", Session: "1", Spared: "it is slow"}
	other       = coord.Member{Name: "b", Session: "1"}
)

func TestASparedNodeRelaysOnlyWhatItHasNoTimeFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cpu := new(thirdOfACore)
		s := &sparedNode{processor: cpu}
		// offer returns the part that is taken of 100 requests a second, each of which costs so much.
		offer := func(cost time.Duration) (taken float64) {
			for range 1000 {
				time.Sleep(10 * time.Millisecond)
				if !s.lacksTime() {
					cpu.used, taken = cpu.used+cost, taken+1
				}
			}
			return taken / 1000
		}
		s.speed()
		if s.follow(sound, nil, false, time.Now()); offer(10*time.Millisecond) < 1 {
			t.Error("a node that is not spared relays")
		}
		s.follow(slow, nil, false, time.Now())
		if taken := offer(10 * time.Millisecond); taken < 0.15 || taken > 0.19 {
			t.Errorf("of a core's worth it takes %.2f, and not half of its third", taken)
		}
		cpu.used += time.Minute
		if !s.lacksTime() {
			t.Error("it has time after a long stretch of work")
		}
		time.Sleep(time.Second)
		if s.speed(); offer(time.Millisecond) < 1 {
			t.Error("it relays what it has time for")
		}
	})
}

func TestRequestsAreRelayedInTurnToTheNodesThatWork(t *testing.T) {
	targets, now := new(relayTargets), time.Unix(1e9, 0)
	expect := func(want string) {
		t.Helper()
		var got []string
		for range 2 {
			if m, ok := targets.next([]coord.Member{slow, other, {Name: "c"}, {Name: "d", Draining: true}}, now); ok {
				got = append(got, m.Name)
			}
		}
		if slices.Sort(got); strings.Join(got, "") != want {
			t.Errorf("they go to %v, and not to %q", got, want)
		}
	}
	expect("bc")
	targets.shun("b", now)
	expect("cc")
	targets.shun("c", now)
	expect("")
	now = now.Add(shunFor)
	expect("bc")
}

func TestASparedNodeIsReadyOnlyWhileItsRegionNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &sparedNode{processor: new(thirdOfACore)}
		expect := func(what string, after time.Duration, self, other coord.Member, pushback, ready bool) {
			t.Helper()
			time.Sleep(after)
			if s.follow(self, []coord.Member{self, other}, pushback, time.Now()); (s.ready() == nil) != ready {
				t.Errorf("%s, its readiness is: %v", what, s.ready())
			}
		}
		away, restarted := coord.Member{Name: "b"}, coord.Member{Name: "b", Session: "2"}
		expect("at first", 0, sound, away, false, true)
		expect("in the push-back that it causes", time.Second, sound, other, true, true)
		expect("once it is spared", time.Second, slow, other, false, false)
		expect("when another stops", time.Second, slow, away, false, true)
		expect("as that starts again", time.Minute, slow, restarted, false, true)
		expect("after a rolling restart", readyAfterStop, slow, restarted, false, false)
		expect("in a flood", time.Second, slow, restarted, true, true)
		expect("after it", readyAfterPushback, slow, restarted, false, false)
		expect("once it is well", time.Second, sound, restarted, false, true)
		s = &sparedNode{processor: new(thirdOfACore)}
		expect("after its own restart", 0, slow, other, false, true)
		expect("long after that", readyAfterStop, slow, other, false, false)
	})
}

func TestASparedNodeDismissesSendersOnceTheirBalancerKnows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const notice = 7 * time.Second
		s, old := &sparedNode{processor: new(thirdOfACore)}, time.Now()
		s.follow(sound, nil, false, time.Now())
		time.Sleep(time.Minute)
		s.follow(slow, nil, false, time.Now())
		time.Sleep(notice / 2)
		early := time.Now()
		if s.dismisses(old, notice) {
			t.Error("it dismisses a sender that its balancer would bring back")
		}
		time.Sleep(notice)
		if s.follow(slow, nil, false, time.Now()); !s.dismisses(old, notice) || !s.dismisses(early, notice) {
			t.Error("it keeps its senders")
		}
		if s.dismisses(time.Now(), notice) {
			t.Error("it dismisses a sender that has come back")
		}
	})
}
