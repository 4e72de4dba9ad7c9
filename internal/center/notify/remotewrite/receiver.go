package remotewrite

import (
	"bytes"
	"context"
	"io"
	"iter"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/exp/api/remote"
	"github.com/prometheus/prometheus/prompb"
	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/notify"
	"tracefold/internal/node/config"
)

const (
	// requestSamples is as many as Prometheus itself sends at a time, which receivers' limits allow for.
	requestSamples = 2000
	requestsAtOnce = 8
	requestTime    = 30 * time.Second
)

// samples has at most one sample of any series, so they may arrive in any order.
type samples = iter.Seq[prompb.TimeSeries]

// receiver is the other end. Its client tries again after a failure of the network, a 429 or a 5xx.
type receiver struct{ api *remote.API }

func newReceiver(cfg config.RemoteWrite) (*receiver, error) {
	client, err := notify.NewClient(cfg.Receiver, requestTime)
	if err != nil {
		return nil, err
	}
	client.Transport = refusals{client.Transport}
	api, err := remote.NewAPI(cfg.URL, remote.WithAPIPath(""), remote.WithAPIHTTPClient(client),
		remote.WithAPIBackoff(remote.BackoffConfig{Min: 100 * time.Millisecond, Max: failedPause}))
	return &receiver{api}, err
}

// describe sends the metrics' types, in one try.
func (r *receiver) describe(ctx context.Context, metadata []prompb.MetricMetadata) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	_, err := r.api.Write(ctx, remote.WriteV1MessageType, &prompb.WriteRequest{Metadata: metadata}, remote.WithWriteRetryCallback(remote.RetryCallback(giveUp)))
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// send returns once the receiver has taken each sample or refused it for good. It returns one such refusal.
// Each request is tried until ctx ends, so that a receiver which limits the rate gets the whole window in the end.
func (r *receiver) send(ctx context.Context, all samples, retrying func(error)) (refusal, _ error) {
	var once sync.Once
	g, sending := errgroup.WithContext(ctx)
	g.SetLimit(requestsAtOnce)
	post := func(batch []prompb.TimeSeries) {
		g.Go(func() error {
			var refused bool
			_, err := r.api.Write(context.WithValue(sending, refusedKey{}, &refused), remote.WriteV1MessageType,
				&prompb.WriteRequest{Timeseries: batch}, remote.WithWriteRetryCallback(retrying))
			if !refused {
				return err
			}
			once.Do(func() { refusal = err })
			return nil
		})
	}
	var batch []prompb.TimeSeries
	for series := range all {
		if batch = append(batch, series); len(batch) == requestSamples {
			if post(batch); sending.Err() != nil {
				break
			}
			batch = nil
		}
	}
	if len(batch) > 0 && sending.Err() == nil {
		post(batch)
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	return refusal, ctx.Err()
}

// refusedKey is that of a *bool in a request's context, which refusals sets. The client's errors lack the status.
type refusedKey struct{}

// refusals tells the answers that turn down samples, which no later try would change, from those about the address or the credentials.
type refusals struct{ http.RoundTripper }

func (t refusals) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := t.RoundTripper.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, err
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	// Prometheus 2.42 answers 500 to a sample from before its out_of_order_time_window.
	if resp.StatusCode == http.StatusInternalServerError && bytes.Contains(body, []byte("too old sample")) {
		resp.StatusCode = http.StatusBadRequest
	}
	if refused, asked := r.Context().Value(refusedKey{}).(*bool); asked {
		*refused = resp.StatusCode == http.StatusBadRequest || resp.StatusCode == http.StatusConflict // Thanos answers 409
	}
	return resp, nil
}
