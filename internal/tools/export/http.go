package export

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"tracefold/internal/base/direct"
)

// httpClient returns the client for OTLP/HTTP. The exporter's own takes any answer with status 200 for an acknowledgement.
// An exporter that is given a client no longer reads the variables for certificates and the timeout, so they are read here.
func httpClient() (*http.Client, error) {
	settings := new(tls.Config)
	if file := variable("CERTIFICATE"); file != "" {
		pem, err := os.ReadFile(file)
		if err != nil {
			return nil, fmt.Errorf("the endpoint's authority: %w", err)
		}
		settings.RootCAs = x509.NewCertPool()
		settings.RootCAs.AppendCertsFromPEM(pem) // with none, the handshake says that the authority is unknown
	}
	if certificate, key := variable("CLIENT_CERTIFICATE"), variable("CLIENT_KEY"); certificate != "" && key != "" {
		pair, err := tls.LoadX509KeyPair(certificate, key)
		if err != nil {
			return nil, fmt.Errorf("the certificate for the endpoint: %w", err)
		}
		settings.Certificates = []tls.Certificate{pair}
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = settings
	client := direct.Client(transport)
	client.Transport, client.Timeout = onlyOTLP{client.Transport}, 10*time.Second
	if millis, err := strconv.Atoi(variable("TIMEOUT")); err == nil {
		client.Timeout = time.Duration(millis) * time.Millisecond
	}
	return client, nil
}

// variable returns one of OpenTelemetry's settings for an exporter of traces.
func variable(name string) string {
	return strings.TrimSpace(cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_"+name), os.Getenv("OTEL_EXPORTER_OTLP_"+name)))
}

// onlyOTLP fails if a successful answer has a body that is neither protobuf nor JSON.
// The exporter looks for rejected spans only under two exact content types, so each answer is given one of those.
type onlyOTLP struct{ http.RoundTripper }

func (t onlyOTLP) RoundTrip(r *http.Request) (*http.Response, error) {
	const longest = 4 << 20
	resp, err := t.RoundTripper.RoundTrip(r)
	if err != nil || resp.StatusCode/100 != 2 {
		return resp, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, longest))
	switch {
	case err != nil:
		return nil, err
	case len(body) == 0, strings.HasSuffix(direct.MediaType(resp), "protobuf"):
		resp.Header.Set("Content-Type", "application/x-protobuf")
	case json.Valid(body):
		resp.Header.Set("Content-Type", "application/json")
	default:
		return nil, fmt.Errorf("the answer is not OTLP, but %.80q: %w", body, direct.ErrMisdirected)
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}
