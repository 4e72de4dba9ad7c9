package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
)

// written is a node that has its directory.
type written struct {
	config.Node
	home string
}

// existing returns the nodes under dir, which need not exist.
func existing(dir string) (nodes []written, err error) {
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		home := filepath.Join(dir, entry.Name())
		path := filepath.Join(home, ConfigFile)
		if _, err := os.Stat(path); err != nil {
			continue
		}
		n, err := config.Load(path, "")
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, written{n, home})
	}
	return nodes, nil
}

// Forgotten asks a running node which names its group has forgotten.
type Forgotten func(config.Node) []string

// Missing returns the nodes that dir does not have yet. One that joins a group
// takes that group's voters and settings, which may have been edited, but a lone
// voter gets company. A new region takes the window and grace of the others, and their protections.
// forgotten, if it is set, is called only before an older node gets a seat.
func Missing(dir string, nodes []config.Node, forgotten Forgotten) (missing []config.Node, err error) {
	have, err := existing(dir)
	if err != nil {
		return nil, err
	}
	for _, n := range nodes {
		if i := slices.IndexFunc(have, func(old written) bool { return filepath.Base(old.home) == n.Name }); i < 0 {
			missing = append(missing, n)
		} else if have[i].Peer != n.Peer {
			return nil, fmt.Errorf("%s is at %s, not %s: keep the order of the hosts, dead ones too, and add new ones at the end", n.Name, have[i].Peer, n.Peer)
		}
	}
	added := slices.Clone(missing)
	for i, n := range added {
		// The center is the group without a region.
		group := slices.DeleteFunc(slices.Clone(have), func(old written) bool { return old.Region != n.Region })
		if len(group) == 0 {
			missing[i] = founding(n, have)
			continue
		}
		like, err := current(group)
		if err != nil {
			return nil, err
		}
		like.Voters = grown(like.Voters, n.Voters, added, group, forgotten)
		missing[i] = joining(n, like)
	}
	return missing, nil
}

// current returns a node that has its group's present voters. A dead node's directory may have
// an earlier list, so the one that counts is that which all of its own voters have.
func current(group []written) (written, error) {
	same := func(a, b written) bool { return sameVoters(a.Voters, b.Voters) }
	agreed := slices.DeleteFunc(slices.Clone(group), func(n written) bool {
		return slices.ContainsFunc(group, func(v written) bool { return slices.Contains(voterNames(n.Voters), v.Name) && !same(n, v) })
	})
	if len(agreed) > 0 && !slices.ContainsFunc(agreed, func(n written) bool { return !same(n, agreed[0]) }) {
		return agreed[0], nil
	}
	a := group[0]
	b := group[slices.IndexFunc(group, func(n written) bool { return !same(n, a) })]
	return written{}, fmt.Errorf("%s has the voters %v, and %s has %v: put the group's present voters in every %s under %s, dead nodes' too",
		a.Name, voterNames(a.Voters), b.Name, voterNames(b.Voters), ConfigFile, filepath.Dir(a.home))
}

func sameVoters(a, b []config.Voter) bool { return slices.Equal(voterNames(a), voterNames(b)) }

func voterNames(voters []config.Voter) (names []string) {
	for _, v := range voters {
		names = append(names, v.Name)
	}
	slices.Sort(names)
	return names
}

// joining returns n with the settings of a node of its group.
func joining(n config.Node, like written) config.Node {
	old := like.Node
	old.Name = n.Name
	old.Zone = ""
	old.Peer = n.Peer
	old.HTTP = n.HTTP
	old.OTLPGRPC = n.OTLPGRPC
	old.Link = n.Link
	if !net.ParseIP(old.Listen).IsUnspecified() || n.Listen != "" { // any other address belongs to one host
		old.Listen = n.Listen
	}
	n.TLS.Serve = old.TLS.Serve
	if inHome, err := filepath.Rel(like.home, old.DataDir); n.DataDir != DefaultDataDir {
		old.DataDir = n.DataDir
	} else if err == nil && filepath.IsLocal(inHome) {
		old.DataDir = inHome // as it was written
	}
	old.TLS = n.TLS
	// A group that uses TLS and has no token takes only certificates, and so does its new node.
	if old.TokenFile != "" || !old.TLS.Serve {
		old.TokenFile = n.TokenFile
	}
	if old.MonitorTokenFile != "" || !old.TLS.Serve {
		old.MonitorTokenFile = n.MonitorTokenFile
	}
	return old
}

