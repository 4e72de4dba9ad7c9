package peer

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"

	"tracefold/internal/node/pki"
)

const (
	versionHeader = "Tracefold-Peer"
	// protocolVersion keeps out the releases that have no group version. Raising it would rule out a rolling upgrade; see package version.
	protocolVersion = "8"

	// versionRefusal begins the answer to a caller with another version, in every release. The node's own version follows it.
	versionRefusal = "this node speaks peer protocol "
)

// ErrOtherRelease is the answer of a healthy node that speaks another version of the protocol.
var ErrOtherRelease = Sentinel("peer/other-release", "it runs another release of tracefold")

// OneRelease tells an operator what to do about ErrOtherRelease.
const OneRelease = "run the same release on every node of the group, and keep each node's data"

// refuseVersion answers a caller that has another version. It also logs that, since an older caller does not say so itself.
func (n *Node) refuseVersion(w http.ResponseWriter, r *http.Request) {
	theirs := r.Header.Get(versionHeader)
	n.complaints.Do(func() {
		caller, _ := pki.Peer(r.TLS)
		slog.Error("A node or command of another release of tracefold was refused, and may report this node as absent: "+OneRelease,
			"caller", caller.Name, "from", r.RemoteAddr, "its_protocol", theirs, "own_protocol", protocolVersion)
	})
	http.Error(w, versionRefusal+protocolVersion+", not "+theirs, http.StatusBadRequest)
}

// asOtherRelease returns nil unless an answer comes from refuseVersion.
func asOtherRelease(status int, message string) *Error {
	versions, ok := strings.CutPrefix(message, versionRefusal)
	if !ok || status != http.StatusBadRequest {
		return nil
	}
	theirs, _, _ := strings.Cut(versions, ",")
	return remote(fmt.Errorf("%w, with peer protocol %s where this one has %s", ErrOtherRelease, theirs, protocolVersion))
}
