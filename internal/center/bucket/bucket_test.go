package bucket_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tracefold/internal/base/codec"
	"tracefold/internal/center/bucket"
	"tracefold/internal/center/bucket/buckettest"
	"tracefold/internal/testenv"
)

func TestObjectsInSeaweedFS(t *testing.T) {
	testenv.Long(t)
	server, _ := buckettest.Start(t)
	ctx := t.Context()
	open := func(address string, keys bucket.Keys) bucket.Bucket {
		b, err := bucket.Open(address, keys)
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	b, data := open(server+"/history/a/b/", buckettest.Keys), make([]byte, 5*8192)
	rand.Read(data)
	if _, err := b.ReadAt(ctx, "files/x", 0, 1); err == nil || errors.Is(err, bucket.ErrNoObject) {
		t.Errorf("a bucket that does not exist says nothing of an object: %v", err)
	}
	if err := errors.Join(b.Create(ctx), b.Create(ctx), b.Put(ctx, "files/x", data), b.Put(ctx, "files/y/é z", nil), b.Put(ctx, "other", data[:1])); err != nil {
		t.Fatal(err)
	}
	for _, part := range [][2]int{{0, -1}, {0, 0}, {5, 1}, {8191, 2}, {8192, 8192}, {30_000, 1 << 20}, {len(data), 7}} {
		want := data[part[0]:]
		if part[1] >= 0 {
			want = want[:min(part[1], len(want))]
		}
		if got, err := b.ReadAt(ctx, "files/x", int64(part[0]), int64(part[1])); err != nil || !bytes.Equal(got, want) {
			t.Errorf("the range %v has %d bytes, not %d: %v", part, len(got), len(want), err)
		}
	}
	if names, err := b.List(ctx, "files/"); err != nil || !slices.Equal(names, []string{"files/x", "files/y/é z"}) {
		t.Errorf("%q, %v", names, err)
	}
	if names, err := open(server+"/history", bucket.StaticKeys("a", "b", "", buckettest.Region)).List(ctx, ""); err == nil {
		t.Errorf("wrong keys list %q", names)
	}

	target, _ := url.Parse(server)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		body[len(body)/2] ^= 1
		r.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	damaging := httptest.NewServer(proxy)
	defer damaging.Close()
	if _, err := open(damaging.URL+"/history/a/b", buckettest.Keys).ReadAt(ctx, "files/x", 9000, 10); !errors.Is(err, codec.ErrCorrupt) {
		t.Errorf("a flipped bit gives %v", err)
	}

	if err := errors.Join(b.Delete(ctx, "files/x"), b.Delete(ctx, "files/x")); err != nil {
		t.Fatal(err)
	}
	if _, err := b.ReadAt(ctx, "files/x", 0, 1); !errors.Is(err, bucket.ErrNoObject) {
		t.Errorf("a deleted object gives %v", err)
	}

	raw, err := minio.New(target.Host, &minio.Options{Creds: credentials.NewStaticV4(buckettest.ID, buckettest.Secret, ""), Region: buckettest.Region})
	if err != nil {
		t.Fatal(err)
	}
	_, err = raw.CopyObject(ctx, minio.CopyDestOptions{Bucket: "history", Object: "a/b/moved"}, minio.CopySrcOptions{Bucket: "history", Object: "a/b/other"})
	if _, readErr := b.ReadAt(ctx, "moved", 0, 1); err != nil || !errors.Is(readErr, codec.ErrCorrupt) {
		t.Errorf("an object under another's name gives %v: %v", readErr, err)
	}

	if err := errors.Join(raw.EnableVersioning(ctx, "history"), b.Put(ctx, "twice", data), b.Put(ctx, "twice", data), b.Delete(ctx, "twice"), b.Delete(ctx, "twice")); err != nil {
		t.Fatal(err)
	}
	for version := range raw.ListObjectsIter(ctx, "history", minio.ListObjectsOptions{Prefix: "a/b/twice", WithVersions: true}) {
		t.Errorf("a bucket with versioning keeps %+v", version)
	}
}
