package coord

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/vfs"
)

// After the list of voters has changed, what was committed lies with the former voters. So
// the rules of an opening hold for them too. One that no longer votes offers its log.

const logPath = "/coord/log"

// seatedWith returns the voters' names in a seat.
func seatedWith(seat string) []string {
	return strings.Fields(strings.Trim(seat[strings.LastIndex(seat, "[")+1:], "]"))
}

// consultFormer amends the decision to open, if the best log comes from other voters than the present ones.
func (v voter) consultFormer(a action, offers survey, now time.Time) action {
	self, _ := a.with.find(v.name)
	offers = offers.where(func(r report) bool {
		return r.usable() && !r.Alien && (!self.usable() || !r.outside(self.Group) && !r.forkOf(self))
	})
	all := slices.Concat(a.with, offers)
	best := all.best()
	if best.Former == nil || !best.usable() {
		return a
	}
	former := voter{group: best.Former}
	a.group, a.heard = former.group, all.where(func(r report) bool { return slices.Contains(former.group, r.Name) })
	for i, r := range a.heard {
		if r.Intact {
			a.heard[i].Trust = sound
		}
	}
	absent := former.unheard(a.heard)
	forced := all.any(func(r report) bool { return r.Forced })
	switch {
	case len(absent) > 0 && now.Sub(v.since) < turnUpWait || !forced && former.objection(a.heard, all.saw()) != "":
		return action{awaited: absent, why: fmt.Sprintf("the voters have changed, and %s of the former ones may have more data; "+
			"start that with the new list too, or run `tracefold stop-waiting`", former.absent(a.heard))}
	case !self.usable() || best.Log.compare(self.Log) > 0:
		return action{verb: fetch, with: survey{best}}
	}
	return a
}

// forkOf reports whether r's log was opened under voters that the group had already replaced.
func (r report) forkOf(other report) bool {
	return other.Served && r.Seated < other.Seated && r.Log.Opening > other.Seated
}

// offerLog readies a node that no longer votes to hand its log on.
func (n *node) offerLog() error {
	if n.disk.get().Seat == "" || !n.inspected.IsZero() && n.unread == nil {
		return nil
	}
	n.Peer.HandleStream(logPath, func(_ context.Context, conn net.Conn) {
		w := tar.NewWriter(conn)
		if err := cmp.Or(w.AddFS(os.DirFS(n.disk.etcdDir())), w.Close()); err != nil {
			slog.Warn("cannot hand on the etcd data", "err", err)
		}
	})
	return n.hold()
}

// offers returns the reports of the former voters that are waiting to join.
func (n *node) offers() (offers survey) {
	for _, h := range n.askers() {
		if list := names(h.Voters); h.Self != nil && slices.Equal(list, names(n.Voters)) && !slices.Contains(list, h.Name) {
			offers = append(offers, *h.Self)
		}
	}
	return offers
}

// fetch makes a former voter's log this voter's own. The old one counts until the new has passed its check.
func (n *node) fetch(ctx context.Context, a action) error {
	from, own := a.with[0], n.report()
	slog.Info("taking over the log of a former voter", "node", n.Name, "from", from.Name)
	n.setPhase(joining)
	n.catchUps++
	ctx, cancel := context.WithTimeout(ctx, time.Duration(n.catchUps)*catchUpTimeout)
	defer cancel()
	conn, err := n.Peer.DialStream(ctx, from.Addr, logPath)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err := n.disk.setLogAside(0); err != nil {
		return err
	}
	if err := unpack(tar.NewReader(conn), vfs.OS(n.disk.etcdDir())); err != nil {
		return err
	}
	log, err := inspect(n.disk.etcdDir())
	if log.end.Opening = from.Log.Opening; err != nil || log.end != from.Log {
		return errors.Join(fmt.Errorf("the log of %s did not arrive whole", from.Name), err)
	}
	err = n.disk.update(func(s *state) {
		s.Group, s.Epoch, s.Opening, s.Pledged = from.Group, from.Epoch, from.Log.Opening, max(s.Pledged, from.Pledged)
		s.Seat, s.Current, s.Seated = fmt.Sprint(from.Former), from.Current, from.Seated
		if s.Joining = false; !own.usable() { // a copy is no second vote
			s.Trust, s.Old = suspect, true
		}
	})
	return cmp.Or(err, errFetched)
}

// errFetched has the voter inspect its new log, and decide again.
var errFetched = errors.New("it has just taken over a former voter's log")

// unpack writes an archive's files durably.
func unpack(archive *tar.Reader, to vfs.FS) error {
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if header.Typeflag != tar.TypeReg {
			continue
		}
		data, err := io.ReadAll(archive)
		if err := cmp.Or(err, to.MkdirAll(path.Dir(header.Name))); err != nil {
			return err
		}
		if err := vfs.WriteAtomic(to, header.Name, data); err != nil {
			return err
		}
	}
}
