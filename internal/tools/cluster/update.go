package cluster

import (
	"fmt"
	"path/filepath"
	"reflect"
	"slices"

	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
)

// scope says which of a directory's nodes a flag of `init` changes.
type scope int

const (
	everyNode   scope = iota
	givenGroups       // the center, and the regions that the command lists
	givenEdges
	centers
	// The added nodes, whose machines may differ from the others. If there are none, it is givenGroups.
	givenMachines
)

// setting is a flag of `init`, and the key of node.yaml that it sets.
type setting struct {
	flag, key string
	scope     scope
	field     func(*config.Node) any // a pointer
	fixed     string                 // why a node that exists cannot take another value
	together  bool                   // an edge whose value differs from most voters' stays out of its region
}

var settings = []setting{
	{flag: "window", key: "window", scope: everyNode, field: func(n *config.Node) any { return &n.Window },
		fixed: "a region's window cannot change once it has data. If no node has run yet, use an empty --dir"},
	{flag: "data-dir", key: "data_dir", scope: givenMachines, field: func(n *config.Node) any { return &n.DataDir },
		fixed: "it would start without its data. Stop the node, move its data, and edit data_dir in its file"},
	{flag: "grace", key: "grace", scope: everyNode, field: func(n *config.Node) any { return &n.Grace }, together: true},
	{flag: "serve-tls", key: "tls.serve", scope: givenGroups, field: func(n *config.Node) any { return &n.TLS.Serve }},
	{flag: "link", key: "link_rate", scope: givenEdges, field: func(n *config.Node) any { return &n.LinkRate }},
	{flag: "spool-bytes", key: "spool_bytes", scope: givenEdges, field: func(n *config.Node) any { return &n.SpoolBytes }},
	{flag: "drop-keys", key: "drop_keys", scope: givenEdges, field: func(n *config.Node) any { return &n.DropKeys }},
	{flag: "dimension", key: "dimensions", scope: givenEdges, field: func(n *config.Node) any { return &n.Dimensions }},
	{flag: "bucket", key: "bucket", scope: centers, field: func(n *config.Node) any { return &n.Bucket }},
	{flag: "remote-write", key: "remote_write.url", scope: centers, field: func(n *config.Node) any { return &n.RemoteWrite.URL }},
	{flag: "alertmanager", key: "alertmanager.urls", scope: centers, field: func(n *config.Node) any { return &n.Alertmanager.URLs }},
	{flag: "listen", key: "listen", scope: givenMachines, field: func(n *config.Node) any { return &n.Listen }},
	{flag: "disk-bytes", key: "disk_bytes", scope: givenMachines, field: func(n *config.Node) any { return &n.DiskBytes }},
	{flag: "memory-bytes", key: "memory_bytes", scope: givenMachines, field: func(n *config.Node) any { return &n.MemoryBytes }},
}

// apply gives n the value that from has, and returns its old one. A list gains the entries, and loses none.
func (s setting) apply(n *config.Node, from config.Node) (old any, changed bool) {
	field, value := reflect.ValueOf(s.field(n)).Elem(), reflect.ValueOf(s.field(&from)).Elem()
	old = field.Interface()
	if list, ok := old.([]string); ok {
		value = reflect.ValueOf(union(list, value.Interface().([]string)))
	}
	field.Set(value)
	return old, !reflect.DeepEqual(old, field.Interface())
}

// Update is what one run of `init` has done to its directory.
type Update struct {
	Added      []config.Node
	Keys       []string // that its flags changed
	Changed    []string // the older nodes in whose files they did
	Together   bool     // one of Keys needs a region's edges to restart together
	OnlyAdded  []string // the flags that the added nodes took, and older ones with other values did not
	Introduced []string // the older nodes whose files now name added ones
}

// Update adds the layout's nodes that dir lacks, and gives its nodes the layout's values for the flags
// that the operator gave. If any node cannot take one, nothing is written.
func (l Layout) Update(dir string, flags []string) (u Update, err error) {
	have, err := existing(dir)
	if err != nil {
		return u, err
	}
	if u.Added, err = Missing(dir, l.Nodes()); err != nil {
		return u, err
	}
	edits := map[string]map[string]any{} // by node, and then by key
	for _, s := range settings {
		if !slices.Contains(flags, s.flag) {
			continue
		}
		for i := range u.Added {
			if l.covers(s.scope, u.Added[i]) {
				s.apply(&u.Added[i], l.Settings)
			}
		}
		for i, n := range have {
			from := l.Settings
			if !filepath.IsAbs(from.DataDir) { // as Load has done for n
				from.DataDir = filepath.Join(n.home, from.DataDir)
			}
			from.DataDir, n.DataDir = filepath.Clean(from.DataDir), filepath.Clean(n.DataDir)
			switch old, changed := s.apply(&n.Node, from); {
			case !changed || !l.covers(s.scope, n.Node):
			case s.scope == givenMachines && len(u.Added) > 0:
				u.OnlyAdded = union(u.OnlyAdded, []string{"--" + s.flag})
			case s.fixed != "":
				return u, fmt.Errorf("--%s: %s has %v, and %s", s.flag, n.Name, old, s.fixed)
			default:
				if edits[n.Name] == nil {
					edits[n.Name] = map[string]any{}
				}
				have[i], edits[n.Name][s.key] = n, s.field(&n.Node)
				if s.key == "tls.serve" && n.TLS.Serve && n.TokenFile+n.MonitorTokenFile == "" {
					have[i].TokenFile, have[i].MonitorTokenFile = tokenFile, monitorTokenFile
					edits[n.Name]["token_file"], edits[n.Name]["monitor_token_file"] = tokenFile, monitorTokenFile
				}
				u.Keys = union(u.Keys, []string{s.key})
				u.Together = u.Together || s.together && n.Role == pki.Edge
			}
		}
	}
	have = slices.DeleteFunc(have, func(n written) bool { return edits[n.Name] == nil })
	for _, n := range have {
		if err := n.Check(); err != nil {
			return u, fmt.Errorf("%s: %w", n.Name, err)
		}
	}
	if err := Write(dir, u.Added); err != nil {
		return u, err
	}
	for _, n := range have {
		if err := n.edit(dir, edits[n.Name]); err != nil {
			return u, err
		}
		u.Changed = append(u.Changed, n.Name)
	}
	u.Introduced, err = Introduce(dir, u.Added)
	return u, err
}

// edit sets some keys in the file of a node under dir. One that gains token files gets its tokens too.
func (n written) edit(dir string, keys map[string]any) (err error) {
	if keys["token_file"] != nil {
		err = issuer{dir: dir}.copyTokens(n, nil)
	}
	for key, value := range keys {
		if err == nil {
			err = config.Set(filepath.Join(n.home, ConfigFile), key, value)
		}
	}
	return err
}

func (l Layout) covers(s scope, n config.Node) bool {
	if n.Role != pki.Edge {
		return s != givenEdges
	}
	return s == everyNode || s != centers && slices.ContainsFunc(l.Regions, func(r Region) bool { return r.Name == n.Region })
}
