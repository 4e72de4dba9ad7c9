package coord

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/node/peer"
)

// The operator's way to start a group whose voters wait for some that will not return.

const (
	stopWaitingPath = "/coord/go-on" // a node of c298602d would take this request, on its own path, to give up every absent voter
	listPath        = "/coord/list"
)

// GivenUp is the outcome of StopWaiting.
type GivenUp struct {
	Voters  []string // that did not answer
	Removed bool     // they were a majority, so they are voters no more
}

// StopWaiting lets the voters that answer start the group from the best of their logs, although the absent
// ones may have more. They must be a majority of the voters that the operator has not given up. addr is any node of the group.
func StopWaiting(ctx context.Context, from *peer.Node, addr string, configured []Voter, remove ...string) (GivenUp, error) {
	call, cancel := context.WithTimeout(ctx, callTimeout)
	known, _ := peer.CallJSON[struct{}, []Voter](call, from, addr, listPath, struct{}{}) // the configured ones may do
	cancel()
	var refusals error
	var asked []Voter
	for _, v := range slices.Concat(configured, known) {
		if slices.Contains(asked, v) {
			continue
		}
		asked = append(asked, v)
		call, cancel := context.WithTimeout(ctx, callTimeout)
		given, err := peer.CallJSON[[]string, GivenUp](call, from, v.Addr, stopWaitingPath, remove)
		if cancel(); err == nil {
			return given, nil
		}
		refusals = errors.Join(refusals, fmt.Errorf("%s: %w", v.Name, err))
	}
	return GivenUp{}, refusals
}

func (n *node) serveList(context.Context, struct{}) ([]Voter, error) { return n.list().Voters, nil }

func (n *node) serveStopWaiting(ctx context.Context, remove []string) (GivenUp, error) {
	l := n.list()
	s, v := n.survey(ctx).where(func(r report) bool { return !r.Stuck || r.Unread }), voter{name: n.Name, group: l.names()}
	given := GivenUp{Voters: v.unheard(s), Removed: len(s) < l.majority()}
	kept := voterList{Voters: slices.DeleteFunc(slices.Clone(l.Voters), func(v Voter) bool {
		return slices.Contains(given.Voters, v.Name) && slices.Contains(remove, v.Name)
	})}
	n.mu.Lock()
	otherRelease, ignored := n.otherRelease, n.ignored
	n.mu.Unlock()
	switch {
	case !l.has(n.Name):
		return given, errors.New("it is no voter")
	case otherRelease: // those voters run, so to go on without them would split the group
		return given, errors.New("the voters that it waits for are not all gone" + ignored)
	case s.any(func(r report) bool { return r.Leading || r.Led && given.Removed }) || n.report().Phase != stopped && !given.Removed:
		return given, errors.New("it is not waiting for other voters")
	case len(s) < kept.majority():
		return given, fmt.Errorf("%s. To go on without those for good, give --remove %s", v.objection(s, position{}), strings.Join(given.Voters, ","))
	case len(remove) > 0 && !given.Removed:
		return given, errors.New("most voters answer, so leave out --remove, and use `tracefold voters remove` once they run")
	case given.Removed:
		if err := n.removeWithoutQuorum(l, given.Voters, s); err != nil {
			return given, err
		}
	}
	given.Voters = append(given.Voters, slices.Sorted(maps.Keys(n.mayKnowMore()))...)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.self.Forced = true
	return given, nil
}

// removeWithoutQuorum saves a list that no log has. The bootstrap that follows writes it, and marks the loss.
func (n *node) removeWithoutQuorum(old voterList, absent []string, s survey) error {
	n.entering.Lock()
	defer n.entering.Unlock()
	if n.report().Gone || n.list().Version != old.Version {
		return errors.New("it has moved on; try again")
	}
	l := old.next(max(s.promised()+1, s.saw().Bootstrap+1, time.Now().UnixMilli()))
	for _, name := range absent {
		l.remove(name, "")
	}
	return n.keepList(l)
}
