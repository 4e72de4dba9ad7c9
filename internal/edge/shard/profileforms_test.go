package shard

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.opentelemetry.io/collector/pdata/pprofile"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/intake/topprof/otlptest"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span/record"
)

// profileRegion is intake, and a shard for each partition.
type profileRegion struct {
	t       *testing.T
	shards  map[int]*assembler
	samples uint64
	// asRelease has profiles stored under the keys that 0ab53f81 gave them, which TestProfilesNameWhat0ab53f81Stored pins.
	asRelease bool
	// Of the last request.
	first   record.Profile
	digests []record.Digest
}

func newProfileRegion(t *testing.T) *profileRegion {
	return &profileRegion{t: t, shards: map[int]*assembler{}}
}

func (*profileRegion) Admit(*intake.Ticket) error { return nil }
func (*profileRegion) Encode(*record.Batch) error { return nil }

func (r *profileRegion) Append(_ context.Context, _ *intake.Ticket, b *record.Batch) error {
	r.first, r.digests = b.Profiles()[0], b.Digests()
	for _, p := range b.Profiles() {
		if r.shards[p.Partition()] == nil {
			r.shards[p.Partition()] = &newRig(r.t).a
		}
		a, counts := r.shards[p.Partition()], true
		if !r.asRelease {
			counts = a.judge(heldProfile{identity: p.Identity, former: p.Former, end: p.End, sent: p.End, body: p.Body}) == dedup.New
		} else if former := formerAliases(p); len(former) > 0 {
			a.index.Add(dedup.ProfileKey(former[0].End, former[0].Identity, former[0].Fingerprint), 0)
		} else {
			a.index.Add(ProfileKey(p.Identity, p.End, p.Body), 0)
		}
		if samples, _ := stacks.SamplesOf(p.Body); counts {
			r.samples += samples
		}
	}
	return nil
}

// formerAliases returns that of the whole upload first.
func formerAliases(p record.Profile) []stacks.Alias {
	all := slices.DeleteFunc(stacks.AliasesOf(p.Body), func(a stacks.Alias) bool { return a.Use != stacks.Former })
	slices.Reverse(all)
	return all
}

