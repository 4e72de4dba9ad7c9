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

// Pods returns the names of the pods that a pod's StatefulSet is to have. A pod is told to stop in the same way
// whether its set goes on without it or it is only restarted. A set that is deleted, or scaled to nothing, has none.
func Pods(ctx context.Context, pod string) (pods []string, _ error) {
	dash := strings.LastIndexByte(pod, '-')
	if _, err := strconv.Atoi(pod[dash+1:]); dash < 0 || err != nil {
		return nil, fmt.Errorf("%q is not the name of a StatefulSet's pod", pod)
	}
	token, tokenErr := os.ReadFile(account + "token")
	namespace, namespaceErr := os.ReadFile(account + "namespace")
	authority, err := os.ReadFile(account + "ca.crt")
	if err := errors.Join(tokenErr, namespaceErr, err); err != nil {
		return nil, fmt.Errorf("reading the pod's service account: %w", err)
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
		return nil, nil
	}
	for i := range scale.Spec.Replicas {
		pods = append(pods, fmt.Sprint(pod[:dash+1], i))
	}
	return pods, err
}
