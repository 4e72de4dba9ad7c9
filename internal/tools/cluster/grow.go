package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
)

// written is a node that has its directory.
type written struct {
	config.Node
	home string
}

// asWritten returns the node with the paths of its data and secrets relative again, where they lie in its directory.
func (n written) asWritten() config.Node {
	n.SignIn = n.SignIn.Clone()
	for _, path := range append(slices.Collect(maps.Values(n.SignInFiles())), &n.DataDir, &n.TokenFile, &n.MonitorTokenFile) {
		if inHome, err := filepath.Rel(n.home, *path); *path != "" && err == nil && filepath.IsLocal(inHome) {
			*path = inHome
		}
	}
	return n.Node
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

// Missing returns the nodes that dir does not have yet. One that joins a group
// takes that group's voters and settings, which may have been edited.
// A new region takes the other regions' values for the flags of `init`, and their protections.
func Missing(dir string, nodes []config.Node) (missing []config.Node, err error) {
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
	for _, old := range have {
		given := slices.ContainsFunc(nodes, func(n config.Node) bool { return n.Region == old.Region })
		if given && !slices.ContainsFunc(nodes, func(n config.Node) bool { return n.Name == filepath.Base(old.home) }) {
			return nil, fmt.Errorf("%s, at %s, is missing from its group's hosts: keep dead ones in the list too; `tracefold drain` and `tracefold forget` remove a node", old.Name, old.Peer)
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
		missing[i] = typical(n, group)
		missing[i].Voters = grown(missing[i], added)
	}
	return missing, nil
}

// typical returns n with the settings of some nodes. A dead node's file may be out of date, and the files do not say who is dead.
// So each setting has its most usual value, or the last of those, and n drops each key that any of them drops.
func typical(n config.Node, nodes []written) (like config.Node) {
	var examples []reflect.Value
	var dropped []string
	for _, old := range nodes {
		examples, dropped = append(examples, reflect.ValueOf(joining(n, old))), union(dropped, old.DropKeys)
	}
	settings := reflect.ValueOf(&like).Elem()
	for i := range settings.NumField() {
		votes, most := map[string]int{}, 0
		for _, example := range examples {
			encoded, _ := json.Marshal(example.Field(i).Interface()) // plain values
			text := string(encoded)
			if votes[text]++; votes[text] >= most {
				most = votes[text]
				settings.Field(i).Set(example.Field(i))
			}
		}
	}
	like.DropKeys = dropped
	return like
}

// joining returns n with the settings of a node of its group.
func joining(n config.Node, like written) config.Node {
	old := like.asWritten()
	old.Name = n.Name
	old.Zone, old.Peers = "", nil
	old.Peer = n.Peer
	old.Raft = n.Raft
	old.HTTP = n.HTTP
	old.OTLPGRPC = n.OTLPGRPC
	old.Link = n.Link
	if !net.ParseIP(old.Listen).IsUnspecified() { // any other address belongs to one host
		old.Listen = ""
	}
	n.TLS.Serve = old.TLS.Serve
	old.TLS = n.TLS
	// A group that uses TLS and has no token takes only certificates, and so does its new node.
	if old.TokenFile != "" {
		old.TokenFile = tokenFile
	} else if !old.TLS.Serve {
		old.TokenFile = n.TokenFile
	}
	if old.MonitorTokenFile != "" {
		old.MonitorTokenFile = monitorTokenFile
	} else if !old.TLS.Serve {
		old.MonitorTokenFile = n.MonitorTokenFile
	}
	return old
}

// founding returns a node of a new group, which is set up like the nodes of its role in the other groups.
func founding(n config.Node, have []written) config.Node {
	if alike := slices.DeleteFunc(slices.Clone(have), func(old written) bool { return old.Role != n.Role }); len(alike) > 0 {
		usual := typical(n, alike)
		for _, s := range settings {
			s.apply(&n, usual)
		}
	}
	if len(have) > 0 { // every node has these two
		usual := typical(n, have)
		n.Window, n.Grace = usual.Window, usual.Grace
	}
	for _, old := range have {
		n.TLS.Serve = n.TLS.Serve || old.TLS.Serve
		n.DropKeys = union(n.DropKeys, old.DropKeys)
		n.Dimensions = union(n.Dimensions, old.Dimensions)
	}
	return withTokens(n)
}

// grown returns the voters for the files of like's group. A running group chooses its own, and one with a single voter takes
// two more of its live nodes. The files then list two added nodes as well, so that the group can be found without the first.
func grown(like config.Node, added []config.Node) []config.Voter {
	added = slices.DeleteFunc(slices.Clone(added), func(n config.Node) bool { return n.Region != like.Region })
	if len(like.Voters) > 1 || len(added) < 2 {
		return like.Voters
	}
	voters := slices.Clone(like.Voters)
	for _, n := range added[:2] {
		voters = append(voters, config.Voter{Name: n.Name, Peer: n.Peer, Raft: n.RaftAddr()})
	}
	return voters
}

// Introduce tells the nodes under dir of the regions, centers and voters among added,
// which are written already. It returns the other nodes that must restart for that.
// Every file also names the rest of its group, for the machine that may one day replace its node.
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
				edits["voters"], n.Voters = a.Voters, a.Voters
			}
		}
		if len(edits) > 0 && !isNew(n) {
			changed = append(changed, n.Name)
		}
		if peers := n.peersAmong(all); len(peers) > len(n.Peers) { // only a new disk reads those, so nobody need restart
			edits["peers"] = peers
		}
		if err := n.edit(dir, edits); err != nil {
			return nil, err
		}
	}
	return changed, nil
}

// peersAmong returns n's peers, with the other nodes of its group that its file does not name.
func (n written) peersAmong(all []written) map[string]string {
	peers := map[string]string{}
	for _, other := range all {
		if other.Region == n.Region && other.Name != n.Name && !slices.ContainsFunc(n.Voters, func(v config.Voter) bool { return v.Name == other.Name }) {
			peers[other.Name] = other.Peer
		}
	}
	maps.Copy(peers, n.Peers)
	return peers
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