func (r *profileRegion) post(path string, body []byte, cfg intake.Config) {
	r.t.Helper()
	request, answer := httptest.NewRequest(http.MethodPost, path, bytes.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/x-protobuf")
	if intake.New(cfg, r).Handler().ServeHTTP(answer, request); answer.Code != http.StatusOK {
		r.t.Fatalf("answered %d: %s", answer.Code, answer.Body)
	}
}

func (r *profileRegion) export(cfg intake.Config, batch ...pprofile.Profiles) {
	r.t.Helper()
	for _, more := range batch[1:] { // as a Collector does
		if err := more.MergeTo(batch[0]); err != nil {
			r.t.Fatal(err)
		}
	}
	body, err := new(pprofile.ProtoMarshaler).MarshalProfiles(batch[0])
	if err != nil {
		r.t.Fatal(err)
	}
	r.post("/v1development/profiles", body, cfg)
}

// measurement is what one process has sampled. Two of them differ in little.
type measurement struct {
	service, executable, argument string
	start                         int64
	id                            byte
	types                         []string
	samples                       []measured
}

type measured struct {
	frames, thread string
	count, extra   int64 // extra is added to its time, which so need not go by the period
}

func drawMeasurement(random *rand.Rand, n int) measurement {
	m := measurement{executable: "app" + fmt.Sprint(random.IntN(9)), argument: fmt.Sprint(n), start: epoch + random.Int64N(2)*second, id: byte(random.IntN(2))}
	m.service = []string{"", "shop"}[random.IntN(2)]
	m.types = [][]string{{"samples"}, {"samples", "cpu"}, {"cpu", "samples"}, {"cpu", "wall"}}[random.IntN(4)]
	for range 1 + random.IntN(6) {
		m.samples = append(m.samples, measured{"main " + []string{"a", "b", "a b"}[random.IntN(3)], fmt.Sprint(random.IntN(2)), 2 + random.Int64N(4), random.Int64N(2)})
	}
	return m
}

func (m measurement) count() (n uint64) {
	for _, s := range m.samples {
		n += uint64(s.count)
	}
	if slices.Contains(m.types, "wall") {
		return 2 * n
	}
	return n
}

// encode returns some of the sample types, with a dictionary and an order of samples that random gives.
func (m measurement) encode(random *rand.Rand, types []string) pprofile.Profiles {
	r := otlptest.New(m.service, m.start)
	for range random.IntN(3) {
		r.Add("", "unused", fmt.Sprint(random.Int()))
	}
	r.Profile.Samples().RemoveIf(func(pprofile.Sample) bool { return true })
	r.Resource.PutStr("process.executable.name", m.executable)
	r.Resource.PutStr("service.version", "1")
	_ = r.Resource.PutEmptySlice("process.command_args").FromRaw([]any{m.executable, map[string]any{"n": m.argument}})
	r.Profile.SetProfileID([16]byte{m.id})
	var parts []measured
	for _, i := range random.Perm(len(m.samples)) {
		s := m.samples[i]
		if random.IntN(2) == 0 {
			parts, s.count = append(parts, measured{s.frames, s.thread, 1, 0}), s.count-1
		}
		parts = append(parts, s)
	}
	for _, s := range parts {
		r.Label(r.Add("GET /", strings.Fields(s.frames)...), "thread.name", s.thread)
	}
	profiles := r.ResourceProfiles().At(0).ScopeProfiles().At(0).Profiles()
	for range types[1:] {
		r.Profile.CopyTo(profiles.AppendEmpty())
	}
	for i, p := range profiles.All() {
		if types[i] != "samples" {
			r.SetType(p.SampleType(), types[i], "nanoseconds")
		}
		for j, s := range parts {
			if types[i] != "samples" {
				s.count = s.count*10e6 + s.extra
			}
			p.Samples().At(j).Values().Append(s.count)
		}
	}
	return r.Profiles
}

func drawSettings(random *rand.Rand) intake.Config {
	slim := random.IntN(4) == 0
	keys := slices.DeleteFunc([]string{"process.executable.name", "service.version", "span_name"}, func(string) bool { return random.IntN(2) == 0 })
	return intake.Config{DropKeys: keys, Slim: func() bool { return slim }}
}

// L1027, L1028, L1029 and W230+.
func TestAnOTLPSampleCountsOnceHoweverItIsEncodedBatchedOrSplit(t *testing.T) {
	for seed := range uint64(40) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newProfileRegion(t)
		var want uint64
		var tries []pprofile.Profiles
		for n := range 8 {
			m := drawMeasurement(random, n)
			if want += m.count(); random.IntN(3) == 0 { // 0ab53f81 took it, and the first resend is the same request
				for _, r.asRelease = range []bool{true, false} {
					r.export(drawSettings(random), m.encode(rand.New(rand.NewPCG(seed, 1)), m.types))
				}
			}
			for range 1 + random.IntN(3) {
				for types := range slices.Chunk(m.types, 1+random.IntN(2)) {
					tries = append(tries, m.encode(random, types))
				}
			}
		}
		random.Shuffle(len(tries), func(i, j int) { tries[i], tries[j] = tries[j], tries[i] })
		for batch := range slices.Chunk(tries, 1+random.IntN(5)) {
			r.export(drawSettings(random), batch...)
		}
		if r.samples != want {
			t.Errorf("seed %d: %d samples count, of %d", seed, r.samples, want)
		}
	}
}

