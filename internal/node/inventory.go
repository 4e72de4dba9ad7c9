package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

const (
	inventoryPrefix = "node/inventory/" // by name
	inventoryPath   = "/node/inventory"
	// listWithin is how long a draining member has to renew its inventory for a command.
	listWithin = 5 * time.Second
)

var inventoryFormat = codec.Format{Name: "inventory of a node", Magic: "TFNI", Version: 1}

// inventory is what a node holds beyond the files that etcd lists it for. It is kept in etcd, so that it is known
// while the node is away. It goes when etcd loses its data, which is how a node learns that its files may have lost their names.
type inventory struct {
	Disk  string // the node's Member.ID
	Epoch int64  // see coord.Cluster.Epoch
	// Settled is set once the group could lose any one node, since this disk joined it.
	Settled    bool            `json:",omitempty"`
	Unlisted   []unlistedFiles `json:",omitempty"`
	Unreadable int             `json:",omitempty"` // further files, which cannot be handed over at the moment
	Size       int             `json:",omitempty"` // see Role.FormerSize; 0 once it is Settled
}

// unlistedFiles is a number of files that have the same holders.
type unlistedFiles struct {
	Holders []string
	Files   int
}

func (u unlistedFiles) holding() holding {
	return holding{coord.Holding{Holders: u.Holders, Needs: 1}, u.Files}
}

func groupByHolders(list []coord.Holding) (groups []unlistedFiles) {
	files := map[string]int{}
	for _, h := range list {
		files[strings.Join(slices.Sorted(slices.Values(h.Holders)), "\n")]++
	}
	for _, holders := range slices.Sorted(maps.Keys(files)) {
		groups = append(groups, unlistedFiles{strings.Split(holders, "\n"), files[holders]})
	}
	return groups
}

// readInventory decodes an entry, and reports whether it describes the member's present disk in the present epoch.
func (c *custody) readInventory(e coord.Entry, m coord.Member) (inv inventory, current bool) {
	if e.Value == nil {
		return inv, false
	}
	if err := inventoryFormat.UnwrapJSON(e.Value, &inv); err != nil {
		slog.Error("A node's inventory cannot be read", "key", e.Key, "err", err)
		return inventory{}, false
	}
	return inv, inv.Disk == m.ID && inv.Epoch == c.Cluster.Epoch()
}

// resume takes up the inventory of this node's last run, if the group still has it.
func (c *custody) resume(ctx context.Context) error {
	self := c.Cluster.Self()
	e, err := c.Cluster.Get(ctx, inventoryPrefix+self.Name)
	if err != nil {
		return err
	}
	last, current := c.readInventory(e, self)
	// A group that passed over what this node saw committed may have an old inventory of it.
	if _, err := c.FS.List(coord.KeptDir); !current || !errors.Is(err, fs.ErrNotExist) {
		last = inventory{}
	}
	if !last.Settled || len(last.Unlisted)+last.Unreadable > 0 {
		c.Store.DoubtOrphans()
	}
	if last.Settled {
		c.unready.Store(nil)
	}
	c.saved = last
	close(c.resumed)
	return nil
}

