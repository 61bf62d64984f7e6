// Package s3test runs a real S3-compatible server for tests.
package s3test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/jinhai-freight/plimsoll/internal/testing/poll"
)

// binaryVariable names the environment variable with the path of SeaweedFS's `weed`.
const binaryVariable = "PLIMSOLL_TEST_SEAWEEDFS"

// StartServer starts SeaweedFS on loopback, points the environment at it, and returns the
// URL of an empty bucket. It skips the test without SeaweedFS. The test must not be parallel.
func StartServer(t testing.TB) string {
	t.Helper()
	binary := os.Getenv(binaryVariable)
	if binary == "" {
		t.Skipf("needs SeaweedFS: set %s to the path of its `weed` program, as .ci/run does", binaryVariable)
	}
	arguments := []string{
		"server", "-dir=" + t.TempDir(), "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=1000", "-volume.max=100", "-volume.minFreeSpace=0", "-s3", "-s3.port.iceberg=0",
	}
	portFlags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	ports := findFreePorts(t, len(portFlags))
	for index, name := range portFlags {
		arguments = append(arguments, fmt.Sprintf("-%s=%d", name, ports[index]))
	}
	address := fmt.Sprint("127.0.0.1:", ports[0])
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": "http://" + address, "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret", "AWS_SESSION_TOKEN": "",
	} {
		t.Setenv(name, value)
	}
	server := exec.CommandContext(t.Context(), binary, append(arguments, "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock")...)
	server.Dir = t.TempDir()
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test has killed it.

	client, err := minio.New(address, &minio.Options{Creds: credentials.NewEnvAWS(), MaxRetries: 1})
	if err != nil {
		t.Fatal(err)
	}
	poll.Poller{Timeout: 2 * time.Minute, Interval: 100 * time.Millisecond}.WaitForSuccess(t, "SeaweedFS creates a bucket", func() error {
		return client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{})
	})
	return "s3://backups"
}

func findFreePorts(t testing.TB, count int) (ports []int) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		ports = append(ports, listener.Addr().(*net.TCPAddr).Port)
	}
	return ports
}
