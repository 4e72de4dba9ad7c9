package coord

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

// electionWait is how long a starting voter waits for the others to turn up, or to
// elect a leader without it.
const electionWait = 5 * time.Second

// entrance is a way for a voter to start its etcd.
type entrance int

const (
	wait    entrance = iota
	replace          // the others have a quorum: drop the data, and join as a new member
	resume           // they have none: start from the data
	found            // they can never have one: start a new epoch from the best log
)

// choose decides how the voter called name starts. waited is the time since another
// voter last turned up.
//
// Own data is used only when the group cannot do without it. That is what makes any
// old or damaged disk harmless while the others are healthy.
func (s survey) choose(name string, voters int, waited time.Duration) entrance {
	if s.leader() != "" {
		return replace
	}
	if s.hopeless(voters) {
		ready := !slices.ContainsFunc(s, func(r report) bool { return r.Running || !r.Checked })
		if ready && slices.MaxFunc(s, compareLogs).Name == name {
			return found
		}
		return wait
	}
	// At first only the smallest majority starts, with the longest logs. Then the
	// longest wins the election, even if a disk went back by less than one beat.
	order := s.sound()
	slices.SortFunc(order, func(a, b report) int { return compareLogs(b, a) })
	ahead := slices.IndexFunc(order, func(r report) bool { return r.Name == name })
	if ahead < 0 || len(s) <= voters/2 {
		return wait
	}
	for _, r := range order[ahead+1:] {
		if r.Running {
			ahead++
		}
	}
	if len(s) == voters && ahead <= voters/2 || waited >= electionWait {
		return resume
	}
	return wait
}

func (s survey) leader() string {
	if i := slices.IndexFunc(s, func(r report) bool { return r.Leading }); i >= 0 {
		return s[i].Name
	}
	return ""
}

func (s survey) newestEpoch() (epoch int64) {
	for _, r := range s {
		epoch = max(epoch, r.Epoch)
	}
	return epoch
}

// sound returns the voters that may vote.
func (s survey) sound() survey {
	return slices.DeleteFunc(slices.Clone(s), func(r report) bool { return r.Trust != sound || r.Epoch != s.newestEpoch() })
}

// hopeless reports whether every voter answered, and too few may vote ever to elect a leader.
func (s survey) hopeless(voters int) bool {
	return len(s) == voters && s.leader() == "" && len(s.sound()) <= voters/2
}

// restored reports whether there is etcd data, and all of it is in copies of directories.
// Nobody can then tell whether the group went on after they were made.
func (s survey) restored() bool {
	usable := slices.DeleteFunc(slices.Clone(s), func(r report) bool { return r.Trust == useless })
	return len(usable) > 0 && !slices.ContainsFunc(usable, func(r report) bool { return !r.Copied })
}

func compareLogs(a, b report) int {
	if a.Trust == useless || b.Trust == useless {
		return cmp.Or(cmp.Compare(a.Trust, b.Trust), cmp.Compare(b.Name, a.Name))
	}
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Log.Term, b.Log.Term), cmp.Compare(a.Log.Index, b.Log.Index),
		cmp.Compare(a.Trust, b.Trust), cmp.Compare(b.Name, a.Name))
}

// startVoter returns once this node's etcd runs as a voting member.
func (n *node) startVoter(ctx context.Context) error {
	if creds := n.Peer.Credentials(); creds == nil || creds.Files() == (pki.Files{}) {
		return errors.New("a voter needs its certificates in files")
	}
	n.self.Seen = map[string]int64{}
	maps.Copy(n.self.Seen, n.disk.get().Seen)
	n.inspect()
	peer.HandleJSON(n.Peer, reportPath, n.serveReport)
	peer.HandleJSON(n.Peer, admitPath, n.serveAdmit)
	since, most := time.Now(), 0
	return n.patiently(ctx, func() error {
		s := n.survey(ctx)
		if len(s) > most {
			since, most = time.Now(), len(s)
		}
		return n.enter(ctx, s, time.Since(since))
	})
}

