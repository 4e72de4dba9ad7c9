package intake

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/base/beat"
	"tracefold/internal/edge/intake/http1"
)

const (
	typeProtobuf = "application/x-protobuf"
	typeJSON     = "application/json"
	typeConnect  = "application/proto"

	tracesPath = "/v1/traces"
)

// HTTP returns a server for routes that include a Handler's.
func HTTP(routes http.Handler) *http1.Server {
	return &http1.Server{Handler: routes, Rejected: failedHandshake}
}

// Handler serves POST /v1/traces, /v1development/profiles, /ingest and /push.v1.PusherService/Push.
func (s *Server) Handler() http.Handler {
	mux := http.NewServeMux()
	for path, serve := range map[string]http.HandlerFunc{
		tracesPath:   s.serveOTLP(s.protobufTraces, s.jsonTraces),
		profilesPath: s.serveOTLP(protobufProfiles, jsonProfiles),
		"/ingest":    s.serveIngest,
		pushMethod:   s.servePush,
	} {
		mux.HandleFunc("POST "+path, serve)
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Allow", http.MethodPost)
			answerOTLP(w, r, wrongMethod.errorf("send data with POST"))
		})
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet || r.Method == http.MethodHead { // a browser or a probe, and so no refusal of data
			http.NotFound(w, r)
			return
		}
		answerOTLP(w, r, unknownSignal.errorf("there is no route %.100q: send spans to %s, and profiles to %s, /ingest or %s", r.URL.Path, tracesPath, profilesPath, pushMethod))
	})
	for _, path := range []string{"/v1/metrics", "/v1/logs"} {
		mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) { answerOTLP(w, r, errOtherSignal) })
	}
	return s.boundStreams(mux)
}

// maxStreams is how many requests over HTTP/2 may be open. One connection can bring hundreds,
// and they hold memory before they are admitted, and after they are refused.
const maxStreams = 4096

func (s *Server) boundStreams(next http.Handler) http.Handler {
	streams := semaphore.NewWeighted(maxStreams)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 2 {
			if !streams.TryAcquire(1) {
				if s.allowed(r.Header.Get("Authorization"), r.TLS) == nil { // or a stranger could mark windows
					_ = s.noteBusy(errBusy)
				}
				Unavailable(w, r, errBusy)
				return
			}
			defer streams.Release(1)
		}
		next.ServeHTTP(w, r)
	})
}

func mediaType(r *http.Request) string {
	name, _, _ := strings.Cut(r.Header.Get("Content-Type"), ";")
	return strings.ToLower(strings.TrimSpace(name))
}

func isProtobuf(mediaType string) bool {
	return mediaType == typeProtobuf || mediaType == "application/protobuf"
}

// takeHTTP runs a request with the decoder that choose returns for it.
func (s *Server) takeHTTP(w http.ResponseWriter, r *http.Request, choose func(*http.Request) (decoder, error)) (passedOver, error) {
	if err := s.allowed(r.Header.Get("Authorization"), r.TLS); err != nil {
		return passedOver{}, err
	}
	decode, err := choose(r)
	if err != nil {
		return passedOver{}, err
	}
	if r.ContentLength == 0 && r.Header.Get("Content-Length") == "" { // whatever follows the headers would pass for nothing
		return passedOver{}, malformed.errorf("the request does not say how long it is: give Content-Length, or send chunks with HTTP/1.1")
	}
	limitReading(w)
	c, err := s.open(callBytes)
	if err != nil {
		return passedOver{}, err
	}
	defer c.release()
	err = s.take(r.Context(), c, body{
		ticket:   Ticket{From: r.RemoteAddr, Profiles: r.URL.Path != tracesPath},
		encoding: r.Header.Get("Content-Encoding"),
		json:     mediaType(r) == typeJSON,
		read:     func() error { return c.readAll(r.Body, r.ContentLength) },
		cutOff:   func() { _ = http.NewResponseController(w).SetReadDeadline(time.Now()) },
	}, decode)
	// Only a flooded region is short of CPU. Any other push-back should end as soon as it can.
	if _, all := errors.AsType[RegionWide](err); all && c.slim && s.waste.tooMuch(time.Now(), r.ContentLength) {
		err = putOff{err}
	}
	return c.passed, err
}

func limitReading(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(requestTimeout)) // fails only without a connection
}