// founding returns a node of a new group, with what all groups share.
func founding(n config.Node, have []written) config.Node {
	for _, old := range have {
		n.Window = old.Window
		n.Grace = old.Grace
		n.TLS.Serve = n.TLS.Serve || old.TLS.Serve
		n.DropKeys = union(n.DropKeys, old.DropKeys)
		n.Dimensions = union(n.Dimensions, old.Dimensions)
	}
	return n
}

// grown returns the voters of a group that has some, and would have ideal if it were new. The nodes themselves go from
// one voter to more while they run, and in no other case. Added nodes get the seats first, as an older one may be gone.
func grown(have, ideal []config.Voter, added []config.Node, group []written, forgotten Forgotten) []config.Voter {
	if len(have) > 1 {
		return have
	}
	candidates := slices.DeleteFunc(slices.Clone(added), func(n config.Node) bool { return n.Region != group[0].Region })
	seats, fresh := len(ideal)-1, len(candidates)
	for _, n := range group {
		if n.Name != have[0].Name && sameVoters(n.Voters, have) {
			candidates = append(candidates, n.Node)
		}
	}
	voter := slices.IndexFunc(group, func(n written) bool { return n.Name == have[0].Name })
	if fresh < seats && seats <= len(candidates) && voter >= 0 && forgotten != nil {
		gone := forgotten(group[voter].Node)
		older := slices.DeleteFunc(candidates[fresh:], func(n config.Node) bool { return slices.Contains(gone, n.Name) })
		candidates = candidates[:fresh+len(older)]
	}
	if len(candidates) < seats {
		return have
	}
	_, port, _ := net.SplitHostPort(ideal[0].Raft) // which is the same on every host
	voters := slices.Clone(have)
	for _, n := range candidates[:seats] {
		host, _, _ := net.SplitHostPort(n.Peer)
		voters = append(voters, config.Voter{Name: n.Name, Peer: n.Peer, Raft: net.JoinHostPort(host, port)})
	}
	slices.SortFunc(voters, func(a, b config.Voter) int { return strings.Compare(a.Name, b.Name) })
	return voters
}

// Introduce tells the nodes under dir of the regions, centers and voters among added,
// which are written already. It returns the other nodes whose files changed.
func Introduce(dir string, added []config.Node) (changed []string, err error) {
	all, err := existing(dir)
	if err != nil {
		return nil, err
	}
	isNew := func(n written) bool {
		return slices.ContainsFunc(added, func(a config.Node) bool { return a.Name == n.Name })
	}
	var regions, oldRegions, links []string
	for _, n := range all {
		switch {
		case n.Role == pki.Edge:
			regions = union(regions, []string{n.Region})
			if !isNew(n) {
				oldRegions = union(oldRegions, []string{n.Region})
			}
		case isNew(n):
			links = append(links, n.Link)
		}
	}
	grew := len(regions) > max(len(oldRegions), 1)
	for _, n := range all {
		edits := map[string]any{}
		if list := union(n.Regions, regions); n.Role == pki.Center && grew && len(list) > len(n.Regions) {
			edits["regions"] = list
		}
		if list := union(n.Centers, links); n.Role == pki.Edge && len(list) > len(n.Centers) {
			edits["centers"] = list
		}
		for _, a := range added {
			if a.Region == n.Region && len(a.Voters) > len(n.Voters) {
				edits["voters"] = a.Voters
			}
		}
		for key, value := range edits {
			if err := config.Set(filepath.Join(n.home, ConfigFile), key, value); err != nil {
				return nil, err
			}
		}
		if len(edits) > 0 && !isNew(n) {
			changed = append(changed, n.Name)
		}
	}
	return changed, nil
}

// union returns a, and then what only b has.
func union(a, b []string) []string {
	a = slices.Clone(a)
	for _, s := range b {
		if !slices.Contains(a, s) {
			a = append(a, s)
		}
	}
	return a
}