// L1622: a window is marked only once its fingerprints have gone, so until then they must serve every form.
func TestTheOtherHalfOfAProfileIsKnownForAsLongAsItsFingerprintsAreKept(t *testing.T) {
	m := measurement{service: "shop", start: epoch, samples: []measured{{"main a", "0", 2, 0}}}
	random, r := rand.New(rand.NewPCG(1, 1)), newProfileRegion(t)
	r.export(intake.Config{}, m.encode(random, []string{"samples"}))
	for _, a := range r.shards {
		committed := &rig{a: *a}
		committed.commit()
		a.index, a.accepting = committed.a.index, 2*time.Hour // an hour past the file's horizon
	}
	if r.export(intake.Config{}, m.encode(random, []string{"cpu"})); r.samples != 2 {
		t.Errorf("%d samples count, of 2", r.samples)
	}
}

// Node's idle samples have a count and no time.
func TestAPartedOTLPProfileCountsOnceThoughAStackHasNoTime(t *testing.T) {
	m := measurement{service: "shop", start: epoch, samples: []measured{{"main a", "0", 2, 0}, {"idle", "0", 2, 0}}}
	for _, order := range [][]string{{"samples", "cpu"}, {"cpu", "samples"}} {
		random, r := rand.New(rand.NewPCG(1, 1)), newProfileRegion(t)
		var want uint64
		for _, typ := range order {
			request := m.encode(random, []string{typ})
			for _, s := range request.ResourceProfiles().At(0).ScopeProfiles().At(0).Profiles().At(0).Samples().All() {
				if isIdle := request.Dictionary().StackTable().At(int(s.StackIndex())).LocationIndices().Len() == 1; isIdle && typ == "cpu" {
					s.Values().SetAt(0, 0)
				}
			}
			r.export(intake.Config{}, request)
			want = cmp.Or(want, r.samples)
		}
		if r.samples != want {
			t.Errorf("%v: %d samples count, of %d", order, r.samples, want)
		}
	}
}

func TestOTLPProfilesThatDifferInAnythingBothCount(t *testing.T) {
	for name, change := range map[string]func(*measurement){
		"an argument":         func(m *measurement) { m.argument += "x" },
		"the executable":      func(m *measurement) { m.executable += "x" },
		"the start":           func(m *measurement) { m.start++ },
		"the id":              func(m *measurement) { m.id++ },
		"a thread":            func(m *measurement) { m.samples[0].thread += "x" },
		"a frame":             func(m *measurement) { m.samples[0].frames += "x" },
		"the order of frames": func(m *measurement) { m.samples[0].frames = "a main" },
		"a count":             func(m *measurement) { m.samples[0].count++ },
		"which thread ran":    func(m *measurement) { m.samples[0].count, m.samples[1].count = 3, 2 },
		"only the time":       func(m *measurement) { m.samples[0].extra++ },
	} {
		for _, types := range [][]string{{"samples"}, {"cpu"}, {"samples", "cpu"}} {
			if name == "only the time" && !slices.Contains(types, "cpu") {
				continue
			}
			random, r, settings := rand.New(rand.NewPCG(1, 1)), newProfileRegion(t), intake.Config{DropKeys: stacks.ExecutableKeys}
			m := measurement{executable: "app", start: epoch, types: types, samples: []measured{{"main a", "0", 2, 0}, {"main a", "1", 3, 0}}}
			want := m.count()
			r.export(settings, m.encode(random, types))
			change(&m)
			if r.export(settings, m.encode(random, types)); r.samples != want+m.count() {
				t.Errorf("%s of %s: %d samples count, of %d", name, types, r.samples, want+m.count())
			}
		}
	}
}

// jfrChunks returns copies of a real chunk that follow each other from the epoch, and the samples in one.
func jfrChunks(t *testing.T, n int) (chunks [][]byte, samples uint64) {
	module, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/grafana/jfr-parser").Output()
	var packed, chunk []byte
	var unpacked io.Reader
	if err == nil {
		packed, err = os.ReadFile(filepath.Join(strings.TrimSpace(string(module)), "parser", "testdata", "new_spancontext.jfr.gz"))
	}
	if err == nil {
		unpacked, err = gzip.NewReader(bytes.NewReader(packed))
	}
	if err == nil {
		chunk, err = io.ReadAll(unpacked)
	}
	if err != nil {
		t.Fatal(err)
	}
	binary.BigEndian.PutUint64(chunk[40:], uint64(10*second))
	for i := range int64(n) {
		binary.BigEndian.PutUint64(chunk[32:], uint64(epoch+10*i*second))
		chunks = append(chunks, bytes.Clone(chunk))
	}
	r := newProfileRegion(t)
	if r.post("/ingest?name=shop&format=jfr", chunk, intake.Config{}); r.samples == 0 {
		t.Fatal("the chunk has no samples")
	}
	return chunks, r.samples
}