// refuseHTTP sends a refusal, in the form that format gives it.
func refuseHTTP(w http.ResponseWriter, r *http.Request, err error, contentType string, format func(*refusal) []byte) {
	ref := refuse(err, r.RemoteAddr)
	// A sender that is still writing would see a broken connection and not the answer.
	if r.Header.Get("Expect") == "" && r.ContentLength <= 2*MaxRequestBytes {
		most := int64(2 * MaxRequestBytes)
		if ref.reason == unauthenticated {
			most = 1 << 20
		}
		if ref.reason != unavailable {
			limitReading(w)
		}
		_, _ = io.CopyN(io.Discard, r.Body, most)
	}
	beat.Sleep(r.Context(), ref.after)
	switch ref.reason {
	case unavailable:
		w.Header().Set("Retry-After", strconv.Itoa(int(ref.pause().Seconds())))
	case unauthenticated:
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	w.Header().Set("Content-Type", contentType)
	w.WriteHeader(ref.http)
	_, _ = w.Write(format(ref))
}

func refusePlain(w http.ResponseWriter, r *http.Request, err error) {
	refuseHTTP(w, r, err, "text/plain; charset=utf-8", func(ref *refusal) []byte { return []byte(ref.message + "\n") })
}

func refuseConnect(w http.ResponseWriter, r *http.Request, err error) {
	refuseHTTP(w, r, err, typeJSON, func(ref *refusal) []byte {
		body, _ := json.Marshal(map[string]string{"code": ref.connect, "message": ref.message})
		return body
	})
}

// Unavailable tells a sender to try again, in the form of its protocol, for an edge that has no Server yet.
func Unavailable(w http.ResponseWriter, r *http.Request, reason error) {
	r = r.Clone(r.Context())
	r.Body = http.NoBody // reading it would let a slow sender hold up the edge's start
	switch err := unavailable.errorf("%v", reason); r.URL.Path {
	case pushMethod:
		refuseConnect(w, r, err)
	case "/ingest":
		refusePlain(w, r, err)
	default:
		answerOTLP(w, r, err)
	}
}

func (s *Server) serveOTLP(fromProtobuf, fromJSON decoder) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		passed, err := s.takeHTTP(w, r, func(r *http.Request) (decoder, error) {
			switch t := mediaType(r); {
			case isProtobuf(t):
				return fromProtobuf, nil
			case t == typeJSON:
				return fromJSON, nil
			default:
				return nil, unsupported.errorf("Content-Type is %.60q: use %s or %s", t, typeProtobuf, typeJSON)
			}
		})
		if err != nil || passed.unknown == 0 {
			answerOTLP(w, r, err)
			return
		}
		w.Header().Set("Content-Type", mediaType(r))
		_, _ = w.Write(passed.otlpAnswer(mediaType(r) == typeJSON))
	}
}

// answerOTLP answers in the request's type if that is protobuf, and otherwise in JSON.
func answerOTLP(w http.ResponseWriter, r *http.Request, err error) {
	contentType, marshal, success := typeJSON, protojson.Marshal, "{}"
	if t := mediaType(r); isProtobuf(t) {
		contentType, marshal, success = t, proto.Marshal, ""
	}
	if err != nil {
		refuseHTTP(w, r, err, contentType, func(ref *refusal) []byte {
			body, _ := marshal(ref.status().Proto()) // the message is valid UTF-8
			return body
		})
		return
	}
	w.Header().Set("Content-Type", contentType)
	_, _ = io.WriteString(w, success)
}

func (s *Server) serveIngest(w http.ResponseWriter, r *http.Request) {
	passed, err := s.takeHTTP(w, r, ingestDecoder)
	if err != nil {
		refusePlain(w, r, err)
	} else if passed.profiles > 0 {
		fmt.Fprintln(w, "not stored: tracefold keeps profiles of CPU and wall time only")
	}
}

// servePush speaks the unary form of the Connect protocol.
func (s *Server) servePush(w http.ResponseWriter, r *http.Request) {
	passed, err := s.takeHTTP(w, r, func(r *http.Request) (decoder, error) {
		switch t := mediaType(r); t {
		case typeConnect, typeProtobuf:
			return pushedProfiles, nil
		case typeJSON:
			return pushedJSON, nil
		default:
			return nil, unsupported.errorf("Content-Type is %.60q: use %s or %s, or gRPC on the gRPC port", t, typeConnect, typeJSON)
		}
	})
	if err != nil {
		refuseConnect(w, r, err)
		return
	}
	if passed.unknown > 0 { // the answer to a push has no fields
		w.Header().Set("Tracefold-Warning", passed.message())
	}
	if mediaType(r) == typeJSON {
		answerOTLP(w, r, nil) // an empty object
		return
	}
	w.Header().Set("Content-Type", typeConnect)
}
