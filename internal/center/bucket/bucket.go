// Package bucket keeps immutable objects in an S3-compatible bucket. It adds checksums, so that a range of an object can be verified by itself.
package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"tracefold/internal/base/codec"
)

// ErrNoObject means that the bucket is there, and says that it has no such object.
var ErrNoObject = errors.New("the bucket has no such object")

// Bucket is the objects under one prefix of a bucket. It is safe for concurrent use, and every call has a deadline of its own.
type Bucket interface {
	// Create makes the bucket, unless it exists.
	Create(ctx context.Context) error
	// Put stores an object. One that fails may still have stored it, whole.
	Put(ctx context.Context, name string, data []byte) error
	// ReadAt returns n bytes of an object, or fewer if it ends first. With a negative n, it reads to the end.
	ReadAt(ctx context.Context, name string, offset, n int64) ([]byte, error)
	// List returns the names that have a prefix, in order.
	List(ctx context.Context, prefix string) ([]string, error)
	// Delete removes an object, if there is one.
	Delete(ctx context.Context, name string) error
}

const (
	// A request may take readLimit or writeLimit, and byteLimit for each byte that it moves. That allows a megabyte a second.
	readLimit, writeLimit, byteLimit = 15 * time.Second, time.Minute, time.Microsecond
	// mostVersions bounds the versions of one object that are deleted. An upload that is tried again adds one.
	mostVersions = 16
)

var errLate = fmt.Errorf("the bucket did not answer in time: %w", context.DeadlineExceeded)

type s3 struct {
	client         minio.Core
	bucket, prefix string
}

// Open returns the bucket at a URL such as https://HOST/NAME/PREFIX, whose prefix is optional. It sends no request.
func Open(address string, keys Keys) (Bucket, error) {
	u, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns // a query reads many ranges at once
	client, err := minio.New(u.Host, &minio.Options{
		Creds: credentials.New(keys.source), Region: cmp.Or(s3utils.GetRegionFromURL(*u), keys.region),
		Secure: u.Scheme == "https", MaxRetries: 3, Transport: transport,
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(strings.Contains(u.Host, ".dualstack.")) // the client would use that host unasked, and a private network may have no route to it
	name, prefix, _ := strings.Cut(strings.Trim(u.Path, "/")+"/", "/")
	return &s3{minio.Core{Client: client}, name, prefix}, nil
}

// request runs one under a deadline, which allow puts off by the time for so many more bytes. Its error says what failed.
func request(ctx context.Context, limit time.Duration, what string, send func(ctx context.Context, allow func(bytes int64)) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	deadline := time.AfterFunc(limit, func() { cancel(errLate) })
	defer deadline.Stop()
	if err := send(ctx, func(bytes int64) { deadline.Reset(limit + time.Duration(bytes)*byteLimit) }); err != nil {
		return fmt.Errorf("%s: %w", what, cmp.Or(context.Cause(ctx), err))
	}
	return nil
}

// Create lists the prefix to see whether the bucket exists. Keys that are limited to a prefix may not ask about the bucket itself.
func (s *s3) Create(ctx context.Context) error {
	var refusal minio.ErrorResponse
	if _, err := s.List(ctx, "none/"); !errors.As(err, &refusal) || refusal.Code != minio.NoSuchBucket {
		return err
	}
	return request(ctx, writeLimit, "create the bucket", func(ctx context.Context, _ func(int64)) error {
		return s.client.MakeBucket(ctx, s.bucket, minio.MakeBucketOptions{})
	})
}

func (s *s3) Put(ctx context.Context, name string, data []byte) error {
	return request(ctx, writeLimit, "put "+name+" in the bucket", func(ctx context.Context, allow func(int64)) error {
		pages := paged{name, data}
		allow(pages.size())
		options := minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true, DisableContentSha256: true}
		_, err := s.client.Client.PutObject(ctx, s.bucket, s.prefix+name, io.NewSectionReader(pages, 0, pages.size()), pages.size(), options)
		return err
	})
}

func (s *s3) ReadAt(ctx context.Context, name string, offset, n int64) (data []byte, _ error) {
	if n < 0 {
		n = maxObject
	}
	first, last := offset/pageBytes, (offset+max(n, 1)-1)/pageBytes
	err := request(ctx, readLimit, "get "+name+" from the bucket", func(ctx context.Context, allow func(int64)) error {
		var options minio.GetObjectOptions
		if err := options.SetRange(first*storedPageBytes, (last+1)*storedPageBytes-1); err != nil {
			return err
		}
		body, info, _, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, options)
		switch refusal := minio.ToErrorResponse(err); {
		case refusal.Code == minio.NoSuchKey:
			return ErrNoObject
		case refusal.StatusCode == http.StatusRequestedRangeNotSatisfiable: // even an empty object has a page, and no caller begins past the end
			return fmt.Errorf("%w: it is cut short", codec.ErrCorrupt)
		case err != nil:
			return err
		}
		defer body.Close()
		most := (last + 1 - first) * storedPageBytes
		size := min(max(info.Size, 0), most)
		allow(size)
		buffer := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
		if _, err = buffer.ReadFrom(io.LimitReader(body, most)); err == nil {
			data, err = verify(name, buffer.Bytes(), first)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	data = data[min(offset-first*pageBytes, int64(len(data))):]
	return data[:min(n, int64(len(data)))], nil
}

func (s *s3) List(ctx context.Context, prefix string) (names []string, _ error) {
	err := request(ctx, readLimit, "list the bucket", func(ctx context.Context, allow func(int64)) error {
		for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true}) {
			if object.Err != nil {
				return object.Err
			}
			names = append(names, strings.TrimPrefix(object.Key, s.prefix))
			allow(0)
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	return names, nil
}

// Delete removes each version by its id, since a bucket with versioning would otherwise keep them all.
// If the keys may not do that, the bucket's owner wants old versions kept, and the object is only hidden.
func (s *s3) Delete(ctx context.Context, name string) error {
	return request(ctx, writeLimit, "delete "+name+" from the bucket", func(ctx context.Context, _ func(int64)) error {
		for range mostVersions {
			info, err := s.client.StatObject(ctx, s.bucket, s.prefix+name, minio.StatObjectOptions{})
			if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
				return nil
			}
			if err != nil || info.VersionID == "" || s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{VersionID: info.VersionID}) != nil {
				break
			}
		}
		return s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
	})
}
