package coord

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"tracefold/internal/base/vfs"
)

// A voter that loses its disk falls back on the voters in its configuration. If the group has grown since that was
// written, the voter would take itself for a new group of one, and answer from no data. Two things outside its disk tell
// that from a first start: a note of the later voters, which the node keeps beside its configuration, and the other nodes
// that `init` lists there. The voter then starts no group until those nodes have answered.

// growth is what a node knows of its group's growth from outside its disk.
type growth struct {
	mu       sync.Mutex
	noted    voterList       // in Config.Note
	answered map[string]bool // the nodes that know no later voters than this one does
	vouched  bool            // one of those has been a member, and so knows the voters
	warned   bool
}

// readNote takes a note that cannot be read for none, since the node must start in any case.
func (n *node) readNote() {
	n.growth.answered = map[string]bool{}
	text, err := os.ReadFile(n.Note)
	if err == nil {
		err = json.Unmarshal(text, &n.growth.noted)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the note of the group's voters cannot be read", "file", n.Note, "err", err)
	}
}

// keepNote makes the note say what the disk does. A group that still has its first voters needs none.
func (n *node) keepNote() {
	g := &n.growth
	g.mu.Lock()
	defer g.mu.Unlock()
	l := n.disk.get().List
	if n.Note == "" || l.Version == g.noted.Version {
		return
	}
	dir := filepath.Dir(n.Note)
	err := os.MkdirAll(dir, 0o755)
	if err == nil {
		err = vfs.WriteAtomic(vfs.OS(dir), filepath.Base(n.Note), encode(voterList{Voters: l.Voters, Version: l.Version}))
	}
	if err == nil {
		g.noted = l
	} else if !g.warned && !slices.Equal(l.names(), voterList{Voters: n.Seed}.names()) {
		g.warned = true
		slog.Warn("the group's voters have changed, and this node cannot note that beside its configuration; list them under `voters`, in case it loses its disk",
			"voters", l.names(), "err", err)
	}
}

// mayKnowMore returns the addresses of the nodes that may know later voters than this one does, and have yet to answer.
func (n *node) mayKnowMore() map[string]string {
	g, sound := &n.growth, n.report().sound()
	g.mu.Lock()
	defer g.mu.Unlock()
	own, l, others := n.disk.get().List, n.list(), map[string]string{}
	switch {
	case g.noted.Version > own.Version:
		for _, v := range g.noted.Voters {
			others[v.Name] = v.Addr
		}
	case !sound && !g.vouched && own.Version == 0 && len(l.Voters) == 1 && len(n.Peers) > 1: // a lone voter makes voters of any two others
		maps.Copy(others, n.Peers)
	}
	maps.DeleteFunc(others, func(name, _ string) bool { return l.has(name) || g.answered[name] })
	return others
}

// heardFrom notes the report of a node that is not among this one's voters.
func (n *node) heardFrom(r report) {
	n.growth.mu.Lock()
	defer n.growth.mu.Unlock()
	if r.List.Version <= n.disk.get().List.Version {
		n.growth.answered[r.Name] = true
		n.growth.vouched = n.growth.vouched || r.List.Voters != nil
	}
}

// checkGrowth returns nil if this voter may start the group from the voters that it knows.
func (n *node) checkGrowth(s survey) error {
	if n.listening() {
		return errors.New("the group may have other voters than this one knows of")
	}
	silent := slices.Sorted(maps.Keys(n.mayKnowMore()))
	if len(silent) == 0 || s.any(func(r report) bool { return r.Forced }) {
		return nil
	}
	return fmt.Errorf("this node's disk is empty or old, and %s may be voters that hold the group's data; start them, or if they are gone for good, run `tracefold stop-waiting`",
		strings.Join(silent, " and "))
}
