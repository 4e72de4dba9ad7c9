// Package bucket keeps immutable objects in an S3-compatible bucket. It adds checksums, so that a range of an object can be verified by itself.
package bucket

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tracefold/internal/base/codec"
)

// ErrNoObject means that the bucket is there, and says that it has no such object.
var ErrNoObject = errors.New("the bucket has no such object")

// Bucket is the objects under one prefix of a bucket. It is safe for concurrent use.
type Bucket interface {
	// Create makes the bucket, unless it exists.
	Create(ctx context.Context) error
	// Put stores an object. One that fails may still have stored it, whole.
	Put(ctx context.Context, name string, data []byte) error
	// ReadAt returns n bytes of an object, or fewer if it ends first. With a negative n, it reads to the end.
	ReadAt(ctx context.Context, name string, offset, n int64) ([]byte, error)
	// List returns the names that have a prefix, in order.
	List(ctx context.Context, prefix string) ([]string, error)
	Delete(ctx context.Context, name string) error
}

// Keys is how requests are signed. Nothing looks for others, such as a cloud's metadata service.
type Keys struct {
	ID, Secret, SessionToken string
	Region                   string // if it is empty, the bucket's server is asked
}

// KeysFromEnvironment returns those in the variables that S3's clients usually read.
func KeysFromEnvironment() (Keys, error) {
	k := Keys{os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SESSION_TOKEN"), os.Getenv("AWS_REGION")}
	if k.ID == "" || k.Secret == "" {
		return k, errors.New("a bucket needs keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return k, nil
}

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
		Creds: credentials.NewStaticV4(keys.ID, keys.Secret, keys.SessionToken), Region: keys.Region,
		Secure: u.Scheme == "https", MaxRetries: 3, Transport: transport,
	})
	name, prefix, _ := strings.Cut(strings.Trim(u.Path, "/")+"/", "/")
	return &s3{minio.Core{Client: client}, name, prefix}, err
}

// within bounds a request that moves so many bytes. It allows a megabyte a second.
func within(ctx context.Context, bytes int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, time.Minute+time.Duration(bytes)*time.Microsecond)
}

func (s *s3) Create(ctx context.Context) error {
	ctx, cancel := within(ctx, 0)
	defer cancel()
	if exists, err := s.client.BucketExists(ctx, s.bucket); exists || err != nil {
		return err
	}
	return s.client.MakeBucket(ctx, s.bucket, minio.MakeBucketOptions{})
}

func (s *s3) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := within(ctx, int64(len(data)))
	defer cancel()
	stored := io.NewSectionReader(paged(data), 0, paged(data).size())
	options := minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true, DisableContentSha256: true}
	_, err := s.client.Client.PutObject(ctx, s.bucket, s.prefix+name, stored, stored.Size(), options)
	return err
}

func (s *s3) ReadAt(ctx context.Context, name string, offset, n int64) ([]byte, error) {
	if n < 0 {
		n = maxObject
	}
	ctx, cancel := within(ctx, n)
	defer cancel()
	var options minio.GetObjectOptions
	first, last := offset/pageBytes, (offset+max(n, 1)-1)/pageBytes
	if err := options.SetRange(first*storedPageBytes, (last+1)*storedPageBytes-1); err != nil {
		return nil, err
	}
	body, info, _, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, options)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = ErrNoObject
	}
	var data []byte
	if err == nil {
		defer body.Close()
		buffer := bytes.NewBuffer(make([]byte, 0, min(max(info.Size, 0), maxObject)+bytes.MinRead))
		_, err = buffer.ReadFrom(body)
		data = buffer.Bytes()
	}
	if err == nil {
		data, err = verify(data, first)
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s from the bucket: %w", name, err)
	}
	data = data[min(offset-first*pageBytes, int64(len(data))):]
	return data[:min(n, int64(len(data)))], nil
}

func (s *s3) List(ctx context.Context, prefix string) (names []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, strings.TrimPrefix(object.Key, s.prefix))
	}
	slices.Sort(names)
	return names, ctx.Err()
}

func (s *s3) Delete(ctx context.Context, name string) error {
	ctx, cancel := within(ctx, 0)
	defer cancel()
	return s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
}

// An object is stored as pages, each followed by its CRC-32C plus its number. The last page is short, and may be empty.
const (
	pageBytes       = 8 << 10
	storedPageBytes = pageBytes + 4
	maxObject       = 1 << 30
)

// paged is some data as it is stored. It is read without a copy of the whole, which for a model is hundreds of megabytes.
type paged []byte

func (data paged) size() int64 { return int64(len(data) + 4*(len(data)/pageBytes+1)) }

// ReadAt implements io.ReaderAt.
func (data paged) ReadAt(b []byte, offset int64) (n int, _ error) {
	var stored [storedPageBytes]byte
	for n < len(b) {
		if offset >= data.size() {
			return n, io.EOF
		}
		number := int(offset / storedPageBytes)
		page := data[number*pageBytes : min((number+1)*pageBytes, len(data))]
		whole := binary.LittleEndian.AppendUint32(append(stored[:0], page...), codec.Checksum(page)+uint32(number))
		copied := copy(b[n:], whole[offset%storedPageBytes:])
		n, offset = n+copied, offset+int64(copied)
	}
	return n, nil
}

// verify returns the data of some stored pages, in their own memory, given the number of the first.
func verify(stored []byte, number int64) ([]byte, error) {
	data := stored[:0]
	for page := range slices.Chunk(stored, storedPageBytes) {
		end := len(page) - 4
		if end < 0 || binary.LittleEndian.Uint32(page[end:]) != codec.Checksum(page[:end])+uint32(number) {
			return nil, fmt.Errorf("%w: page %d has a wrong checksum", codec.ErrCorrupt, number)
		}
		data, number = append(data, page[:end]...), number+1
	}
	return data, nil
}
