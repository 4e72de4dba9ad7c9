package peer

import (
	"strconv"
	"strings"
)

const (
	termHeader = "Tracefold-Term"
	// membership begins the paths by which a node learns of a new term, and which therefore ignore terms.
	membership = "/coord/"

	// NoTerm is the term of a node that is between two. It matches none, not even itself.
	NoTerm = -1
)

// ErrOtherTerm refuses a call between nodes whose terms differ. That passes within seconds.
var ErrOtherTerm = Sentinel("peer/other-term", "the group has started again, and one of the two nodes has yet to catch up with that")

// SetTerm makes the node refuse the calls and streams of nodes whose term differs. A group that starts again from
// an old disk has lost records, and uses their numbers again, so the same request means something else in each term.
// A caller without a term, such as an operator's command, is always served.
func (n *Node) SetTerm(term func() int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.term = term
}

// termFor returns the term that goes with a call to path, or "".
func (n *Node) termFor(path string) string {
	n.mu.RLock()
	term := n.term
	n.mu.RUnlock()
	if term == nil || strings.HasPrefix(path, membership) {
		return ""
	}
	return strconv.FormatInt(term(), 10)
}

func (n *Node) sameTerm(path, theirs string) bool {
	ours := n.termFor(path)
	return theirs == "" || ours == "" || theirs == ours && ours != strconv.Itoa(NoTerm)
}

// isSelf reports whether a call may skip the network.
func (n *Node) isSelf(addr, path string) bool {
	return addr == n.Addr() && n.sameTerm(path, n.termFor(path))
}
