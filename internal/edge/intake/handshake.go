package intake

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
)

// failedHandshake counts a connection that ended before its first request, unless it was a probe or was only cut off.
// It had an error of TLS, or else began with the bytes of another protocol.
func failedHandshake(from, first string, err error) {
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		first, err = string(plain.RecordHeader[:]), errors.New("this port needs TLS, and the sender uses none")
	} else if err == nil {
		err = errors.New("the sender uses TLS or a protocol that this port does not")
	}
	network, _ := errors.AsType[*net.OpError](err)
	switch method, _, _ := strings.Cut(first, " "); {
	case method == "GET", method == "HEAD", strings.HasPrefix(method, "OPTIO"):
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), network != nil && (network.Op == "read" || network.Op == "write"):
	default:
		_ = refuse(handshake.errorf("%v", err), from) // there is nobody to answer
	}
}
