package intake

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"github.com/go-faster/jx"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pprofile"

	"tracefold/internal/edge/intake/topprof"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
	"tracefold/internal/span/redact"
)

const (
	profilesPath   = "/v1development/profiles"
	profilesMethod = "/opentelemetry.proto.collector.profiles.v1development.ProfilesService/Export"
)

// protobufProfiles decodes OTLP's ExportProfilesServiceRequest.
func protobufProfiles(c *call, body []byte) (*record.Batch, error) {
	g := gathered{call: c}
	reserve := func(bytes int) error {
		if err := c.charge(bytes); err != nil {
			return elementError{err}
		}
		return nil
	}
	err := topprof.OTLP(body, reserve, func(p topprof.Profile) error {
		labels := blanked(map[string]string{"service.name": serviceOf(p.Resource, c.dropKeys), "service.version": p.Resource["service.version"]}, redact.Value)
		if err := g.add(upload{data: p.Pprof, compact: stacks.Compact, meta: stacks.Meta{Labels: labels}, formerLabels: labels, scopes: []uint64{p.FormerDigest}, id: p.ID, otlp: &p}); err != nil {
			return elementError{err}
		}
		return nil
	})
	if failed, ok := errors.AsType[elementError](err); ok {
		return nil, failed.error
	} else if err != nil {
		return nil, unreadable(err)
	}
	return g.batch()
}

// routeOf returns the record.Profile.Route of a profile that may be named after its executable, or else 0.
// It goes by the name that no setting has changed, so that a resend meets the shard that has counted the first copy.
func routeOf(resource map[string]string) uint64 {
	name := serviceOf(resource, nil)
	if name == serviceOf(resource, stacks.ExecutableKeys) {
		return 0
	}
	return xxh3.HashString(span.Shorten(redact.Value("service.name", name), span.MaxKeyBytes))
}

// serviceOf names a profile's service. The eBPF profiler samples every process of a host, and most have no service.name.
// Those are named after their executable, as OpenTelemetry's conventions have it, so that nginx and postgres stay apart.
func serviceOf(resource map[string]string, dropped []string) string {
	if name := resource["service.name"]; name != "" && name != stacks.UnknownService {
		return name
	}
	for _, key := range stacks.ExecutableKeys {
		if file := resource[key]; file != "" && !slices.Contains(dropped, key) {
			return stacks.UnknownService + ":" + file[strings.LastIndexAny(file, `/\`)+1:]
		}
	}
	return stacks.UnknownService
}

// jsonProfiles decodes the same in JSON. The Collector's decoder builds every object, so their number and depth are bounded first.
func jsonProfiles(c *call, body []byte) (*record.Batch, error) {
	const objectBytes = 200
	body = bytes.TrimPrefix(body, []byte("\uFEFF"))
	objects := bytes.Count(body, []byte("{")) + bytes.Count(body, []byte("null"))
	if len(body) > MaxProfileBytes || objects > stacks.MaxStacks {
		return nil, tooLarge.errorf("profiles in JSON may have %d MiB and %d objects: send fewer at once, or protobuf", MaxProfileBytes>>20, stacks.MaxStacks)
	}
	held := objects*objectBytes + 6*len(body)
	if err := c.charge(held); err != nil {
		return nil, err
	}
	defer func() { _ = c.charge(-held) }() // fails only if all is given back already
	var profiles pprofile.Profiles
	err := json.Unmarshal(body, new(struct{}))
	if err == nil {
		profiles, err = new(pprofile.JSONUnmarshaler).UnmarshalProfiles(body)
	}
	if err == nil {
		err = profilesRequest.check(jx.DecodeBytes(body))
	}
	if err == nil {
		body, err = new(pprofile.ProtoMarshaler).MarshalProfiles(profiles)
	}
	if err != nil {
		return nil, malformed.errorf("not OTLP profiles of opentelemetry-proto 1.11 in JSON: %.200v", err)
	}
	return protobufProfiles(c, body)
}
