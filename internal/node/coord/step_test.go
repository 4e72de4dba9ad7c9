package coord

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

var voterNames = []string{"a", "b", "c", "d", "e"}

// decision is what a voter does once the survey has stayed the same for a while.
func decision(name string, voters int, s survey, waited time.Duration, now time.Time) action {
	v, _ := step(voter{name: name, group: voterNames[:voters]}, s, now.Add(-waited))
	_, a := step(v, s, now)
	return a
}

// TestScripts has a case for each counterexample of test/models/voter.pml, under its clause's name.
func TestScripts(t *testing.T) {
	type change = func(*report)
	disk := func(name string, index uint64, changes ...change) report {
		r := report{Name: name, Run: name, Trust: trusted, Promised: 1, Log: position{1, 1, index}, Members: 3}
		for _, c := range changes {
			c(&r)
		}
		return r
	}
	var (
		old      = func(r *report) { r.Trust = suspect }
		empty    = func(r *report) { r.Trust = useless }
		runs     = func(r *report) { r.Phase = voting }
		follows  = func(r *report) { r.Phase, r.Led = voting, true }
		leads    = func(r *report) { r.Phase, r.Led, r.Leading = voting, true, true }
		alone    = func(r *report) { r.Phase, r.Leading, r.Guests = bootstrap, true, []string{"an earlier run"} }
		host     = func(r *report) { r.Guests = []string{"a"} }
		promised = func(r *report) { r.Promised = 2 }
		newer    = func(r *report) { r.Promised, r.Log.Bootstrap = 2, 2 }
		forced   = func(r *report) { r.Forced = true }
		witness  = func(r *report) { r.Saw = position{1, 1, 9} }
		wary     = func(r *report) { r.Seen = map[string]int64{"b": 1} }
		ofFive   = func(r *report) { r.Members = 5 }
	)
	const long = time.Hour
	for _, c := range []struct {
		name   string
		survey survey
		waited time.Duration
		want   verb // of a
	}{
		{"SUSPECT: an old disk elects no lagging voter", survey{disk("a", 5), disk("b", 4, old)}, long, wait},
		{"STICKY: nor itself, however often it starts", survey{disk("a", 6, old), disk("b", 5)}, long, wait},
		{"SUSPECT: nor one that has yet to notice", survey{disk("a", 5, wary), disk("b", 4)}, long, wait},
		{"SILENT: a voter alone stays held", survey{disk("a", 5)}, long, wait},
		{"QUORUM: a leader without proof is not joined", survey{disk("a", 4, old), disk("b", 5, follows)}, long, wait},
		{"QUORUM: nor is one that leads alone", survey{disk("a", 4, old), disk("b", 5, alone)}, long, wait},
		{"but its guests join it", survey{disk("a", 4, old), disk("b", 5, alone, host)}, 0, join},
		{"anybody joins a proven leader", survey{disk("a", 0, empty), disk("b", 5, leads)}, 0, join},
		{"KEEP: the kept log starts the group if the leader is destroyed", survey{disk("a", 5), disk("b", 4)}, long, open},
		{"BEST: two short logs do not outvote the long one", survey{disk("a", 5), disk("b", 4), disk("c", 6, old)}, long, wait},
		{"BEST: which leads, suspect or not", survey{disk("a", 6, old), disk("b", 4), disk("c", 5)}, 0, open},
		{"EPOCH: a later opening beats a longer log", survey{disk("a", 2, newer), disk("b", 9), disk("c", 9)}, 0, open},
		{"PAIR: one may yet turn up", survey{disk("a", 5), disk("b", 4)}, turnUpWait / 2, wait},
		{"PAIR: one stays away", survey{disk("a", 5), disk("b", 4)}, turnUpWait, open},
		{"PLEDGE: a voter that pledged does not join the old leader", survey{disk("a", 5, promised), disk("b", 5, leads)}, long, wait},
		{"PLEDGE: which gives way", survey{disk("a", 5, leads), disk("b", 5, promised)}, 0, leave},
		{"SECOND: one that nobody joins starts over", survey{disk("a", 5, alone), disk("b", 4)}, deadlockWait, leave},
		{"a witness stops a pair", survey{disk("a", 5), disk("b", 4, witness)}, long, wait},
		{"the operator overrules it", survey{disk("a", 5), disk("b", 4, old, witness, forced)}, long, open},
		{"but one disk is never enough", survey{disk("a", 5, forced)}, long, wait},
		{"the best log is on a full disk", survey{disk("a", 5), disk("b", 4), disk("c", 6, func(r *report) { r.Stuck = true })}, long, open},
		{"all empty", survey{disk("a", 0, empty), disk("b", 0, empty), disk("c", 0, empty)}, 0, open},
		{"an election is given time", survey{disk("a", 5, runs), disk("b", 5, runs), disk("c", 5)}, deadlockWait / 2, wait},
		{"one that cannot be won is not", survey{disk("a", 5, runs), disk("b", 5)}, electionWait, leave},
		{"unless stopping would not help", survey{disk("a", 5, runs), disk("b", 5, old)}, long, wait},
		{"a partition stops nobody", survey{disk("a", 5, runs), disk("b", 5, runs)}, long, wait},
		{"five: three start", survey{disk("a", 5, ofFive), disk("b", 4), disk("c", 4)}, long, open},
		{"five: unless the other two were a quorum", survey{disk("a", 5), disk("b", 4), disk("c", 4)}, long, wait},
	} {
		voters, now := 3, time.UnixMilli(1e12)
		if strings.HasPrefix(c.name, "five") {
			voters = 5
		}
		a := decision("a", voters, c.survey, c.waited, now)
		if a.verb != c.want || a.verb == open && a.number != now.UnixMilli() {
			t.Errorf("%s: %+v", c.name, a)
		}
	}
}

