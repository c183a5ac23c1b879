// Package seaweed runs a real SeaweedFS for a test, with fsync on, and leaves nothing running. The
// first use builds it from the module in the folder tool, which takes some minutes.
package seaweed

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// The one bucket, and the keys to it.
const (
	Bucket    = "packs"
	AccessKey = "coppice-test"
	SecretKey = "coppice-test-secret"
)

// timeout bounds the wait for a start, on a busy machine.
const timeout = 3 * time.Minute

// Engine is a running SeaweedFS.
type Engine struct {
	// Masters and Volumes are one process each, or three. Any one of three may fail.
	Masters, Volumes []*Process
	// Filer keeps the names of objects, and Gateway serves S3. While either is down, so is the bucket.
	Filer, Gateway *Process
	Endpoint       string
}

// Start runs an Engine that keeps one copy of each object.
func Start(t testing.TB) *Engine { return start(t, 1, "000") }

// StartReplicated runs an Engine that keeps each object on two of three volume servers. Three
// copies would stop all writes while one server is down.
func StartReplicated(t testing.TB) *Engine { return start(t, 3, "001") }

// Address is what to give to --bucket.
func (e *Engine) Address() string { return "s3://" + Bucket + "/test?endpoint=" + e.Endpoint }

// Client returns a client of the Engine, for looking behind Coppice's back.
func (e *Engine) Client() *s3.Client {
	return s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &e.Endpoint, UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(AccessKey, SecretKey, ""),
	})
}

// start also puts the keys in this process's environment, where its children will find them.
func start(t testing.TB, servers int, replication string) *Engine {
	t.Helper()
	os.Setenv("AWS_ACCESS_KEY_ID", AccessKey)
	os.Setenv("AWS_SECRET_ACCESS_KEY", SecretKey)
	e, ports := &Engine{}, reservePorts(t)
	var masterPorts []int
	var addrs []string
	for range servers {
		masterPorts = append(masterPorts, ports())
		addrs = append(addrs, fmt.Sprintf("127.0.0.1:%d.%d", masterPorts[len(addrs)], masterPorts[len(addrs)]+1))
	}
	masters, peers := strings.Join(addrs, ","), "none"
	if servers > 1 {
		peers = masters
	}
	for _, port := range masterPorts {
		e.Masters = append(e.Masters, run(t, "master", port, "-mdir=.", "-peers="+peers, "-telemetry=false",
			"-electionTimeout=1s", "-heartbeatInterval=100ms", "-volumeSizeLimitMB=256",
			"-vacuumIntervalSeconds=30", "-defaultReplication="+replication))
		e.Volumes = append(e.Volumes, run(t, "volume", ports(), "-dir=.", "-master="+masters, "-max=200",
			"-preStopSeconds=0"))
	}
	// A filer that is early for its master sleeps for many seconds.
	await(t, "electing a master", func(ctx context.Context) error {
		return request(ctx, http.MethodGet, masterPorts[0], "/dir/assign", "")
	})
	filer, gateway := ports(), ports()
	e.Filer = run(t, "filer", filer, "-defaultStoreDir=.", "-master="+masters, "-localSocket=filer.sock")
	await(t, "turning fsync on", func(ctx context.Context) error {
		return request(ctx, http.MethodPut, filer, "/etc/seaweedfs/filer.conf",
			`{"locations": [{"locationPrefix": "/buckets/", "fsync": true}]}`)
	})
	e.Endpoint = fmt.Sprintf("http://127.0.0.1:%d", gateway)
	e.Gateway = run(t, "s3", gateway, fmt.Sprintf("-filer=127.0.0.1:%d.%d", filer, filer+1),
		"-localSocket=s3.sock", "-port.iceberg=0", "-port.lance=0")
	await(t, "making the bucket", e.makeBucket)
	return e
}

func request(ctx context.Context, method string, port int, path, body string) error {
	url := fmt.Sprintf("http://127.0.0.1:%d%s", port, path)
	req, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	answer, _ := io.ReadAll(resp.Body)
	if resp.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s: %s", resp.Status, answer)
	}
	return nil
}

// makeBucket returns nil once the bucket has taken an object.
func (e *Engine) makeBucket(ctx context.Context) error {
	client := e.Client()
	_, _ = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(Bucket)}) // An earlier try may have.
	_, err := client.PutObject(ctx,
		&s3.PutObjectInput{Bucket: new(Bucket), Key: new("ready"), Body: strings.NewReader("ready")})
	return err
}

func await(t testing.TB, what string, try func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	for err := try(ctx); err != nil; err = try(ctx) {
		time.Sleep(100 * time.Millisecond)
		if ctx.Err() != nil {
			t.Fatalf("SeaweedFS: %s: %v", what, err)
		}
	}
}

// Binary returns the path of the program, which Go keeps in its build cache. SEAWEEDFS_BINARY names another.
func Binary() (string, error) {
	if path := os.Getenv("SEAWEEDFS_BINARY"); path != "" {
		return filepath.Abs(path)
	}
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	var complaints strings.Builder
	cmd := exec.Command("go", "tool", "-n", "weed")
	cmd.Dir = filepath.Join(filepath.Dir(strings.TrimSpace(string(module))), "test", "seaweed", "tool")
	cmd.Stderr = &complaints
	path, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("building SeaweedFS: %w\n%s", err, &complaints)
	}
	return strings.TrimSpace(string(path)), nil
}