// L1111.
func TestAChunkCountsOnceInRecordingsThatOverlap(t *testing.T) {
	chunks, each := jfrChunks(t, 5)
	for seed := range uint64(12) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newProfileRegion(t)
		sent := map[string]bool{}
		dump := func(host, from, to int, until bool) {
			path := fmt.Sprintf("/ingest?name=shop{host=%d,version=1}&format=jfr", host)
			if until {
				path += fmt.Sprint("&until=", epoch/second+int64(10*to+random.IntN(30)))
			}
			r.post(path, bytes.Join(chunks[from:to], nil), drawSettings(random))
			for i := from; i < to; i++ {
				sent[fmt.Sprint(host, i)] = true
			}
		}
		if r.asRelease = seed%2 == 0; r.asRelease {
			dump(0, 0, 1+random.IntN(3), false)
			r.asRelease = false
			dump(0, 0, 3+random.IntN(2), false)
		}
		for range 5 {
			from := random.IntN(len(chunks))
			dump(random.IntN(2), from, from+1+random.IntN(len(chunks)-from), random.IntN(2) == 0)
		}
		if r.samples != each*uint64(len(sent)) {
			t.Errorf("seed %d: %d samples count, of %d", seed, r.samples, each*uint64(len(sent)))
		}
	}
	r := newProfileRegion(t)
	for _, hours := range []int64{1, 2} {
		r.post(fmt.Sprint("/ingest?name=shop&format=jfr&until=", epoch/second+3600*hours), bytes.Join(chunks[:2], nil), intake.Config{})
	}
	if r.samples != 4*each {
		t.Errorf("a recording that stands for two other times has %d samples, want %d", r.samples, 4*each)
	}
}

func TestProfilesNameWhat0ab53f81Stored(t *testing.T) {
	chunks, _ := jfrChunks(t, 2)
	synctest.Test(t, func(t *testing.T) { requireFormerNames(t, bytes.Join(chunks, nil)) }) // whose clock is never near the profiles' time
}

func requireFormerNames(t *testing.T, recording []byte) {
	r := newProfileRegion(t)
	check := func(name string, fingerprint, digest uint64) {
		p, digests := r.first, r.digests
		if got := formerAliases(p)[0].Fingerprint; got != fingerprint || digests[len(digests)-1].Hash != digest {
			t.Errorf("%s: the former fingerprint is %#x, and the former digest %#x", name, got, digests[len(digests)-1].Hash)
		}
	}
	o := otlptest.New("shop", epoch)
	o.Resource.PutEmptySlice("host.ip").AppendEmpty().SetStr("10.0.0.1")
	o.Add("GET /", "main", "a").Values().Append(3)
	o.Add("", "main").TimestampsUnixNano().Append(1, 2)
	r.export(intake.Config{}, o.Profiles)
	if r.first.Identity != 0x71737439457c2095 || stacks.AliasesOf(r.first.Body)[3].Fingerprint != 0x67cfdeae54b35091 { // which are stored too
		t.Errorf("today's identity is %#x, and its stacks' alias %#x", r.first.Identity, stacks.AliasesOf(r.first.Body)[3].Fingerprint)
	}
	check("OTLP", 0xc0b9b3c1cf69f718, 0xc5a911275f4b55c2)
	r.post("/ingest?name=shop&format=jfr", recording, intake.Config{})
	check("JFR", 0x129f8523b54cd7f1, 0xfd8a330d1a9ea4c4)
}