// world is three voters around the real step. Raft is reduced to copying a leader's whole log.
type world struct {
	voters  [3]simVoter
	owed    uint8 // the committed entries that some disk had at the start, or since
	clock   int64
	crashes int // still to come
}

type simVoter struct {
	up, absent bool
	run        int
	phase      phase
	trust      trust
	promised   int64
	log        position
	entries    uint8
	unproven   bool   // the log descends from a bootstrap that did not hear everybody
	guests     [3]int // by voter: the run that promised
}

// leads reports whether a quorum confirms voter i.
func (w *world) leads(i int) bool {
	return w.voters[i].phase == bootstrap || w.follower(i) >= 0
}

func (w *world) follower(i int) int {
	for j, v := range w.voters {
		if l := w.voters[i]; j != i && l.phase == voting && v.phase == voting && v.log.Bootstrap == l.log.Bootstrap && v.log.Index <= l.log.Index {
			return j
		}
	}
	return -1
}

func (w *world) report(i int) report {
	v := w.voters[i]
	r := report{Name: voterNames[i], Run: fmt.Sprint(i, v.run), Phase: v.phase, Trust: v.trust, Promised: v.promised,
		Log: v.log, Members: 3, Leading: w.leads(i)}
	for j, run := range v.guests {
		r.Led = r.Led || w.leads(j) && w.voters[j].log.Bootstrap == v.log.Bootstrap
		r.Guests = append(r.Guests, fmt.Sprint(j, run))
	}
	return r
}

func (v *simVoter) hold() { v.phase, v.guests, v.run = stopped, [3]int{}, v.run+1 }

func (v *simVoter) copyLog(from simVoter) {
	v.log, v.entries, v.unproven, v.promised, v.trust, v.phase = from.log, from.entries, from.unproven, from.log.Bootstrap, trusted, voting
}

// act lets voter i hear those in the set heard, and do the first parts of what it decides.
func (w world) act(i, heard, parts int) world {
	var s survey
	for j, v := range w.voters {
		if v.up && (j == i || heard>>j&1 == 1) {
			s = append(s, w.report(j))
		}
	}
	v := &w.voters[i]
	switch a := decision(voterNames[i], 3, s, time.Hour, time.UnixMilli(w.clock+1)); a.verb {
	case leave:
		v.hold()
	case join:
		leader := &w.voters[a.leader[0]-'a']
		if v.promised = leader.log.Bootstrap; parts > 1 {
			v.copyLog(*leader)
			leader.phase = voting
		}
	case open:
		w.clock, v.promised = a.number, a.number
		if parts == 1 {
			break
		}
		var guests [3]int
		for _, r := range a.with {
			j := r.Name[0] - 'a'
			w.voters[j].promised, guests[j] = a.number, w.voters[j].run
		}
		if parts > 2 {
			v.phase, v.trust, v.log.Bootstrap, v.guests = bootstrap, trusted, a.number, guests
			v.unproven = v.unproven || len(a.with) < 3
		}
	}
	return w
}

