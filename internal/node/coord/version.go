package coord

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/version"
	"tracefold/internal/base/vfs"
	"tracefold/internal/node/peer"
)

// How a node learns its group's version, and stays out of a group whose version its build does not support.
//
// The version is a key in etcd. But etcd can lose its data while files in the newer formats survive. So a node notes
// each version on its disk before it writes in it, and raises the key again if it finds that lower.

const (
	versionKey = ownPrefix + "version"
	// joinsKey is rewritten by each node that registers, so that a change of the version can require that none has.
	joinsKey = ownPrefix + "joins"

	versionsPath = "/coord/versions"

	// versionFile is followed by the version. The file is empty, so it cannot be damaged. It is outside this package's folder, so it outlives that.
	versionFile = "group-version-"
)

// versions is what one node tells another about the group's version.
type versions struct {
	Name     string
	Supports version.Range
	At       version.Number // the group's, as far as it knows
	Member   bool           // so At is current
}

func (n *node) versions() versions {
	member := n.cluster.Self().Session != ""
	n.mu.Lock()
	defer n.mu.Unlock()
	return versions{n.Name, n.Supports, cmp.Or(n.noted, n.heard), member}
}

func (s survey) versions() (all []versions) {
	for _, r := range s {
		all = append(all, r.Versions)
	}
	return all
}

func latest(all []versions) versions {
	return slices.MaxFunc(all, func(a, b versions) int { return cmp.Compare(a.At, b.At) })
}

// fits returns a fatal error unless a node's build can join the others.
//
// A build may be so much newer that it no longer writes the group's version. It can still read the group's data.
// So it may start, and will raise the version, once no voter runs an earlier build.
func (own versions) fits(others ...versions) error {
	group := latest(append(others, own))
	if group.At > own.Supports.Newest {
		return fmt.Errorf("%w: the group has reached version %d, as %s knows, and this build supports only %v; start this node with a later build",
			errFatal, group.At, group.Name, own.Supports)
	}
	for _, other := range others {
		if group.At != 0 && group.At < own.Supports.Oldest && other.Supports.Has(group.At) {
			return fmt.Errorf("%w: the group is at version %d, as %s knows, and this build supports only %v; first upgrade to a release between them, and run `tracefold upgrade finish`",
				errFatal, group.At, group.Name, own.Supports)
		}
	}
	return nil
}

// checkBuild keeps a build that does not fit from touching its disk. It asks each voter once, so
// a node that starts before them finds out later.
func checkBuild(ctx context.Context, cfg Config) error {
	noted, err := notedVersion(cfg.Dir)
	if err != nil {
		return nil // start meets that too, and may wait for the disk
	}
	voters := cfg.Seed
	if b, err := vfs.ReadFile(vfs.OS(cfg.Dir), "coord/"+stateFile); err == nil {
		s, _ := decodeState(b) // the configured voters may do
		voters = slices.Concat(voters, s.List.Voters)
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	answers, asked := make(chan versions, len(voters)), map[string]bool{}
	for _, v := range voters {
		if v.Name != cfg.Name && !asked[v.Name] {
			asked[v.Name] = true
			go func() {
				answer, _ := peer.CallJSON[struct{}, versions](ctx, cfg.Peer, v.Addr, versionsPath, struct{}{}) // silence says nothing
				answers <- answer
			}()
		}
	}
	var others []versions
	for len(others) < len(asked) && !slices.ContainsFunc(others, func(v versions) bool { return v.Member }) {
		others = append(others, <-answers)
	}
	return versions{Name: cfg.Dir, Supports: cfg.Supports, At: noted}.fits(others...)
}

// agreeOnVersion returns nil once etcd has a version that this node supports, and that is no lower than any it has written.
func (n *node) agreeOnVersion(ctx context.Context) error {
	u, err := n.cluster.Upgrade(ctx)
	if err != nil {
		return err
	}
	own := n.versions()
	n.mu.Lock()
	want := max(u.Version, n.noted, n.Supports.Oldest)
	n.mu.Unlock()
	if u.Version == 0 {
		want = max(want, firstVersion(append(n.survey(ctx).versions(), own)))
	}
	if err := own.fits(versions{Name: "its etcd", At: want}); err != nil {
		return err
	}
	if want > u.Version {
		u.Nodes = slices.DeleteFunc(u.Nodes, func(b NodeBuild) bool { return b.Away || b.Name == n.Name || b.Supports.Newest == 0 })
		if lacking := u.lacking(want); lacking != nil {
			return fmt.Errorf("this node needs group version %d, but %w; upgrade those, or if the group was restored on purpose, restore or empty %s too", want, lacking, n.Dir)
		}
		if ok, err := n.cluster.raise(ctx, u, want); !ok {
			return cmp.Or(err, errors.New("the group changed while this node set its version"))
		}
	}
	return n.noteVersion(want)
}

// firstVersion returns the version for a group whose etcd has none: the one that it had, or else the newest that these nodes share.
func firstVersion(nodes []versions) version.Number {
	shared := slices.MinFunc(nodes, func(a, b versions) int { return cmp.Compare(a.Supports.Newest, b.Supports.Newest) })
	return cmp.Or(latest(nodes).At, shared.Supports.Newest)
}

// versionGuard returns what a registration needs, so that a node and a version that it lacks cannot both get in.
func (c *Cluster) versionGuard(ctx context.Context) ([]Op, error) {
	if c.node == nil {
		return nil, nil
	}
	e, err := c.Get(ctx, versionKey)
	if at := decode[version.Number](e); err == nil && !c.node.Supports.Has(at) {
		err = fmt.Errorf("%w: the group's version is now %d", ErrRejoin, at)
	}
	return []Op{Put(joinsKey, []byte("{}")).If(Unchanged(e.Key, e.Rev))}, err
}

// followVersion has a member write the newer formats once the group's version rises.
func (n *node) followVersion(ctx context.Context) {
	c := n.cluster
	for at, noted := version.Number(0), n.versions().At; c.await(ctx, func() bool { at = c.view[versionKey].version; return at > noted && n.Supports.Has(at) }); {
		if err := n.noteVersion(at); err != nil {
			slog.Warn("the node goes on writing the older formats", "err", err)
			clock.Sleep(ctx, beatEvery)
			continue
		}
		slog.Info("the group's version has risen, so the node writes the newer formats", "version", at)
		noted = at
	}
}

// noteVersion makes a version durable, and then has the node write in it.
func (n *node) noteVersion(at version.Number) error {
	n.mu.Lock()
	before := n.noted
	n.mu.Unlock()
	if at > before {
		dir := vfs.OS(n.Dir)
		if err := vfs.WriteAtomic(dir, fmt.Sprint(versionFile, at)); err != nil {
			return fmt.Errorf("noting the group's version: %w", err)
		}
		_ = dir.Remove(fmt.Sprint(versionFile, before)) // the highest counts
	}
	n.mu.Lock()
	n.noted = at
	n.mu.Unlock()
	n.Write(at)
	return nil
}

// notedVersion returns the highest version that a data directory may have been written in, or 0.
func notedVersion(dir string) (noted version.Number, _ error) {
	files, err := vfs.OS(dir).List(".")
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	for _, f := range files {
		if number, ok := strings.CutPrefix(f.Name, versionFile); ok {
			at, _ := strconv.Atoi(number) // 0 for a temporary file
			noted = max(noted, version.Number(at))
		}
	}
	return noted, err
}
