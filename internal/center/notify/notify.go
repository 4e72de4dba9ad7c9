// Package notify is what the center's two senders to an operator's monitoring have in common: the HTTP client,
// and the record of how each receiver is doing. Package remotewrite sends series, and package alerts posts changes.
//
// Each sender runs on the one node that holds its role, and only reads the ledger. So no receiver can delay a delivery.
package notify

import (
	"io"
	"net/http"
	"time"

	promconfig "github.com/prometheus/common/config"

	"tracefold/internal/node/config"
)

const (
	// TenantHeader is where Mimir, Cortex and their Alertmanagers look for the tenant.
	TenantHeader = "X-Scope-OrgID"
	// maxAnswerBytes is how much of a receiver's answer is read. It is of use only as the reason for a refusal.
	maxAnswerBytes = 300
)

// NewClient returns a client that gives each request so long. It follows no redirect, since a
// POST would turn into a GET that succeeds, and the credentials would go to another address.
func NewClient(r config.Receiver, timeout time.Duration) (*http.Client, error) {
	settings := promconfig.HTTPClientConfig{
		TLSConfig:   promconfig.TLSConfig{CAFile: r.CAFile, CertFile: r.CertFile, KeyFile: r.KeyFile},
		ProxyConfig: promconfig.ProxyConfig{ProxyFromEnvironment: true},
	}
	if r.TokenFile != "" {
		settings.Authorization = &promconfig.Authorization{Type: "Bearer", CredentialsFile: r.TokenFile}
	}
	if r.Username != "" {
		settings.BasicAuth = &promconfig.BasicAuth{Username: r.Username, PasswordFile: r.PasswordFile}
	}
	if r.Tenant != "" {
		settings.HTTPHeaders = &promconfig.Headers{Headers: map[string]promconfig.Header{TenantHeader: {Values: []string{r.Tenant}}}}
	}
	client, err := promconfig.NewClientFromConfig(settings, "receiver", promconfig.WithUserAgent("tracefold"))
	if err != nil {
		return nil, err
	}
	client.Transport, client.Timeout = shortAnswers{client.Transport}, timeout
	return client, nil
}

// shortAnswers cuts every answer off after maxAnswerBytes.
type shortAnswers struct{ http.RoundTripper }

func (t shortAnswers) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := t.RoundTripper.RoundTrip(r)
	if err == nil {
		resp.Body = struct {
			io.Reader
			io.Closer
		}{io.LimitReader(resp.Body, maxAnswerBytes), resp.Body}
	}
	return resp, err
}