// write commits an entry through voter i, if it serves.
func (w world) write(i int, entry uint8) world {
	if j := w.follower(i); j >= 0 && w.owed&entry == 0 {
		w.voters[i].entries |= entry
		w.voters[i].log.Index++
		w.voters[j].copyLog(w.voters[i])
		w.owed |= entry
	}
	return w
}

func (w world) next() (list []world) {
	for i, v := range w.voters {
		changed := w
		switch changed.voters[i].hold(); {
		case v.absent:
		case !v.up:
			changed.voters[i].up = true
			list = append(list, changed)
		default:
			if changed.crashes--; w.crashes > 0 {
				list = append(list, changed)
			}
			list = append(list, w.write(i, 4))
			for heard := range 8 {
				for parts := 1; parts <= 3 && heard>>i&1 == 1; parts++ {
					if after := w.act(i, heard, parts); after.clock <= 3 { // two bootstraps
						list = append(list, after)
					}
				}
			}
		}
	}
	return list
}

// recovers reports whether all that exist come to vote, once nothing more goes wrong.
func (w world) recovers() bool {
	for range 8 {
		done := true
		for i := range w.voters {
			if v := &w.voters[i]; !v.absent {
				v.up = true
				w = w.act(i, 7, 3)
			}
		}
		for i, v := range w.voters {
			done = done && (v.absent || v.phase == voting && w.report(i).Led)
		}
		if done {
			return true
		}
	}
	return false
}

// TestEveryMixOfDisks starts three voters in every order, with every mix of disks. Meanwhile
// any survey may miss anybody, any action may be cut short, and a voter may crash.
func TestEveryMixOfDisks(t *testing.T) {
	t.Parallel()
	const all, early = 3, 1 // sets of entries
	disks := map[string]simVoter{
		"intact":       {trust: trusted, entries: all, log: position{1, 1, 2}},
		"stale":        {trust: trusted, entries: early, log: position{1, 1, 1}},
		"copied":       {trust: suspect, entries: early, log: position{1, 1, 1}},
		"moved":        {trust: suspect, entries: all, log: position{1, 1, 2}},
		"empty":        {trust: useless},
		"absent":       {absent: true, entries: all},
		"undetectable": {trust: trusted, entries: early, log: position{1, 1, 1}},
	}
	states := 0
	for a := range disks {
		for b := range disks {
			for c := range disks {
				mix := []string{a, b, c}
				count := func(kind string) int { return strings.Count(fmt.Sprint(mix), kind) }
				if count("stale") > 1 || a > b || b > c {
					continue // an entry is committed on two disks; and names only break ties
				}
				w := world{clock: 1, crashes: 1}
				for i, kind := range mix {
					w.voters[i] = disks[kind]
					w.voters[i].promised = w.voters[i].log.Bootstrap
					w.owed |= disks[kind].entries
				}
				needsPerson := count("absent") > 1 || count("absent") == 1 && count("copied")+count("moved")+count("empty") > 0
				states += explore(t, mix, w, count("undetectable") > 0, needsPerson)
			}
		}
	}
	t.Log(states, "states")
}

func explore(t *testing.T, mix []string, start world, undetectable, needsPerson bool) int {
	seen := map[world]bool{start: true}
	for queue := []world{start}; len(queue) > 0; queue = queue[1:] {
		w := queue[0]
		for i, v := range w.voters {
			if w.follower(i) >= 0 && w.owed&^v.entries != 0 && (!undetectable || !v.unproven) {
				t.Fatalf("%v: %s serves without an entry: %+v", mix, voterNames[i], w)
			}
		}
		if !needsPerson && !w.recovers() {
			t.Fatalf("%v: stuck after %+v", mix, w)
		}
		for _, after := range w.next() {
			if !seen[after] {
				seen[after], queue = true, append(queue, after)
			}
		}
	}
	return len(seen)
}

// A rolling restart on busy machines: the leader has come back, and the third voter answers too slowly.
func TestAVoterThatMissesASurveyMayStillElect(t *testing.T) {
	a, b, c := report{Name: "a", Phase: voting, Trust: trusted}, report{Name: "b", Phase: voting, Trust: trusted}, report{Name: "c", Trust: trusted}
	start := time.Now()
	v, _ := step(voter{name: "a", group: voterNames[:3]}, survey{a, b, c}, start)
	for waited, want := range map[time.Duration]verb{deadlockWait - time.Second: wait, deadlockWait + time.Second: leave} {
		if _, got := step(v, survey{a, c}, start.Add(waited)); got.verb != want {
			t.Errorf("after %v: %+v", waited, got)
		}
	}
}
