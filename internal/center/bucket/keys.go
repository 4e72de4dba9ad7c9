package bucket

import (
	"errors"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Keys is how requests are signed.
type Keys struct {
	source credentials.Provider
	region string // if it is empty, the bucket's server is asked
}

// StaticKeys returns keys that never change.
func StaticKeys(id, secret, sessionToken, region string) Keys {
	value := credentials.Value{AccessKeyID: id, SecretAccessKey: secret, SessionToken: sessionToken, SignerType: credentials.SignatureV4}
	return Keys{&credentials.Static{Value: value}, region}
}

// KeysFromEnvironment returns the keys that the usual variables of S3's clients give or point to. Short-lived
// ones are renewed before they expire. A source that no variable names, such as a host's metadata service, is never asked.
func KeysFromEnvironment() (Keys, error) {
	id, secret, region := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_REGION")
	switch file := os.Getenv("AWS_SHARED_CREDENTIALS_FILE"); {
	case id != "" && secret != "":
		return StaticKeys(id, secret, os.Getenv("AWS_SESSION_TOKEN"), region), nil
	case file != "":
		return Keys{&keyFile{credentials.FileAWSCredentials{Filename: file}}, region}, nil
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "":
		return Keys{&credentials.IAM{Endpoint: os.Getenv("AWS_ENDPOINT_URL_STS")}, region}, nil
	case os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") != "":
		return Keys{new(credentials.IAM), region}, nil
	}
	return Keys{}, errors.New("a bucket needs keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or see docs/reference/bucket.md for other sources")
}

// keyFile is read for each request, since whoever renews the keys in it does not say when they expire.
type keyFile struct{ credentials.FileAWSCredentials }

func (*keyFile) IsExpired() bool { return true }
