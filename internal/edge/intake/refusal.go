package intake

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
)

var (
	acceptedSpans    = promauto.NewCounter(prometheus.CounterOpts{Name: "tracefold_intake_spans_total", Help: "Spans acknowledged, duplicates included."})
	acceptedProfiles = promauto.NewCounter(prometheus.CounterOpts{Name: "tracefold_intake_profiles_total", Help: "CPU profiles acknowledged, duplicates included."})
	ignoredProfiles  = promauto.NewCounter(prometheus.CounterOpts{Name: "tracefold_intake_ignored_profiles_total", Help: "Profiles of other things than CPU or wall time."})
	acceptedBytes    = promauto.NewCounter(prometheus.CounterOpts{Name: "tracefold_intake_bytes_total", Help: "Bytes of acknowledged requests, as they came."})
	refusedRequests  = promauto.NewCounterVec(prometheus.CounterOpts{Name: "tracefold_intake_refused_total", Help: "Requests refused."}, []string{"reason"})
	inFlightBytes    = promauto.NewGauge(prometheus.GaugeOpts{Name: "tracefold_intake_in_flight_bytes", Help: "Memory held by requests in progress."})
)

// reason is why a request is refused, and how each protocol says so.
type reason struct {
	name    string
	grpc    codes.Code
	http    int
	connect string
	log     rate.Sometimes
}

func newReason(name string, grpc codes.Code, http int, connect string) *reason {
	refusedRequests.WithLabelValues(name) // from zero, or an alert would miss the first
	return &reason{
		name:    name,
		grpc:    grpc,
		http:    http,
		connect: connect,
		log:     rate.Sometimes{Interval: 10 * time.Second},
	}
}

// Only unavailable makes a sender try again. It is 503 and not 429, which the
// released Python SDK takes as final.
var (
	unavailable     = newReason("unavailable", codes.Unavailable, http.StatusServiceUnavailable, "unavailable")
	malformed       = newReason("malformed", codes.InvalidArgument, http.StatusBadRequest, "invalid_argument")
	tooLarge        = newReason("too_large", codes.ResourceExhausted, http.StatusRequestEntityTooLarge, "invalid_argument") // Connect's senders retry resource_exhausted
	unsupported     = newReason("unsupported", codes.Unimplemented, http.StatusUnsupportedMediaType, "unimplemented")
	wrongMethod     = newReason("wrong_method", codes.Unimplemented, http.StatusMethodNotAllowed, "unimplemented")
	unknownSignal   = newReason("unknown_signal", codes.Unimplemented, http.StatusNotFound, "unimplemented")
	unauthenticated = newReason("unauthenticated", codes.Unauthenticated, http.StatusUnauthorized, "unauthenticated")
	handshake       = newReason("handshake", codes.InvalidArgument, http.StatusBadRequest, "invalid_argument")
)

// refusal is the answer to a request that was not acknowledged.
type refusal struct {
	*reason
	message string
	after   time.Duration // how long the answer is held
	local   bool          // another node may take the request
	putOff  bool
}

// pause is how long the sender should wait after the answer.
func (r *refusal) pause() time.Duration {
	if r.putOff {
		return longPause
	}
	return retryAfter
}

// RegionWide is a Sink's reason to push back, which every node would give. The answer is held for a second or more. Senders
// that try the next node at once would otherwise take the cores that the backlog needs (journal/flat-overload.md).
type RegionWide string

func (r RegionWide) Error() string { return string(r) }

// NodeOnly is a Sink's reason to refuse, which other nodes may not have. Its status names no time to wait. A gRPC
// sender's next try goes to its next node, and one that slept after each try here would hardly use the others.
type NodeOnly string

func (r NodeOnly) Error() string { return string(r) }

func (r *reason) errorf(format string, args ...any) error {
	return &refusal{reason: r, message: strings.ToValidUTF8(fmt.Sprintf(format, args...), "?")}
}

func (r *refusal) Error() string { return r.message }

var (
	errBusy        = unavailable.errorf("the edge has too many requests in progress")
	errTooLarge    = tooLarge.errorf("the request is over %d MiB; send smaller batches", MaxRequestBytes>>20)
	errOtherSignal = unknownSignal.errorf("tracefold takes traces and CPU profiles only")
)

// errCutOff is retryable, because it is the network that failed and not the request.
func errCutOff(err error) error {
	return unavailable.errorf("the request did not arrive whole: %v", err)
}

// refuse counts and logs a refusal. Any other error is taken as retryable, so
// that no fault of ours makes a sender drop data.
func refuse(err error, from string) *refusal {
	r, ok := errors.AsType[*refusal](err)
	if !ok {
		r = &refusal{reason: unavailable, message: err.Error()}
	}
	if _, ok := errors.AsType[RegionWide](err); ok {
		r.after = refusals.next(time.Now())
		_, r.putOff = errors.AsType[putOff](err)
	}
	if _, ok := errors.AsType[NodeOnly](err); ok {
		r.local = true
	}
	refusedRequests.WithLabelValues(r.name).Inc()
	r.log.Do(func() { slog.Warn("refused a request", "reason", r.name, "from", from, "message", r.message) })
	return r
}

func (r *refusal) retryInfo() *errdetails.RetryInfo {
	return &errdetails.RetryInfo{RetryDelay: durationpb.New(r.pause())}
}

// hinted reports whether the status has retryInfo.
func (r *refusal) hinted() bool { return r.reason == unavailable && !r.local }

// status is the refusal as a google.rpc.Status.
func (r *refusal) status() *status.Status {
	s := status.New(r.grpc, r.message)
	if r.hinted() {
		s, _ = s.WithDetails(r.retryInfo()) // fails only for code OK
	}
	return s
}