// renew lists what this node holds, and saves that if it has changed.
func (c *custody) renew(ctx context.Context, settle bool) (inventory, error) {
	if err := cmp.Or(awaitClosed(ctx, c.resumed), awaitClosed(ctx, c.hasRole)); err != nil {
		return inventory{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	self := c.Cluster.Self()
	list, unreadable, err := c.Store.Unlisted(ctx)
	now := inventory{Disk: self.ID, Epoch: c.Cluster.Epoch(), Settled: settle || c.saved.Settled, Unreadable: unreadable}
	if err == nil && c.role != nil {
		var more []coord.Holding
		more, err = c.role.Unlisted(ctx)
		if list = append(list, more...); !now.Settled {
			now.Size = c.role.FormerSize()
		}
	}
	if err == nil && len(list) > 0 {
		now.Unlisted, err = c.withoutHandedOver(ctx, groupByHolders(list))
	}
	if err != nil || reflect.DeepEqual(now, c.saved) {
		return now, err
	}
	if _, err := c.Cluster.Txn(ctx, nil, coord.Put(inventoryPrefix+self.Name, inventoryFormat.WrapJSON(now))); err != nil {
		c.saved.Disk = "" // the write may have happened, so the next one is not left out
		return now, err
	}
	c.saved = now
	return now, nil
}

// withoutHandedOver leaves out the files that a draining node has handed over. Their new holders list them from then on, and
// may pass them on in turn. An inventory that went on naming those holders would keep this node a member after it has stopped.
func (c *custody) withoutHandedOver(ctx context.Context, groups []unlistedFiles) ([]unlistedFiles, error) {
	members, err := c.Cluster.Members(ctx)
	i := slices.IndexFunc(members, func(m coord.Member) bool { return m.ID == c.Cluster.Self().ID })
	if err != nil || i < 0 || !members[i].Draining {
		return groups, err
	}
	var left []unlistedFiles
	going := c.drain(ctx, survey{members: members}, members[i])
	for _, u := range groups {
		if c.dependents(ctx, survey{holdings: []holding{u.holding()}}, going) > 0 {
			left = append(left, u)
		}
	}
	return left, nil
}

// announce makes sure that the saved inventory has files with these holders. Their number may lag.
func (c *custody) announce(ctx context.Context, holders []string) error {
	slices.Sort(holders)
	if err := awaitClosed(ctx, c.resumed); err != nil {
		return err
	}
	c.mu.Lock()
	saved := c.saved.Disk != "" && slices.ContainsFunc(c.saved.Unlisted, func(u unlistedFiles) bool { return slices.Equal(u.Holders, holders) })
	c.mu.Unlock()
	if saved {
		return nil
	}
	_, err := c.renew(ctx, false)
	return err
}

// serveInventory renews the inventory of a node that is about to go. Its disk goes too, so it gives every orphan the benefit of the doubt.
func (c *custody) serveInventory(ctx context.Context, _ struct{}) (struct{}, error) {
	c.Store.DoubtOrphans()
	_, err := c.renew(ctx, false)
	return struct{}{}, err
}

// survey is a group's members and files at one moment.
type survey struct {
	members     []coord.Member
	inventories map[string]inventory // by Member.ID
	holdings    []holding
	size        int // how many members the group should have
}

// holding stands for some files that have the same holders. It has a File only if etcd lists it.
type holding struct {
	coord.Holding
	files int
}

// survey reads what etcd lists, and the inventory of the member called name, or of every member if that is "".
// The inventories come first: a file leaves them once etcd lists it, so it is in one or the other.
func (c *custody) survey(ctx context.Context, name string) (s survey, err error) {
	if s.members, err = c.Cluster.Members(ctx); err != nil {
		return s, err
	}
	// A draining member leaves out what it has handed over, perhaps to a machine that has been replaced since.
	outdated := func(m coord.Member) bool { return m.Draining && m.Session != "" && !c.haveRenewed(ctx, m) }
	if name == "" && slices.ContainsFunc(s.members, outdated) {
		return s, errors.New("a draining node has yet to list what it holds")
	}
	concerned := slices.DeleteFunc(slices.Clone(s.members), func(m coord.Member) bool { return name != "" && (m.Name != name || outdated(m)) })
	entries, err := c.Cluster.List(ctx, inventoryPrefix+name)
	if err != nil {
		return s, err
	}
	s.inventories, s.size = map[string]inventory{}, len(s.members)
	for _, e := range entries {
		i := slices.IndexFunc(concerned, func(m coord.Member) bool { return e.Key == inventoryPrefix+m.Name })
		if i < 0 {
			continue
		}
		if inv, current := c.readInventory(e, concerned[i]); current {
			s.inventories[inv.Disk], s.size = inv, max(s.size, inv.Size)
			for _, u := range inv.Unlisted {
				s.holdings = append(s.holdings, u.holding())
			}
		}
	}
	listed, err := c.holdings(ctx)
	for _, h := range listed {
		s.holdings = append(s.holdings, holding{h, 1})
	}
	return s, err
}

// haveRenewed has a running member renew its inventory, and reports whether it has.
func (c *custody) haveRenewed(ctx context.Context, m coord.Member) bool {
	ctx, cancel := context.WithTimeout(ctx, listWithin)
	defer cancel()
	_, err := peer.CallJSON[struct{}, struct{}](ctx, c.Peer, m.Addr, inventoryPath, struct{}{})
	return err == nil
}
