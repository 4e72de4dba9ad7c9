package link

import (
	"errors"
	"slices"
	"strings"
)

// nodeProtocol begins the one protocol that a region offers through ALPN. The name of the center node that it wants
// follows, or nothing if any will do. The center selects no protocol, and one that does not know this ignores it.
const nodeProtocol = "tracefold-node/"

var (
	errSplit     = errors.New("the address leads to several center nodes")
	errRelayGone = errors.New("a center node that relays one of the connections is away")
)

// nodeAskedFor finds nodeProtocol among those that a client offers.
func nodeAskedFor(protocols []string) (node string, found bool) {
	for _, p := range protocols {
		if node, found = strings.CutPrefix(p, nodeProtocol); found {
			return node, true
		}
	}
	return "", false
}

// roster is what a center node says in its first reply on a connection, and again when it has changed.
type roster struct {
	node string   // its own name
	via  string   // the node that relays the connection, if any
	up   []string // all nodes that are up, in order
}

func (r roster) encode() string {
	return strings.Join(append([]string{r.node, r.via}, r.up...), " ")
}

func decodeRoster(text string) (_ roster, ok bool) {
	names := strings.Split(text, " ")
	if len(names) < 3 {
		return roster{}, false
	}
	return roster{names[0], names[1], names[2:]}, true
}

// heed takes the roster in a reply, if there is one. The first binds the session to its node.
//
// A connection through a node that is paused or cut off gives no error, and a call on it would wait for over a minute.
// So the session ends as soon as the center says, on any connection, that such a node is away.
func (s *session) heed(text string) error {
	r, ok := decodeRoster(text)
	if !ok {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.node == "" {
		s.node = r.node
	}
	s.centers.learn(s.addr, r.up, r.via != "" || r.node != s.node)
	if r.node != s.node {
		return errSplit
	}
	if r.via != "" && !slices.Contains(s.relays, r.via) {
		s.relays = append(s.relays, r.via)
	}
	if slices.ContainsFunc(s.relays, func(via string) bool { return !slices.Contains(r.up, via) }) {
		return errRelayGone
	}
	return nil
}
