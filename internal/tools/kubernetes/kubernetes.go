// Package kubernetes asks, from inside a pod, the one thing that a stopping node needs to know of Kubernetes.
package kubernetes

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"tracefold/internal/node/access"
)

const account = "/var/run/secrets/kubernetes.io/serviceaccount/"

// ScaledAway reports whether a pod's StatefulSet goes on without it. A pod is told to stop in the same way when
// it is only restarted. A set that is deleted or scaled to nothing stops as a whole, and every pod keeps its place.
func ScaledAway(ctx context.Context, pod string) (bool, error) {
	dash := strings.LastIndexByte(pod, '-')
	ordinal, err := strconv.Atoi(pod[dash+1:])
	if dash < 0 || err != nil {
		return false, fmt.Errorf("%q is not the name of a StatefulSet's pod", pod)
	}
	token, tokenErr := os.ReadFile(account + "token")
	namespace, namespaceErr := os.ReadFile(account + "namespace")
	authority, err := os.ReadFile(account + "ca.crt")
	if err := errors.Join(tokenErr, namespaceErr, err); err != nil {
		return false, fmt.Errorf("reading the pod's service account: %w", err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	server := access.Client{
		URL:   "https://" + net.JoinHostPort(os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")),
		HTTP:  &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}, Timeout: 5 * time.Second},
		Token: string(token),
	}
	var scale struct{ Spec struct{ Replicas int } }
	err = server.GetJSON(ctx, fmt.Sprintf("/apis/apps/v1/namespaces/%s/statefulsets/%s/scale", namespace, pod[:dash]), &scale)
	if status, ok := errors.AsType[*access.StatusError](err); ok && status.Code == http.StatusNotFound {
		return false, nil
	}
	return 0 < scale.Spec.Replicas && scale.Spec.Replicas <= ordinal, err
}