// inspect notes how far the etcd data can be trusted, apart from its age.
func (n *node) inspect() {
	s, trust := n.disk.get(), sound
	end, err := inspect(n.disk.etcdDir())
	switch {
	case err != nil:
		trust = useless
		if !errors.Is(err, errNoData) {
			slog.Warn("the etcd data is damaged, and will not be used", "node", n.Name, "err", err)
		}
	case s.Seat != n.seat():
		trust = salvage
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.self.Log, n.self.Trust, n.self.Running, n.self.Copied = end, trust, false, n.disk.copied()
}

func (n *node) enter(ctx context.Context, s survey, waited time.Duration) error {
	id := n.disk.get().ID
	if err := cmp.Or(n.disk.keepRoom(), n.checkDisk(s)); err != nil {
		return err
	}
	if id != n.disk.get().ID {
		return errors.New("the disk has just been found old") // so s is out of date
	}
	n.mu.Lock()
	n.self.Checked = n.self.Checked || len(s) == len(n.Voters)
	n.mu.Unlock()
	var err error
	way := s.choose(n.Name, len(n.Voters), waited)
	n.restored = way != replace && s.restored()
	switch way {
	case replace:
		err = n.replace(ctx, s.leader())
	case resume:
		err = n.startServer(n.etcdConfig())
	case found:
		err = n.found(ctx, max(s.newestEpoch()+1, time.Now().UnixMilli()))
	default:
		return fmt.Errorf("no quorum: %d of %d voters answer, and %d of those may vote", len(s), len(n.Voters), len(s.sound()))
	}
	if err != nil {
		n.stopServer()
		n.inspect()
		return err
	}
	n.setEpoch(n.disk.get().Epoch)
	return nil
}

// seat is what etcd's membership, inside the data, assumes of the configuration.
func (n *node) seat() string {
	var names []string
	for _, v := range n.Voters {
		names = append(names, v.Name)
	}
	slices.Sort(names)
	return fmt.Sprint(n.Voters[n.index].RaftAddr, names)
}

// setTrust records what the etcd data is from now on.
func (n *node) setTrust(t trust, epoch int64) error {
	err := n.disk.update(func(s *state) { s.Trust, s.Epoch, s.Seat = t, epoch, n.seat() })
	if err == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.self.Trust = t
	}
	return err
}

// replace has the leader swap this voter's member for a learner, which votes only
// once it has caught up.
func (n *node) replace(ctx context.Context, leader string) error {
	v := n.Voters[slices.IndexFunc(n.Voters, func(v Voter) bool { return v.Name == leader })]
	callCtx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	a, err := peer.CallJSON[Voter, admission](callCtx, n.Peer, v.Addr, admitPath, n.Voters[n.index])
	if err != nil {
		return err
	}
	if err := n.setTrust(useless, a.Epoch); err != nil {
		return err
	}
	if err := os.RemoveAll(n.disk.etcdDir()); err != nil {
		return err
	}
	cfg := n.etcdConfig()
	cfg.ClusterState, cfg.InitialCluster = "existing", a.Members
	if err := n.startServer(cfg); err != nil {
		return err
	}
	if err := n.catchUp(ctx); err != nil {
		return err
	}
	return n.setTrust(sound, a.Epoch)
}

// found starts a new epoch with this voter as its only member. The others then join.
func (n *node) found(ctx context.Context, epoch int64) error {
	cfg, dir := n.etcdConfig(), n.disk.etcdDir()
	cfg.InitialClusterToken = fmt.Sprint(epoch)
	n.mu.Lock()
	cfg.ForceNewCluster = min(n.self.Trust, n.disk.get().Trust) != useless
	n.mu.Unlock()
	prepare := setAside
	if cfg.ForceNewCluster {
		slog.Warn("too few voters have sound data, so the group starts again from the longest log, which is this node's", "node", n.Name)
		prepare = commitAll
	}
	if err := prepare(dir); err != nil {
		return err
	}
	if err := n.setTrust(sound, epoch); err != nil {
		return err
	}
	if err := n.startServer(cfg); err != nil {
		return err
	}
	if err := n.catchUp(ctx); err != nil {
		return err
	}
	return n.server.readdress(ctx)
}

// setAside keeps data that cannot be used, as it may be the group's last copy.
func setAside(dir string) error {
	if _, err := os.Stat(dir); err != nil {
		return nil
	}
	aside := dir + ".damaged"
	slog.Error("no voter has usable etcd data, so the group starts empty", "damaged_data", aside)
	return errors.Join(os.RemoveAll(aside), os.Rename(dir, aside))
}

// supervise ends the membership of a running voter whose etcd is of no more use.
func (n *node) supervise(s survey) {
	switch {
	case s.hopeless(len(n.Voters)):
		n.cluster.end(fmt.Errorf("%w: too few voters have sound data", ErrRejoin))
	case s.outvoted(n.Name, n.majority()):
		n.discard(useless, "its etcd data differs from the other voters'")
	}
}

// outvoted reports whether a majority computed another digest than name did, for the same revisions.
func (s survey) outvoted(name string, majority int) bool {
	var own digest
	counts := map[digest]int{}
	for _, r := range s {
		counts[r.Digest]++
		if r.Name == name {
			own = r.Digest
		}
	}
	for d, count := range counts {
		if count >= majority && d != own && d.From == own.From && d.To == own.To {
			return true
		}
	}
	return false
}

// discard leaves the group, with etcd data that is good for t at most.
func (n *node) discard(t trust, reason string) {
	err := n.setTrust(min(t, n.disk.get().Trust), n.disk.get().Epoch)
	n.cluster.end(errors.Join(fmt.Errorf("%w: %s", ErrRejoin, reason), err))
}
