// Package buckettest starts an S3 server for a test.
package buckettest

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tracefold/internal/center/bucket"
	"tracefold/internal/testenv"
)

// The server accepts these keys, in this region.
const (
	ID     = "tracefold-test"
	Secret = "tracefold-test-secret"
	Region = "us-east-1"
)

// Keys are those for bucket.Open.
var Keys = bucket.StaticKeys(ID, Secret, "", Region)

// Start runs SeaweedFS on loopback until the test ends. It returns the server's URL, and its process.
func Start(t testing.TB) (string, *os.Process) {
	t.Helper()
	weed, dir := testenv.Program(t, "weed"), t.TempDir()
	identities := fmt.Sprintf(`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`, ID, Secret)
	if err := os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	args := []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=100", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	var address string
	var reserved []net.Listener
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		reserved, address = append(reserved, l), "http://"+l.Addr().String()
		args = append(args, fmt.Sprintf("-%s=%d", flag, l.Addr().(*net.TCPAddr).Port))
	}
	for _, l := range reserved {
		l.Close()
	}
	var log bytes.Buffer
	cmd := exec.CommandContext(t.Context(), weed, args...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = dir, []string{"HOME=" + dir, "AWS_EC2_METADATA_DISABLED=true"}, &log, &log
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if _ = cmd.Wait(); t.Failed() { // it was killed
			t.Logf("SeaweedFS ended with:\n%s", log.Bytes()[max(log.Len()-2000, 0):])
		}
	})
	b, err := bucket.Open(address+"/ready", Keys)
	if err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if err = b.Create(t.Context()); err == nil {
			err = b.Put(t.Context(), "probe", make([]byte, 1<<20))
		}
		if err == nil {
			return address, cmd.Process
		}
		if time.Now().After(deadline) {
			t.Fatalf("SeaweedFS takes no object: %v", err)
		}
	}
}
